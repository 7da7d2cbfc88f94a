tickrec_program(bench-gateway SOURCES scale.cpp LINKS tickrec_gateway)
tickrec_program(bench-placement SOURCES placement.cpp LINKS tickrec_gateway tickrec_sim)
