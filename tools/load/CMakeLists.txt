tickrec_library(load LINKS tickrec_protocol tickrec_synthetic EXCLUDE main.cpp)
target_include_directories(tickrec_load PUBLIC ..)
tickrec_program(tickrec-load SOURCES main.cpp LINKS tickrec_load)
