cmake_minimum_required(VERSION 3.25)
project(tickrec_examples LANGUAGES C CXX)

# tickrec's own build includes this folder too, and has the package's targets already.
if(PROJECT_IS_TOP_LEVEL)
  find_package(tickrec REQUIRED)
endif()

tickrec_add_game(orchard SOURCES orchard/orchard.cpp)

add_executable(example-server server.cpp)
target_link_libraries(example-server PRIVATE tickrec::room)

# The static archives, so that these libraries' heaps and globals are in the world.
find_library(LUA_ARCHIVE liblua5.4.a REQUIRED)
find_library(CHIPMUNK_ARCHIVE libchipmunk.a REQUIRED)
tickrec_add_game(scripted SOURCES scripted/scripted.cpp LINKS ${LUA_ARCHIVE} ${CHIPMUNK_ARCHIVE}
  ASSETS scripted/rules.lua)

tickrec_add_game(engine SOURCES engine/engine.c OWN_MEMORY)
