tickrec_library(base LINKS dep::fmt dep::xxhash Threads::Threads)
