# build/broken is a second build for tickrec-load --build, in which the linker puts a function of
# bugs.cpp in place of each of these. If one's signature changes, `nm` gives its new name.
if(TICKREC_SANITIZE)
  return() # It needs the linker to drop unused code, which instrumentation keeps.
endif()
set(replaced
  FDATASYNC=fdatasync
  FSYNC=fsync
  HASH_PAGE=_ZN7tickrec7capture9hash_pageEPKcm
  NEXT_CHAIN=_ZN7tickrec10next_chainENS_5ChainENS_4StepESt17basic_string_viewIcSt11char_traitsIcEE
  PACK_RUN=_ZN7tickrec6format8pack_runESt4spanIKNS_10StepRecordELm18446744073709551615EE
  PLAN_WINDOW=_ZN7tickrec6format11plan_windowERKSt6vectorINS0_5PieceESaIS2_EENS_9StepRangeERKNS0_10LogAccountE
  READ_RUN=_ZN7tickrec6format9LogReader4readESt17basic_string_viewIcSt11char_traitsIcEE
  PRINT=_ZN7tickrec3cli7Context5printERKN8nlohmann16json_abi_v3_11_210basic_jsonINS3_11ordered_mapESt6vectorNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEEblmdSaNS3_14adl_serializerES6_IhSaIhEEEE)

add_library(bugs OBJECT bugs.cpp costly_steps.cpp)
tickrec_configure(bugs)
target_link_libraries(bugs PUBLIC tickrec_format tickrec_capture)
foreach(entry IN LISTS replaced)
  string(REGEX MATCH "(.*)=(.*)" entry ${entry})
  target_compile_definitions(bugs PRIVATE ${CMAKE_MATCH_1}="${CMAKE_MATCH_2}")
  target_link_options(bugs INTERFACE LINKER:--wrap=${CMAKE_MATCH_2})
endforeach()

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/broken/bin)
function(broken_copy_of program)
  get_target_property(libraries ${program} LINK_LIBRARIES)
  tickrec_program(broken-${program} SOURCES $<TARGET_OBJECTS:${program}> LINKS bugs ${libraries})
  set_target_properties(broken-${program} PROPERTIES OUTPUT_NAME ${program} LINKER_LANGUAGE CXX)
endfunction()
foreach(program tickrec synthetic-room synthetic-room-hooks synthetic-bots capture-bench)
  broken_copy_of(${program})
endforeach()
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/broken)
file(CREATE_LINK ../games ${PROJECT_BINARY_DIR}/broken/games SYMBOLIC)
