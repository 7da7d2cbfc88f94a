tickrec_library(uplink FOLDERS holds splits
  LINKS tickrec_shared_memory tickrec_protocol TEST_LINKS tickrec_simulation)
