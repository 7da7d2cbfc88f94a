tickrec_program(capture-bench SOURCES contenders.cpp main.cpp trial.cpp
  LINKS tickrec_shared_memory)
