# Only the builds that load their map use files, so that the others show what a game without costs.
set(builds synthetic synthetic_planted synthetic_new_field synthetic_loading synthetic_loading_planted)
foreach(name IN LISTS builds)
  tickrec_add_game(${name} SOURCES game.cpp)
  target_include_directories(${name} PRIVATE ..)
endforeach()
target_compile_definitions(synthetic_planted PRIVATE PLANTED_PATCH)
target_compile_definitions(synthetic_new_field PRIVATE PLANTED_PATCH NEW_FIELD)
target_compile_definitions(synthetic_loading PRIVATE LOADS_MAP)
target_compile_definitions(synthetic_loading_planted PRIVATE LOADS_MAP PLANTED_PATCH)

tickrec_library(synthetic LINKS tickrec_games_common dep::fmt dep::openssl
  TEST_LINKS tickrec_game tickrec_client tickrec_room
  EXCLUDE game.cpp hooks.cpp bots_main.cpp room_main.cpp)
target_include_directories(tickrec_synthetic PUBLIC ..)
add_dependencies(tickrec_synthetic ${builds})

# The two rooms differ only in hooks.cpp, and in which SDK they link.
add_library(synthetic_room_main OBJECT room_main.cpp)
tickrec_configure(synthetic_room_main)
target_link_libraries(synthetic_room_main PUBLIC tickrec_synthetic)
tickrec_program(synthetic-room SOURCES hooks.cpp LINKS synthetic_room_main tickrec_room)
tickrec_program(synthetic-room-hooks SOURCES hooks.cpp
  LINKS synthetic_room_main tickrec_room_hooked)
tickrec_program(synthetic-bots SOURCES bots_main.cpp LINKS tickrec_synthetic tickrec_client)
