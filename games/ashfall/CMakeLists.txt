# Ashfall Rally uses tickrec as a studio would: through the public headers alone.
include_directories(. ..)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

file(GLOB game_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} game/*.cpp)
tickrec_add_game(ashfall SOURCES ${game_sources})

# Builds ashfall_NAME.so: the game with patches/NAME.patch applied to one of its files.
find_program(ASHFALL_PATCH patch REQUIRED)
function(ashfall_patched name file)
  set(patch ${CMAKE_CURRENT_SOURCE_DIR}/patches/${name}.patch)
  set(original ${CMAKE_CURRENT_SOURCE_DIR}/${file})
  set(patched ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  # If you have applied the patch to the source yourself, that is what gets built.
  add_custom_command(OUTPUT ${patched} DEPENDS ${original} ${patch} VERBATIM
    COMMAND sh -c "if \"$0\" -sRf --dry-run \"$1\" \"$2\" >/dev/null; then cp \"$1\" \"$3\"; \
      else \"$0\" -sN -o \"$3\" \"$1\" \"$2\"; fi" ${ASHFALL_PATCH} ${original} ${patch} ${patched})
  list(REMOVE_ITEM game_sources ${file})
  tickrec_add_game(ashfall_${name} SOURCES ${game_sources} ${patched})
endfunction()
ashfall_patched(shield_fix game/shields.cpp)
ashfall_patched(shield_wrong_fix game/shields.cpp)
ashfall_patched(limpet_fix game/vehicles.cpp)
ashfall_patched(planted game/world.cpp)
set_source_files_properties(${CMAKE_CURRENT_BINARY_DIR}/planted.cpp PROPERTIES
  COMPILE_DEFINITIONS PLANTED_PATCH INCLUDE_DIRECTORIES ${CMAKE_CURRENT_SOURCE_DIR}/..)

# The same with one more field in its World, so that it cannot take the recorded world over.
file(READ game/world.hpp header)
string(REPLACE "  uint32_t enemies_killed" "  uint64_t added = 0;\n  uint32_t enemies_killed" header "${header}")
file(GENERATE OUTPUT new_field/game/world.hpp CONTENT "${header}")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS game/world.hpp)
set(planted_sources ${game_sources} ${CMAKE_CURRENT_BINARY_DIR}/planted.cpp)
list(REMOVE_ITEM planted_sources game/world.cpp)
tickrec_add_game(ashfall_new_field SOURCES ${planted_sources})
target_include_directories(ashfall_new_field BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/new_field)
add_dependencies(ashfall_new_field ashfall_planted)  # It makes planted.cpp.

# The test variant can lose a log record on purpose.
file(GLOB server_sources CONFIGURE_DEPENDS server/*.cpp wire/*.cpp)
tickrec_program(ashfall-server SOURCES ${server_sources} LINKS tickrec_games_common dep::fmt)
tickrec_program(ashfall-server-hooks SOURCES ${server_sources}
  LINKS tickrec_games_common tickrec_room_hooked dep::fmt)
add_dependencies(ashfall-server ashfall)

add_library(ashfall_player STATIC bots/driver.cpp bots/screen.cpp bots/tester.cpp)
target_link_libraries(ashfall_player PUBLIC dep::fmt dep::png)
tickrec_program(ashfall-bots LINKS ashfall_player tickrec_client dep::openssl
  SOURCES bots/bot.cpp bots/connection.cpp bots/crew.cpp bots/main.cpp wire/udp.cpp)

tickrec_program(ashfall-match SOURCES bots/match_main.cpp wire/udp.cpp
  LINKS ashfall_player tickrec_room)
tickrec_program(ashfall_test SOURCES bots/play_test.cpp
  LINKS ashfall_player tickrec_room GTest::gmock GTest::gtest_main)
target_compile_definitions(ashfall_test PRIVATE ASHFALL_BUILDS="${CMAKE_CURRENT_BINARY_DIR}")
add_dependencies(ashfall_test ashfall ashfall_shield_fix ashfall_shield_wrong_fix ashfall_limpet_fix)
add_test(NAME ashfall COMMAND ashfall_test)

add_subdirectory(browser)

# All that the demo and the tutorial use.
add_custom_target(demo)
add_dependencies(demo tickrec ashfall-server ashfall-bots ashfall-browser ashfall_shield_fix
  ashfall_shield_wrong_fix ashfall_limpet_fix)
