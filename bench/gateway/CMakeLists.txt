tickrec_program(gateway-bench SOURCES scale.cpp LINKS tickrec_gateway tickrec_load)
