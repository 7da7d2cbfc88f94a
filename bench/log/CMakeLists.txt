tickrec_program(log-bench SOURCES main.cpp LINKS tickrec_format)
