tickrec_library(rerun FOLDERS checks process replay source trial
  LINKS tickrec_protocol tickrec_room tickrec_hand_over tickrec_scripts dep::lua_for_cpp dep::seccomp)
if(TICKREC_SANITIZE)
  set_property(SOURCE process/sandbox.cpp PROPERTY COMPILE_DEFINITIONS TICKREC_SANITIZED)
endif()
