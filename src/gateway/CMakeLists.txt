tickrec_library(gateway FOLDERS changes index query repair SHARDS 8
  LINKS tickrec_ledger tickrec_schedule dep::utf8proc TEST_LINKS tickrec_recorder tickrec_sim)
