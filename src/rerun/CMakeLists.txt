tickrec_library(rerun FOLDERS bisect causes checks debug files intervals process rebase replay source trial
  LINKS tickrec_schedule tickrec_room tickrec_compare tickrec_graft tickrec_hand_over tickrec_scripts dep::lua_for_cpp dep::seccomp)
if(TICKREC_SANITIZE)
  set_property(SOURCE process/sandbox.cpp PROPERTY COMPILE_DEFINITIONS TICKREC_SANITIZED)
endif()

# gdb's commands are part of the program.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS debug/gdb_commands.py)
file(READ debug/gdb_commands.py gdb_commands)
file(CONFIGURE OUTPUT ${TICKREC_GENERATED}/rerun/debug/gdb_commands.inc
  CONTENT "R\"python(@gdb_commands@)python\"" @ONLY)
