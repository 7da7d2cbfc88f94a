# What tickrec/server.h and jobs.h do in a server that runs by itself. Programs in C link it too, so it uses
# nothing of libstdc++.
file(GLOB sources CONFIGURE_DEPENDS *.cpp *.S)
add_library(tickrec_unrecorded STATIC ${sources})
target_include_directories(tickrec_unrecorded PRIVATE
  ${tickrec_SOURCE_DIR}/src ${tickrec_SOURCE_DIR}/include)
target_compile_options(tickrec_unrecorded PRIVATE -O2 -Wall -Wextra -fno-exceptions)
