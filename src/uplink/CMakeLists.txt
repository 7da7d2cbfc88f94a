tickrec_library(uplink FOLDERS holds packing splits
  LINKS tickrec_shared_memory tickrec_protocol TEST_LINKS tickrec_simulation)
