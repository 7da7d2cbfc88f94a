tickrec_library(ledger FOLDERS keeper LINKS tickrec_protocol TEST_LINKS tickrec_sim)
