tickrec_library(matching LINKS tickrec_format)
