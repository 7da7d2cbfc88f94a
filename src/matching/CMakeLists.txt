tickrec_library(matching LINKS tickrec_rerun)
