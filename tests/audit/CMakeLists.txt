# Beside the other games, where the audit looks for them.
foreach(game yard yard_planted)
  tickrec_add_game(${game} SOURCES yard.cpp)
  target_include_directories(${game} PRIVATE ${tickrec_SOURCE_DIR}/games)
  set_target_properties(${game} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${tickrec_BINARY_DIR}/games/yard)
endforeach()
target_compile_definitions(yard_planted PRIVATE PLANTED_PATCH)
