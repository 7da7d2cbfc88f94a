tickrec_library(protocol FOLDERS bulk lookup remaking
  LINKS tickrec_format tickrec_os TEST_LINKS tickrec_sim)
