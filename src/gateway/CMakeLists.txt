tickrec_library(gateway LINKS tickrec_protocol dep::utf8proc TEST_LINKS tickrec_recorder tickrec_sim)
