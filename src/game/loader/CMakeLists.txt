tickrec_library(game LINKS tickrec_elf dep::xxhash ${CMAKE_DL_LIBS})
