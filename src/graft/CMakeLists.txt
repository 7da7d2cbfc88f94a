tickrec_library(graft LINKS tickrec_types Threads::Threads)
set_property(SOURCE graft_fuzz.cpp PROPERTY COMPILE_DEFINITIONS TICKREC_BUILD_DIR="${tickrec_BINARY_DIR}")
