tickrec_library(api LINKS tickrec_gateway tickrec_http)
