tickrec_program(age-bench SOURCES main.cpp LINKS tickrec_gateway tickrec_recorder)
tickrec_program(paging-bench SOURCES paging.cpp LINKS tickrec_recorder)
tickrec_program(index-bench SOURCES index.cpp LINKS tickrec_recorder)
