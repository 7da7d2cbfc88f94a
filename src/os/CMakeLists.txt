tickrec_library(os LINKS tickrec_base dep::openssl)
