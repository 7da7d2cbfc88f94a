# What is linked into a server, in front of the runtime: docs/internals/servers.md. Its globals are
# in the world, so it has debug information. It is never built with sanitizers.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.S)
list(FILTER sources EXCLUDE REGEX "_test.cpp$")
add_library(tickrec_server STATIC ${sources})
set_target_properties(tickrec_server PROPERTIES CXX_VISIBILITY_PRESET hidden)
target_include_directories(tickrec_server PRIVATE
  ${tickrec_SOURCE_DIR}/src ${tickrec_SOURCE_DIR}/include)
target_compile_options(tickrec_server PRIVATE
  ${TICKREC_GAME_OPTIONS} -g2 -O2 -Wall -Wextra -Wno-missing-field-initializers)
add_dependencies(tickrec_server tickrec-ingame tickrec-mark tickrec_unrecorded)
add_custom_command(TARGET tickrec_server POST_BUILD VERBATIM
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/keep_apart $<TARGET_FILE:tickrec_server>)
