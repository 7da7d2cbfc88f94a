tickrec_add_game(scribbler SOURCES scribbler.cpp)
tickrec_add_game(scribbler_unoptimised SOURCES scribbler.cpp)
target_compile_options(scribbler_unoptimised PRIVATE -O0)
tickrec_add_game(scribbler_fortified SOURCES scribbler.cpp)
target_compile_options(scribbler_fortified PRIVATE -Os -D_FORTIFY_SOURCE=2 -fcf-protection -fno-plt)
tickrec_add_game(settler SOURCES settler.cpp)
tickrec_add_game(gang SOURCES gang.cpp)
target_include_directories(gang PRIVATE ${tickrec_SOURCE_DIR}/src)

tickrec_program(marks_test SOURCES marks_test.cpp marked_room_test.cpp
  LINKS tickrec_room GTest::gmock GTest::gtest_main)
target_compile_definitions(marks_test PRIVATE TICKREC_BUILD_DIR="${tickrec_BINARY_DIR}")
add_test(NAME marks COMMAND marks_test)
