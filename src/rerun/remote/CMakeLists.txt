tickrec_library(remote LINKS tickrec_rerun)
