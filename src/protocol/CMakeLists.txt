tickrec_library(protocol FOLDERS bulk lookup remaking
  LINKS tickrec_format tickrec_http_client tickrec_os TEST_LINKS tickrec_sim)
