tickrec_library(http_client LINKS tickrec_os ${CMAKE_DL_LIBS} TEST_LINKS tickrec_http)
