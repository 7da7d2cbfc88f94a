# How a folder becomes targets. Files are found by name:
#   x.cpp, x.proto   the folder's library
#   x_test.cpp       the folder's test program, NAME_test
#   x_fuzz.cpp       a libFuzzer program, built when TICKREC_SANITIZE includes fuzzer-no-link

set(TICKREC_GENERATED ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${TICKREC_GENERATED})

function(tickrec_add_folders)
  list(TRANSFORM ARGN APPEND /CMakeLists.txt OUTPUT_VARIABLE patterns)
  file(GLOB lists CONFIGURE_DEPENDS ${patterns})
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Warnings, include paths and link options for everything that is not a game.
function(tickrec_configure target)
  target_include_directories(${target} PUBLIC
    $<BUILD_INTERFACE:${tickrec_SOURCE_DIR}/include> $<BUILD_INTERFACE:${tickrec_SOURCE_DIR}/src>)
  target_include_directories(${target} SYSTEM PUBLIC $<BUILD_INTERFACE:${TICKREC_GENERATED}>)
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wno-missing-field-initializers
    -ffunction-sections -fdata-sections)
  target_link_options(${target} PRIVATE -Wl,--gc-sections)
  tickrec_use_precompiled(${target})
  if(TICKREC_SANITIZE)
    target_compile_options(${target} PRIVATE -fsanitize=${TICKREC_SANITIZE} -fno-sanitize-recover=all)
    target_link_options(${target} PRIVATE -fsanitize=${TICKREC_SANITIZE})
  else()
    target_link_options(${target} PRIVATE -static-libstdc++ -static-libgcc)
  endif()
endfunction()

# tickrec_program(NAME SOURCES file... LINKS target...) builds bin/NAME.
function(tickrec_program name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LINKS" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  tickrec_configure(${name})
  target_link_libraries(${name} PRIVATE ${ARG_LINKS})
  if(TICKREC_LINKER)
    target_link_options(${name} PRIVATE -fuse-ld=${TICKREC_LINKER})
  endif()
endfunction()

# tickrec_page(NAME FOLDER) bundles the current folder's web page into share/FOLDER: index.html and
# icon.svg as they are, and main.ts and style.css with all that they import.
function(tickrec_page name folder)
  find_program(TICKREC_ESBUILD esbuild REQUIRED)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.ts *.css *.html *.svg)
  set(out ${PROJECT_BINARY_DIR}/share/${folder})
  add_custom_command(OUTPUT ${out}/main.js ${out}/style.css ${out}/index.html ${out}/icon.svg
    COMMAND ${TICKREC_ESBUILD} main.ts style.css --bundle --format=esm --target=es2022
      --log-level=warning --outdir=${out}
    COMMAND ${CMAKE_COMMAND} -E copy index.html icon.svg ${out}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} DEPENDS ${sources} VERBATIM)
  add_custom_target(${name} ALL DEPENDS ${out}/main.js)
endfunction()

# Sets `result` to the files that match any pattern, in the current folder and in `folders`.
function(tickrec_find result folders)
  set(patterns ${ARGN})
  foreach(folder IN LISTS folders)
    list(TRANSFORM ARGN PREPEND ${folder}/ OUTPUT_VARIABLE more)
    list(APPEND patterns ${more})
  endforeach()
  file(GLOB found CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} ${patterns})
  set(${result} ${found} PARENT_SCOPE)
endfunction()

function(tickrec_compile_protos target)
  foreach(proto IN LISTS ARGN)
    cmake_path(ABSOLUTE_PATH proto NORMALIZE)
    file(RELATIVE_PATH relative ${tickrec_SOURCE_DIR}/src ${proto})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${TICKREC_GENERATED}/${relative})
    add_custom_command(OUTPUT ${stem}.cc ${stem}.h DEPENDS ${proto}
      COMMAND ${TICKREC_PROTOC} -I ${tickrec_SOURCE_DIR}/src --cpp_out=${TICKREC_GENERATED} ${proto})
    target_sources(${target} PRIVATE ${stem}.cc)
  endforeach()
endfunction()

# tickrec_library(NAME [LINKS target...] [TEST_LINKS target...] [EXCLUDE file...]) builds the current
# folder as tickrec_NAME.
function(tickrec_library name)
  cmake_parse_arguments(ARG "" "SHARDS" "LINKS;TEST_LINKS;EXCLUDE;FOLDERS" ${ARGN})
  # FOLDERS are subfolders that belong to this library too.
  tickrec_find(sources "${ARG_FOLDERS}" *.cpp *.hpp *.S)
  tickrec_find(tests "${ARG_FOLDERS}" *_test.cpp)
  tickrec_find(fuzzers "${ARG_FOLDERS}" *_fuzz.cpp)
  tickrec_find(protos "${ARG_FOLDERS}" *.proto)
  list(REMOVE_ITEM sources ${tests} ${fuzzers} ${ARG_EXCLUDE} "")

  add_library(tickrec_${name} STATIC ${sources})
  set_target_properties(tickrec_${name} PROPERTIES LINKER_LANGUAGE CXX)
  tickrec_configure(tickrec_${name})
  tickrec_compile_protos(tickrec_${name} ${protos})
  target_link_libraries(tickrec_${name} PUBLIC ${ARG_LINKS})
  if(NOT TICKREC_DEVELOPER)
    return()
  endif()

  if(tests)
    tickrec_program(${name}_test SOURCES ${tests}
      LINKS tickrec_${name} ${ARG_TEST_LINKS} GTest::gmock GTest::gtest_main)
    target_compile_definitions(${name}_test PRIVATE
      TICKREC_SOURCE_DIR="${tickrec_SOURCE_DIR}" TICKREC_BUILD_DIR="${tickrec_BINARY_DIR}")
    # SHARDS splits a long suite into that many tests, which can run side by side.
    if(ARG_SHARDS)
      math(EXPR last "${ARG_SHARDS} - 1")
      foreach(shard RANGE ${last})
        add_test(NAME ${name}_${shard} COMMAND ${name}_test)
        set_tests_properties(${name}_${shard} PROPERTIES
          ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_SHARDS};GTEST_SHARD_INDEX=${shard}")
      endforeach()
    else()
      add_test(NAME ${name} COMMAND ${name}_test)
    endif()
  endif()
  foreach(fuzzer IN LISTS fuzzers)
    cmake_path(GET fuzzer STEM stem)
    if(TICKREC_SANITIZE MATCHES fuzzer)
      tickrec_program(${stem} SOURCES ${fuzzer} LINKS tickrec_${name} ${ARG_TEST_LINKS})
      target_link_options(${stem} PRIVATE -fsanitize=fuzzer)
    else()
      # Compiled all the same, so that it cannot rot.
      add_library(${stem} OBJECT ${fuzzer})
      target_link_libraries(${stem} PRIVATE tickrec_${name} ${ARG_TEST_LINKS})
    endif()
  endforeach()
endfunction()
