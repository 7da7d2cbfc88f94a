tickrec_library(elf LINKS tickrec_base)
