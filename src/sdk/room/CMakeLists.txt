tickrec_library(room LINKS tickrec_game tickrec_room_end EXCLUDE test_hooks.cpp)

if(TICKREC_DEVELOPER)
  target_include_directories(room_test PRIVATE ${tickrec_SOURCE_DIR}/games)

  # The SDK plus the hooks with which fault tests damage a recording.
  add_library(tickrec_room_hooked STATIC test_hooks.cpp)
  tickrec_configure(tickrec_room_hooked)
  target_compile_definitions(tickrec_room_hooked PUBLIC TICKREC_ROOM_TEST_HOOKS)
  target_link_libraries(tickrec_room_hooked PUBLIC tickrec_room)
endif()
