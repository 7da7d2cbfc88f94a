# Other people's headers that most files include, parsed once. The project's own are left out, so
# that these never change and ccache can share them between checkouts. journal/build-time.md has the
# measurements. Clang's builds and tools/tidy do without, and so catch a missing #include.

set(TICKREC_PRECOMPILE OFF)
if(PROJECT_IS_TOP_LEVEL AND CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT TICKREC_SANITIZE)
  set(TICKREC_PRECOMPILE ON)
endif()

# A header can be reused only with the options that it was compiled with, so programs need -fPIC too.
# GCC's garbage collector would take a fifth of the time; this lets it wait until 512 MB.
set(TICKREC_PRECOMPILE_OPTIONS -fPIC --param=ggc-min-heapsize=524288)

function(tickrec_precompile name)
  set(empty ${PROJECT_BINARY_DIR}/empty.cpp)
  file(CONFIGURE OUTPUT ${empty} CONTENT "")
  add_library(${name} OBJECT ${empty})
  set_target_properties(${name} PROPERTIES EXCLUDE_FROM_ALL ON)
  list(TRANSFORM ARGN REPLACE ".+" "<\\0>")
  target_precompile_headers(${name} PRIVATE ${ARGN})
  target_compile_options(${name} PRIVATE ${TICKREC_PRECOMPILE_OPTIONS})
endfunction()

if(TICKREC_PRECOMPILE)
  set(protobuf arena extension_set generated_enum_util generated_message_util io/coded_stream map
    map_entry_lite map_field_lite repeated_field)
  list(TRANSFORM protobuf REPLACE ".+" "google/protobuf/\\0.h")
  set(common algorithm array atomic chrono coroutine deque filesystem functional list map memory
    mutex optional random ranges set span string thread unordered_map unordered_set variant vector
    fmt/format.h ${protobuf})
  tickrec_precompile(common_headers ${common})
  if(TICKREC_DEVELOPER)
    tickrec_precompile(test_headers ${common} gmock/gmock.h)
    target_link_libraries(test_headers PRIVATE GTest::gmock)
  endif()
endif()

function(tickrec_use_precompiled target)
  if(NOT TICKREC_PRECOMPILE)
    return()
  endif()
  target_compile_options(${target} PRIVATE ${TICKREC_PRECOMPILE_OPTIONS})
  if(target MATCHES "_test$")
    target_precompile_headers(${target} REUSE_FROM test_headers)
  else()
    target_precompile_headers(${target} REUSE_FROM common_headers)
  endif()
endfunction()
