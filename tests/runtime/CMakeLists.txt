# Games that use one part of C++ or of libc each, and fail if it does not behave as in any program.
foreach(game catcher typesetter reckoner)
  tickrec_add_game(${game} SOURCES ${game}.cpp)
  # The same game with its code and globals elsewhere.
  tickrec_add_game(${game}_moved SOURCES ballast.cpp ${game}.cpp)
endforeach()
tickrec_add_game(reckoner_medium SOURCES reckoner.cpp)
target_compile_options(reckoner_medium PRIVATE -mcmodel=medium)
tickrec_add_game(gauge SOURCES gauge.cpp)
tickrec_add_game(diarist SOURCES diarist.cpp)
tickrec_program(gauge-server SOURCES gauge_server.cpp LINKS tickrec_room ${CMAKE_DL_LIBS})
