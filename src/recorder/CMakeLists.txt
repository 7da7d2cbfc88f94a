tickrec_library(recorder FOLDERS directory disk member repair store
  LINKS tickrec_ledger tickrec_schedule TEST_LINKS tickrec_sim)
