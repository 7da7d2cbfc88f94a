tickrec_library(graft LINKS tickrec_types dep::capstone Threads::Threads)
