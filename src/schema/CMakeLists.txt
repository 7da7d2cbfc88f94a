tickrec_library(schema LINKS tickrec_game dep::dw)
