add_library(misfit_helper SHARED misfit_helper.c)
tickrec_add_game(misfit_shared_library SOURCES misfit.cpp LINKS misfit_helper)
target_compile_definitions(misfit_shared_library PRIVATE SHARED_LIBRARY)

foreach(variant original initial_exec descriptors)
  tickrec_add_game(misfit_${variant} SOURCES misfit.cpp)
endforeach()
target_compile_options(misfit_initial_exec PRIVATE -ftls-model=initial-exec)
target_compile_options(misfit_descriptors PRIVATE -mtls-dialect=gnu2)
