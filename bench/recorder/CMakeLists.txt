tickrec_program(recorder-load SOURCES main.cpp LINKS tickrec_protocol)
