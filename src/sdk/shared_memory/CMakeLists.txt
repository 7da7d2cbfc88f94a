# The room's end is a library of its own, since the SDK must link no protobuf or networking.
set(room_end client_keys.cpp counters.cpp messages.cpp press_table.cpp rescue_log.cpp room_end.cpp
  set_up_pipe.cpp shared.cpp step_ring.cpp)
add_library(tickrec_room_end STATIC ${room_end})
tickrec_configure(tickrec_room_end)
target_link_libraries(tickrec_room_end PUBLIC tickrec_capture)

tickrec_library(shared_memory LINKS tickrec_room_end tickrec_format tickrec_os EXCLUDE ${room_end})
