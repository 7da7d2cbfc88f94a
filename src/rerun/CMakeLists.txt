tickrec_library(rerun
  LINKS tickrec_protocol tickrec_room tickrec_schema dep::lua_for_cpp dep::seccomp)
