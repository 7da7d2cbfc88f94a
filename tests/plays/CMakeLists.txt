tickrec_library(plays EXCLUDE main.cpp LINKS tickrec_schedule tickrec_sim)
target_include_directories(tickrec_plays PUBLIC ..)
tickrec_program(tickrec-simulate-plays SOURCES main.cpp LINKS tickrec_plays)
