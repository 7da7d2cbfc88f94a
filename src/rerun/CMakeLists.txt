tickrec_library(rerun
  LINKS tickrec_protocol tickrec_game tickrec_schema tickrec_world dep::lua_for_cpp dep::seccomp)
