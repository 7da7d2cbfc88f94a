tickrec_library(gateway LINKS tickrec_protocol)
