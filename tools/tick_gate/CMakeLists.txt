tickrec_library(tick_gate LINKS tickrec_capture tickrec_games_common)
target_include_directories(tickrec_tick_gate PUBLIC ..)
