tickrec_library(cache LINKS tickrec_os dep::sqlite dep::xxhash TEST_LINKS tickrec_sim)
