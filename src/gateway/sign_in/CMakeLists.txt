tickrec_library(sign_in LINKS tickrec_http_client tickrec_protocol dep::cjose TEST_LINKS tickrec_sim)
