# tickrec-mark, which tickrec_add_game() runs on each game that it has linked.
tickrec_library(instrument LINKS tickrec_game dep::dw dep::xxhash dep::zydis EXCLUDE main.cpp)
target_sources(tickrec_instrument PRIVATE ../../state/types/dwarf.cpp)  # A game needs no more of that.
set_property(SOURCE section_fuzz.cpp PROPERTY COMPILE_DEFINITIONS TICKREC_BUILD_DIR="${tickrec_BINARY_DIR}")
tickrec_program(tickrec-mark SOURCES main.cpp LINKS tickrec_instrument)
add_executable(tickrec::mark ALIAS tickrec-mark)
set_target_properties(tickrec-mark PROPERTIES EXPORT_NAME mark)
