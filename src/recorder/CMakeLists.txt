tickrec_library(recorder FOLDERS directory disk repair store
  LINKS tickrec_protocol TEST_LINKS tickrec_sim)
