tickrec_library(simulation EXCLUDE main.cpp SHARDS 30 FOLDERS fleet
  LINKS tickrec_gateway tickrec_plays tickrec_recorder tickrec_sim tickrec_uplink tickrec_worker)
target_include_directories(tickrec_simulation PUBLIC ..)
tickrec_program(tickrec-simulate SOURCES main.cpp LINKS tickrec_simulation)
# A fleet's heap is a gigabyte, all of it in use. Huge pages save a third of the time.
get_property(shards DIRECTORY PROPERTY TESTS)
set_property(TEST ${shards} APPEND PROPERTY ENVIRONMENT GLIBC_TUNABLES=glibc.malloc.hugetlb=1)
add_test(NAME model COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/../model/check)
add_test(NAME mutants_apply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/mutate --check)
