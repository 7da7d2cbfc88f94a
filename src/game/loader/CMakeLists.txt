tickrec_library(game LINKS tickrec_elf ${CMAKE_DL_LIBS})
