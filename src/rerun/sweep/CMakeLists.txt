tickrec_library(sweep LINKS tickrec_remote)
