tickrec_library(http LINKS tickrec_protocol TEST_LINKS tickrec_sim)
