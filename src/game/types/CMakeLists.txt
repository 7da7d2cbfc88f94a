tickrec_library(types LINKS tickrec_game dep::dw)
set_property(SOURCE value_fuzz.cpp PROPERTY COMPILE_DEFINITIONS TICKREC_BUILD_DIR="${tickrec_BINARY_DIR}")
