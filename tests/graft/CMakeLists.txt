tickrec_program(graft-player SOURCES player.cpp LINKS tickrec_graft)
