# tickrec_add_game(NAME
#   SOURCES file...
#   [LINKS library...]   Static libraries, whose globals and allocations join the world.
#   [ASSETS path...]     Read-only files or folders, relative to the current source folder.
#   [OWN_MEMORY])        The engine keeps its own memory, and has save and load callbacks.
#
# Builds NAME.so so that its world restores exactly in another process. tickrec-cc links it, as it
# does for any other build system.

function(tickrec_add_game name)
  cmake_parse_arguments(ARG "OWN_MEMORY" "" "SOURCES;LINKS;ASSETS" ${ARGN})
  set(here ${CMAKE_CURRENT_FUNCTION_LIST_DIR})
  get_target_property(wrapper tickrec::cc IMPORTED_LOCATION)

  add_library(${name} MODULE ${ARG_SOURCES})
  set_target_properties(${name} PROPERTIES PREFIX "" LINKER_LANGUAGE CXX
    C_VISIBILITY_PRESET hidden CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON
    CXX_LINKER_LAUNCHER ${wrapper})
  target_link_libraries(${name} PRIVATE ${ARG_LINKS} tickrec::ingame)
  target_link_options(${name} PRIVATE --tickrec-game --tickrec-source=${CMAKE_CURRENT_SOURCE_DIR}
    --tickrec-runtime=$<TARGET_FILE:tickrec::ingame> --tickrec-marker=$<TARGET_FILE:tickrec::mark>)
  set(inputs ${wrapper} ${here}/game_sections.ld ${here}/game_exports.ld)

  if(ARG_OWN_MEMORY)
    target_link_options(${name} PRIVATE --tickrec-own-memory)
  endif()
  add_dependencies(${name} tickrec::mark)
  list(APPEND inputs $<TARGET_FILE:$<IF:$<TARGET_EXISTS:tickrec_instrument>,tickrec_instrument,tickrec::mark>>)

  foreach(path IN LISTS ARG_ASSETS)
    cmake_path(ABSOLUTE_PATH path)
    target_link_options(${name} PRIVATE --tickrec-assets=${path})
    list(APPEND inputs ${path})
    if(IS_DIRECTORY ${path})
      file(GLOB_RECURSE files LIST_DIRECTORIES true CONFIGURE_DEPENDS ${path}/*)
      list(APPEND inputs ${files})
    endif()
  endforeach()
  set_property(TARGET ${name} PROPERTY LINK_DEPENDS ${inputs})
endfunction()
