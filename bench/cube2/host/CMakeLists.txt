# The network loop and the players. `run` builds the game itself with its own Makefile.
cmake_minimum_required(VERSION 3.25)
project(cube2_host CXX)
find_package(tickrec REQUIRED)
foreach(program server players)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE tickrec::room enet)
endforeach()
