tickrec_library(rerun FOLDERS causes checks process rebase replay source trial
  LINKS tickrec_protocol tickrec_room tickrec_compare tickrec_graft tickrec_hand_over tickrec_scripts dep::lua_for_cpp dep::seccomp)
if(TICKREC_SANITIZE)
  set_property(SOURCE process/sandbox.cpp PROPERTY COMPILE_DEFINITIONS TICKREC_SANITIZED)
endif()
