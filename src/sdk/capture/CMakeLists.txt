tickrec_library(capture LINKS tickrec_base TEST_LINKS seccomp
  EXCLUDE page_hash_kernel.cpp quarter_hash_kernel.cpp)

function(add_hash_kernel name source path)
  add_library(tickrec_${name} OBJECT ${source})
  target_link_libraries(tickrec_${name} PRIVATE dep::xxhash)
  target_compile_options(tickrec_${name} PRIVATE -O3 -fno-strict-aliasing -m${path})
  target_compile_definitions(tickrec_${name} PRIVATE TICKREC_KERNEL=tickrec_${name} ${ARGN})
  target_sources(tickrec_capture PRIVATE $<TARGET_OBJECTS:tickrec_${name}>)
endfunction()

# Debian's xxHash cannot choose a vector path at run time, so each path is compiled here.
foreach(path IN ITEMS sse2 avx2 avx512f)
  add_hash_kernel(hash_page_${path} page_hash_kernel.cpp ${path})
  add_hash_kernel(hash_quarters_${path} quarter_hash_kernel.cpp ${path})
  add_hash_kernel(hash_page_of_run_${path} page_hash_kernel.cpp ${path} XXH_PREFETCH_DIST=8192)
endforeach()

if(TICKREC_DEVELOPER AND TICKREC_SANITIZE)
  target_compile_definitions(capture_test PRIVATE TICKREC_SANITIZED)
endif()
