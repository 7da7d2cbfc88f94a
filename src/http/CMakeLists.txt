tickrec_library(http LINKS tickrec_protocol)
