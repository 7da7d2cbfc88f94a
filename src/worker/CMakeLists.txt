tickrec_library(worker LINKS tickrec_rerun tickrec_http)
