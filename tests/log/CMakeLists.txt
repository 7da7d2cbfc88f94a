# Programs for tests/e2e/record/test_log.py.
tickrec_add_game(diary SOURCES diary.cpp)
tickrec_program(diary-room SOURCES diary_room.cpp LINKS tickrec_room)
tickrec_program(tamper-log SOURCES tamper_log.cpp LINKS tickrec_format)
