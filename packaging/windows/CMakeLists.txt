# The client library alone, as one DLL with a C interface. docs/clients.md says how to build it.
cmake_minimum_required(VERSION 3.25)
project(tickrec_client LANGUAGES C CXX)

set(TICKREC_HEADERS "" CACHE PATH "A folder that holds boost/, fmt/ and xxhash.h")
set(TICKREC_GOOGLETEST "" CACHE PATH "GoogleTest's source, for the target `tests`")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
cmake_path(SET root NORMALIZE ${PROJECT_SOURCE_DIR}/../../)

set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)
if(MINGW)
  add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
  add_link_options(-static -s)  # So that a tester needs none of MinGW's DLLs.
endif()

set(sources base/bytes base/error base/fmt base/log base/text format/frames os/address os/openssl
  sdk/client/outbox sdk/client/secure_stream sdk/client/socket sdk/client/socket_windows
  sdk/client/uploader sdk/client/uploads sdk/shared_memory/messages)
list(TRANSFORM sources REPLACE ".+" "${root}src/\\0.cpp")
add_library(client_parts STATIC ${sources})
target_include_directories(client_parts PUBLIC ${root}include ${root}src)
target_include_directories(client_parts SYSTEM PUBLIC ${TICKREC_HEADERS})
target_compile_definitions(client_parts PUBLIC NOMINMAX WIN32_LEAN_AND_MEAN XXH_INLINE_ALL)
target_link_libraries(client_parts PUBLIC OpenSSL::SSL OpenSSL::Crypto ws2_32 crypt32)

add_library(tickrec_client SHARED ${root}src/sdk/client/c_interface.cpp tickrec_client.def)
add_library(tickrec::client ALIAS tickrec_client)
set_target_properties(tickrec_client PROPERTIES PREFIX "")
target_include_directories(tickrec_client PUBLIC ${root}include)
target_link_libraries(tickrec_client PRIVATE client_parts)

if(EXISTS "${TICKREC_GOOGLETEST}")
  add_subdirectory(${TICKREC_GOOGLETEST} googletest EXCLUDE_FROM_ALL)
  add_executable(client_test EXCLUDE_FROM_ALL ${root}src/sdk/client/outbox_test.cpp)
  target_link_libraries(client_test PRIVATE client_parts gmock gtest_main)
  add_executable(scripted-client EXCLUDE_FROM_ALL ${root}tests/client/scripted_client.cpp)
  target_link_libraries(scripted-client PRIVATE tickrec::client)
  add_custom_target(tests DEPENDS client_test scripted-client)
endif()
