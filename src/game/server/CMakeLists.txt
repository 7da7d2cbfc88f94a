# What is linked into a server, in front of the runtime: docs/internals/servers.md. Its globals are
# in the world, so it has debug information. It is never built with sanitizers.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.S)
list(FILTER sources EXCLUDE REGEX "_test.cpp$")

# For patterns.cpp. What they call in turn is left to the server's link.
set(patterns ${CMAKE_CURRENT_BINARY_DIR}/musl_patterns.o)
set(members regcomp.lo regexec.lo tre-mem.lo)
add_custom_command(OUTPUT ${patterns} DEPENDS ${TICKREC_MUSL} VERBATIM
  COMMAND ${CMAKE_AR} x ${TICKREC_MUSL} ${members}
  COMMAND ld.bfd -r --unique -o ${patterns} ${members}
  COMMAND ${CMAKE_OBJCOPY} --strip-debug --redefine-sym regcomp=__musl_regcomp
    --redefine-sym regexec=__musl_regexec --redefine-sym regfree=__musl_regfree ${patterns})

add_library(tickrec_server STATIC ${sources} ${patterns})
set_target_properties(tickrec_server PROPERTIES CXX_VISIBILITY_PRESET hidden)
target_include_directories(tickrec_server PRIVATE
  ${tickrec_SOURCE_DIR}/src ${tickrec_SOURCE_DIR}/include)
target_compile_options(tickrec_server PRIVATE
  ${TICKREC_GAME_OPTIONS} -g2 -O2 -Wall -Wextra -Wno-missing-field-initializers)
add_dependencies(tickrec_server tickrec-ingame tickrec-mark tickrec_unrecorded)
add_custom_command(TARGET tickrec_server POST_BUILD VERBATIM
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/keep_apart $<TARGET_FILE:tickrec_server>)
