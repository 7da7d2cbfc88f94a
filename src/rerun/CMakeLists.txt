tickrec_library(rerun FOLDERS checks patch
  LINKS tickrec_protocol tickrec_room tickrec_hand_over dep::lua_for_cpp dep::seccomp)
if(TICKREC_SANITIZE)
  set_property(SOURCE sandbox.cpp PROPERTY COMPILE_DEFINITIONS TICKREC_SANITIZED)
endif()
