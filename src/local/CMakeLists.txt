tickrec_library(local LINKS tickrec_protocol)
