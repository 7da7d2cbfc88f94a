tickrec_program(gateway-bench SOURCES scale.cpp LINKS tickrec_gateway tickrec_load)
tickrec_program(placement-bench SOURCES placement.cpp LINKS tickrec_gateway tickrec_sim)
