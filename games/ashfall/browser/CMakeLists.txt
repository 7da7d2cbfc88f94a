tickrec_page(ashfall_page ashfall)
tickrec_program(ashfall-browser SOURCES main.cpp relay.cpp LINKS tickrec_client dep::fmt)
add_dependencies(ashfall-browser ashfall_page)
