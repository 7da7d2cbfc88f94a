# The game and server on which tests/e2e tries the commands that re-run something.
foreach(variant original fixed calm wrong_fix pacifist shy talkative crashing quitting looping
    greedy prying)
  tickrec_add_game(duel_${variant} SOURCES duel.cpp)
  string(TOUPPER ${variant} macro)
  target_compile_definitions(duel_${variant} PRIVATE ${macro})
endforeach()
tickrec_program(duel-server SOURCES duel_server.cpp LINKS tickrec_room)
tickrec_program(forking-server SOURCES forking_server.cpp LINKS tickrec_room)
tickrec_program(scripted-server SOURCES scripted_server.cpp LINKS tickrec_room)
add_dependencies(rerun_test duel_original zoo_original zoo_new_global zoo_blip)
