tickrec_library(graft LINKS tickrec_types)
