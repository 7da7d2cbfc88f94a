# The static archives, so that these libraries' heaps and globals are in the world.
find_library(LUA_ARCHIVE liblua5.4.a REQUIRED)
find_library(CHIPMUNK_ARCHIVE libchipmunk.a REQUIRED)

foreach(game brawl brawl_planted brawl_new_field)
  tickrec_add_game(${game} SOURCES field.cpp script.cpp world.cpp ASSETS rules.lua
    LINKS ${LUA_ARCHIVE} ${CHIPMUNK_ARCHIVE})
  target_include_directories(${game} PRIVATE ..)
endforeach()
target_compile_definitions(brawl_planted PRIVATE PLANTED_PATCH)
target_compile_definitions(brawl_new_field PRIVATE PLANTED_PATCH NEW_FIELD)

tickrec_program(brawl_test SOURCES brawl_test.cpp LINKS tickrec_game GTest::gmock GTest::gtest_main)
target_include_directories(brawl_test PRIVATE ..)
target_compile_definitions(brawl_test PRIVATE TICKREC_BUILD_DIR="${tickrec_BINARY_DIR}")
add_dependencies(brawl_test brawl)
add_test(NAME brawl COMMAND brawl_test)
