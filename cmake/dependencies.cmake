# Third-party libraries, as targets named dep::NAME. All but glibc link statically, so that one
# file deploys.

find_package(Threads REQUIRED)

# A game's build needs few of them, so there one that is missing fails only a target that uses it.
if(PROJECT_IS_TOP_LEVEL)
  set(required REQUIRED)
else()
  set(required "")
endif()

function(tickrec_dependency name)
  cmake_parse_arguments(ARG "" "" "ARCHIVES;DEFINES;INCLUDES;LINKS" ${ARGN})
  add_library(dep::${name} INTERFACE IMPORTED GLOBAL)
  foreach(archive IN LISTS ARG_ARCHIVES)
    find_library(TICKREC_LIB_${archive} lib${archive}.a ${required})
    if(NOT TICKREC_LIB_${archive})
      set(TICKREC_LIB_${archive} -l:lib${archive}.a)
    endif()
    target_link_libraries(dep::${name} INTERFACE ${TICKREC_LIB_${archive}})
  endforeach()
  target_link_libraries(dep::${name} INTERFACE ${ARG_LINKS})
  target_compile_definitions(dep::${name} INTERFACE ${ARG_DEFINES})
  target_include_directories(dep::${name} INTERFACE ${ARG_INCLUDES})
endfunction()

find_program(TICKREC_PROTOC protoc ${required})
find_path(TICKREC_LUA_HEADERS lua.hpp PATH_SUFFIXES lua5.4 ${required})
if(NOT TICKREC_LUA_HEADERS)
  set(TICKREC_LUA_HEADERS "")
endif()

tickrec_dependency(capstone ARCHIVES capstone)
tickrec_dependency(cjose ARCHIVES cjose jansson crypto LINKS ${CMAKE_DL_LIBS})
tickrec_dependency(dw ARCHIVES dw elf z lzma bz2)
tickrec_dependency(fmt LINKS tickrec_base)  # See src/base/fmt.cpp.
tickrec_dependency(lua ARCHIVES lua5.4 INCLUDES ${TICKREC_LUA_HEADERS} LINKS ${CMAKE_DL_LIBS})
tickrec_dependency(lua_for_cpp ARCHIVES lua5.4-c++ INCLUDES ${TICKREC_LUA_HEADERS})
tickrec_dependency(lz4 ARCHIVES lz4)
tickrec_dependency(openssl ARCHIVES ssl crypto LINKS ${CMAKE_DL_LIBS})
tickrec_dependency(png ARCHIVES png z)
tickrec_dependency(protobuf ARCHIVES protobuf-lite)
tickrec_dependency(seccomp ARCHIVES seccomp)
tickrec_dependency(sqlite ARCHIVES sqlite3)
tickrec_dependency(utf8proc ARCHIVES utf8proc)
tickrec_dependency(xxhash DEFINES XXH_INLINE_ALL)
tickrec_dependency(zstd ARCHIVES zstd)

# Debian has no static build of this one, and only tickrec-mark links it.
find_library(TICKREC_LIB_Zydis Zydis REQUIRED)
tickrec_dependency(zydis LINKS ${TICKREC_LIB_Zydis})

if(TICKREC_DEVELOPER)
  find_package(GTest REQUIRED)
endif()
