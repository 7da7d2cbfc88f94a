tickrec_library(backup LINKS tickrec_rerun)
