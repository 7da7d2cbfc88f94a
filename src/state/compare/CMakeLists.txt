tickrec_library(compare LINKS tickrec_types tickrec_scripts)
set_property(SOURCE value_fuzz.cpp PROPERTY COMPILE_DEFINITIONS TICKREC_BUILD_DIR="${tickrec_BINARY_DIR}")
