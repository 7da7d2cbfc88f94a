# tickrec-mark, which tickrec_add_game() runs on each game that it has linked.
tickrec_library(marks LINKS tickrec_game dep::dw dep::xxhash dep::zydis EXCLUDE main.cpp)
target_sources(tickrec_marks PRIVATE ../types/dwarf.cpp)  # A game's build needs no more of that.
tickrec_program(tickrec-mark SOURCES main.cpp LINKS tickrec_marks)
add_executable(tickrec::mark ALIAS tickrec-mark)
set_target_properties(tickrec-mark PROPERTIES EXPORT_NAME mark)
