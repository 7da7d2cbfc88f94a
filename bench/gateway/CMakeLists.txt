tickrec_program(gateway-bench SOURCES scale.cpp LINKS tickrec_gateway tickrec_load)
tickrec_program(gateway-years SOURCES years.cpp LINKS tickrec_gateway)
