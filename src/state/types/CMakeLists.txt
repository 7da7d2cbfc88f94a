tickrec_library(types LINKS tickrec_game dep::dw TEST_LINKS tickrec_compare)
