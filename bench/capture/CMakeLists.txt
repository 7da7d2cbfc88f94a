tickrec_add_game(pages SOURCES pages_game.cpp)
target_include_directories(pages PRIVATE ${tickrec_SOURCE_DIR}/games)

tickrec_program(capture-bench SOURCES contenders.cpp main.cpp play.cpp trial.cpp
  LINKS tickrec_tick_gate)
target_compile_definitions(capture-bench PRIVATE TICKREC_BUILD_DIR="${tickrec_BINARY_DIR}")
add_dependencies(capture-bench tickrec pages brawl)
