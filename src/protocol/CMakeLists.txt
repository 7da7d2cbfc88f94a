tickrec_library(protocol LINKS tickrec_format tickrec_os)
