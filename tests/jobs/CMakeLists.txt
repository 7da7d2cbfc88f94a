tickrec_program(jobs_test SOURCES jobs_test.cpp LINKS tickrec_room GTest::gmock GTest::gtest_main)
target_compile_definitions(jobs_test PRIVATE TICKREC_BUILD_DIR="${tickrec_BINARY_DIR}")
add_test(NAME jobs COMMAND jobs_test)

foreach(variant original growing unknown_import tuned new_thread_local new_field unoptimised
    waiting)
  tickrec_add_game(crew_${variant} SOURCES crew.cpp)
  string(TOUPPER ${variant} macro)
  target_compile_definitions(crew_${variant} PRIVATE ${macro})
  add_dependencies(jobs_test crew_${variant})
endforeach()
target_compile_options(crew_unoptimised PRIVATE -O0)
