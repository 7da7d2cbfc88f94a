# tickrec_add_game(NAME
#   SOURCES file...
#   [LINKS library...]   Static libraries, whose globals and allocations join the world.
#   [ASSETS path...]     Read-only files or folders, relative to the current source folder.
#   [OWN_MEMORY])        The engine keeps its own memory, and has save and load callbacks.
#
# Builds NAME.so so that its world restores exactly in another process. docs/integration.md gives
# the reason for each option.

function(tickrec_add_game name)
  cmake_parse_arguments(ARG "OWN_MEMORY" "" "SOURCES;LINKS;ASSETS" ${ARGN})
  set(here ${CMAKE_CURRENT_FUNCTION_LIST_DIR})

  add_library(${name} MODULE ${ARG_SOURCES})
  set_target_properties(${name} PROPERTIES PREFIX "" LINKER_LANGUAGE CXX
    C_VISIBILITY_PRESET hidden CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON
    LINK_DEPENDS "${here}/game_sections.ld;${here}/game_exports.ld")
  target_link_libraries(${name} PRIVATE ${ARG_LINKS} tickrec::ingame)

  # The addresses are kLibraryAddress and kGlobalsAddress in src/game/runtime/layout.hpp.
  target_link_options(${name} PRIVATE -fuse-ld=bfd -static-libstdc++ -static-libgcc
    LINKER:-Ttext-segment=0x2a5e40000000 LINKER:-T,${here}/game_sections.ld
    LINKER:--version-script=${here}/game_exports.ld LINKER:--undefined=tickrec_enter
    LINKER:-z,now,-z,relro,-z,defs,--gc-sections,--build-id)
  if(NOT ARG_OWN_MEMORY)
    target_link_options(${name} PRIVATE LINKER:-Tdata=0x2a5e80001000)
  endif()
  # src/game/runtime has its own version of each of these. Every other import passes through a gate.
  foreach(symbol malloc calloc realloc reallocarray free aligned_alloc memalign posix_memalign
      malloc_usable_size strdup strndup asprintf vasprintf
      time clock stdin stdout stderr __cxa_atexit __cxa_thread_atexit
      pthread_once qsort qsort_r __libc_single_threaded __errno_location __newlocale newlocale
      freelocale uselocale localeconv strerror strtok _dl_find_object fma fmaf
      gmtime gmtime_r timegm strftime wcsftime __strftime_l __wcsftime_l
      fopen fopen64 freopen freopen64
      __ctype_b_loc __ctype_tolower_loc __ctype_toupper_loc
      setjmp _setjmp __sigsetjmp longjmp _longjmp siglongjmp __longjmp_chk
      getcontext setcontext swapcontext makecontext)
    target_link_options(${name} PRIVATE LINKER:--wrap=${symbol})
  endforeach()

  # Lua's seeds: see services.cpp and lua_random.cpp in src/game/runtime. Lua's archive is searched
  # before the runtime asks for its luaopen_math.
  target_link_options(${name} PRIVATE LINKER:--wrap=luaS_hash,--wrap=_Z9luaS_hashPKcmj
    LINKER:--wrap=luaopen_math,--undefined=luaopen_math)

  if(ARG_ASSETS)
    _tickrec_embed_assets(${name} ${ARG_ASSETS})
  endif()
  # An engine with its own memory writes the world only as it saves, so marks would not pay.
  if(NOT ARG_OWN_MEMORY)
    set_property(TARGET ${name} APPEND PROPERTY LINK_DEPENDS ${here}/add_marks.cmake
      $<TARGET_FILE:$<IF:$<TARGET_EXISTS:tickrec_marks>,tickrec_marks,tickrec::mark>>)
    add_custom_command(TARGET ${name} POST_BUILD VERBATIM
      COMMAND ${CMAKE_COMMAND} -DLIBRARY=$<TARGET_FILE:${name}> -DOBJCOPY=${CMAKE_OBJCOPY}
        -DMARK=$<TARGET_FILE:tickrec::mark> -P ${here}/add_marks.cmake)
  endif()
  add_custom_command(TARGET ${name} POST_BUILD VERBATIM
    COMMAND ${CMAKE_COMMAND} -DLIBRARY=$<TARGET_FILE:${name}> -DOBJCOPY=${CMAKE_OBJCOPY}
      -DSOURCE=${CMAKE_CURRENT_SOURCE_DIR} -P ${here}/stamp_revision.cmake)
endfunction()

# Puts the files into the library, with the table that tickrec_asset() searches.
function(_tickrec_embed_assets name)
  foreach(path IN LISTS ARGN)
    cmake_path(ABSOLUTE_PATH path)
    if(IS_DIRECTORY ${path})
      file(GLOB_RECURSE path CONFIGURE_DEPENDS ${path}/*)
    endif()
    list(APPEND files ${path})
  endforeach()

  foreach(file IN LISTS files)
    file(RELATIVE_PATH asset ${CMAKE_CURRENT_SOURCE_DIR} ${file})
    string(HEX ${asset} id)
    set(label tickrec_asset_${id})
    string(APPEND data ".balign 64\n.type ${label}, @object\n${label}: .incbin \"${file}\"\n"
      ".Lend${id}: .byte 0\n.size ${label}, . - ${label}\n.Lname${id}: .asciz \"${asset}\"\n")
    string(APPEND table ".quad .Lname${id}, ${label}, .Lend${id} - ${label}\n")
  endforeach()

  set(source ${CMAKE_CURRENT_BINARY_DIR}/${name}_assets.cpp)
  file(GENERATE OUTPUT ${source} CONTENT "asm(R\"assets(
.pushsection .rodata\n${data}.popsection
.pushsection .data.rel.ro, \"aw\"\n.balign 8\n.globl tickrec_assets
tickrec_assets:\n${table}.quad 0, 0, 0\n.popsection\n)assets\");\n")
  set_source_files_properties(${source} PROPERTIES OBJECT_DEPENDS "${files}")
  target_sources(${name} PRIVATE ${source})
endfunction()
