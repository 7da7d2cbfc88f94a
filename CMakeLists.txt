cmake_minimum_required(VERSION 3.25)
project(tickrec VERSION 0.4.0 LANGUAGES C CXX ASM)

option(TICKREC_DEVELOPER "Also build the tests, games, tools and benchmarks" ${PROJECT_IS_TOP_LEVEL})
set(TICKREC_SANITIZE "" CACHE STRING "Sanitizers, such as address,undefined or thread")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

if(NOT PROJECT_IS_TOP_LEVEL)
  # As part of a game's build, only what that links is built, and optimised whatever the game is.
  set_directory_properties(PROPERTIES EXCLUDE_FROM_ALL ON)
  add_compile_options(-O2)
endif()

include(cmake/compiler_wrapper.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)
include(cmake/tickrec_add_game.cmake OPTIONAL)

if(TICKREC_DEVELOPER)
  enable_testing()
endif()
tickrec_add_folders(src/* src/*/*)
if(TICKREC_DEVELOPER)
  tickrec_add_folders(games/* tools/* bench/* tests/* web)
endif()

# A project that uses FetchContent or add_subdirectory gets the names that the package gives.
add_executable(tickrec::tickrec ALIAS tickrec)
foreach(sdk room client)
  add_library(tickrec::${sdk} ALIAS tickrec_${sdk})
  target_compile_features(tickrec_${sdk} PUBLIC cxx_std_20)
endforeach()

if(PROJECT_IS_TOP_LEVEL)
  include(cmake/install.cmake)
  include(cmake/package.cmake)
endif()
