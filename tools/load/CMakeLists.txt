tickrec_library(load LINKS tickrec_protocol tickrec_synthetic tickrec_tick_gate EXCLUDE main.cpp)
target_include_directories(tickrec_load PUBLIC ..)
tickrec_program(tickrec-load SOURCES main.cpp LINKS tickrec_load)
add_dependencies(tickrec-load tickrec synthetic-room synthetic-room-hooks synthetic-bots
  ashfall-server ashfall-server-hooks ashfall-bots ashfall_planted brawl brawl_planted)
