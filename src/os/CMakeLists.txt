tickrec_library(os LINKS tickrec_base dep::openssl TEST_LINKS tickrec_sim)
