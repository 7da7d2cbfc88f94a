tickrec_program(recorder-load SOURCES main.cpp LINKS tickrec_protocol)
tickrec_program(far-site SOURCES far_site.cpp LINKS tickrec_load)
