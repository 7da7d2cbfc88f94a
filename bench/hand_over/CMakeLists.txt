tickrec_program(hand-over-bench SOURCES main.cpp LINKS tickrec_doctor)
