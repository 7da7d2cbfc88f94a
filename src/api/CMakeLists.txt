tickrec_library(api LINKS tickrec_gateway)
