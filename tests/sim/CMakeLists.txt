tickrec_library(sim LINKS tickrec_protocol)
target_include_directories(tickrec_sim PUBLIC ..)
