tickrec_library(protocol FOLDERS lookup LINKS tickrec_format tickrec_os TEST_LINKS tickrec_sim)
