# The room's end is a library of its own, since the SDK must link no protobuf or networking.
set(room_end client_keys.cpp counters.cpp messages.cpp press_table.cpp room_end.cpp shared.cpp
  step_ring.cpp)
add_library(tickrec_link_room STATIC ${room_end})
tickrec_configure(tickrec_link_room)
target_link_libraries(tickrec_link_room PUBLIC tickrec_world)

tickrec_library(link LINKS tickrec_link_room tickrec_format tickrec_os EXCLUDE ${room_end})
