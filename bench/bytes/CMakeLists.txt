tickrec_program(history-maker SOURCES history_maker.cpp LINKS tickrec_room)
target_include_directories(history-maker PRIVATE ${tickrec_SOURCE_DIR}/games)
add_dependencies(history-maker synthetic)
