tickrec_library(protocol FOLDERS lookup remaking
  LINKS tickrec_format tickrec_os TEST_LINKS tickrec_sim)
