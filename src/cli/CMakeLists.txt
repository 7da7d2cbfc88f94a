# The program is every file here, on top of every library.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
file(GLOB folders CONFIGURE_DEPENDS RELATIVE ${tickrec_SOURCE_DIR}/src ../*/CMakeLists.txt)
list(TRANSFORM folders REPLACE "(.*)/CMakeLists.txt" "$<TARGET_NAME_IF_EXISTS:tickrec_\\1>")
list(FILTER folders EXCLUDE REGEX "tickrec_(cli|ingame|sim)>")
tickrec_program(tickrec SOURCES ${sources} LINKS ${folders})
target_compile_definitions(tickrec PRIVATE TICKREC_VERSION="${PROJECT_VERSION}")
