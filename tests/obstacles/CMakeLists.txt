add_library(misfit_helper SHARED misfit_helper.c)
tickrec_add_game(misfit_shared_library SOURCES misfit.cpp LINKS misfit_helper)
target_compile_definitions(misfit_shared_library PRIVATE HELPED)

foreach(variant original initial_exec descriptors environ)
  tickrec_add_game(misfit_${variant} SOURCES misfit.cpp)
endforeach()
target_compile_definitions(misfit_initial_exec PRIVATE INITIAL_EXEC)
target_compile_definitions(misfit_environ PRIVATE ENVIRON)
# As in a library that was built elsewhere.
add_library(misfit_archive STATIC misfit_helper.c)
target_compile_options(misfit_archive PRIVATE -mtls-dialect=gnu2)
target_link_libraries(misfit_descriptors PRIVATE misfit_archive)
target_compile_definitions(misfit_descriptors PRIVATE HELPED)

foreach(level O0 O2)
  tickrec_add_game(counter_${level} SOURCES counter.cpp)
  target_compile_options(counter_${level} PRIVATE -${level} -mrdrnd -mrdseed)
endforeach()
