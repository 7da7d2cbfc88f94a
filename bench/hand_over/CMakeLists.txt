tickrec_program(bench-hand-over SOURCES main.cpp LINKS tickrec_doctor)
