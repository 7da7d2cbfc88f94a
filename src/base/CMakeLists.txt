tickrec_library(base LINKS dep::xxhash Threads::Threads)
