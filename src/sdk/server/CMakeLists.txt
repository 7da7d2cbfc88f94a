tickrec_library(server_host LINKS tickrec_room)
