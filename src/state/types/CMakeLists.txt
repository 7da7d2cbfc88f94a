tickrec_library(types LINKS tickrec_game dep::dw dep::capstone TEST_LINKS tickrec_compare)
