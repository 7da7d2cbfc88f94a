tickrec_library(gateway FOLDERS changes hooks index query repair SHARDS 8
  LINKS tickrec_cache tickrec_http_client tickrec_ledger tickrec_schedule tickrec_sign_in
  dep::utf8proc TEST_LINKS tickrec_recorder tickrec_sim)
