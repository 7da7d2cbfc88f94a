tickrec_library(recorder FOLDERS directory disk member repair store
  LINKS tickrec_ledger TEST_LINKS tickrec_sim)
