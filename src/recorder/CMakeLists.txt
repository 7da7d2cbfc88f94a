tickrec_library(recorder FOLDERS cold directory disk member remaking repair reports store workers
  LINKS tickrec_capture tickrec_cold tickrec_ledger tickrec_schedule TEST_LINKS tickrec_sim)
