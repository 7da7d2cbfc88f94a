tickrec_library(sim LINKS tickrec_protocol)
