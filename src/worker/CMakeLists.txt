tickrec_library(worker LINKS tickrec_rerun)
