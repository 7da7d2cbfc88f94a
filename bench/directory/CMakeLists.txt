tickrec_program(directory-bench SOURCES main.cpp LINKS tickrec_simulation)
