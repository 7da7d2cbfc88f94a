tickrec_library(worker FOLDERS core LINKS tickrec_remote tickrec_http TEST_LINKS tickrec_sim)
