tickrec_library(world LINKS tickrec_base TEST_LINKS seccomp EXCLUDE page_hash_kernel.cpp)

# Debian's xxHash cannot choose a vector path at run time, so each path is compiled here.
foreach(path IN ITEMS sse2 avx2 avx512f)
  add_library(tickrec_page_hash_${path} OBJECT page_hash_kernel.cpp)
  target_link_libraries(tickrec_page_hash_${path} PRIVATE dep::xxhash)
  target_compile_options(tickrec_page_hash_${path} PRIVATE -O3 -m${path})
  target_compile_definitions(tickrec_page_hash_${path} PRIVATE
    TICKREC_KERNEL=tickrec_hash_page_${path})
  target_sources(tickrec_world PRIVATE $<TARGET_OBJECTS:tickrec_page_hash_${path}>)
endforeach()
