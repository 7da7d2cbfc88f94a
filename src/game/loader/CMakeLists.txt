tickrec_library(game FOLDERS ../io LINKS tickrec_elf dep::xxhash ${CMAKE_DL_LIBS})
