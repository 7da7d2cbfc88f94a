# Run after a game is linked: records in LIBRARY the git revision of the folder SOURCE, if it has one.

execute_process(COMMAND git describe --always --dirty --long --abbrev=12
  WORKING_DIRECTORY ${SOURCE} OUTPUT_VARIABLE revision OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
if(revision)
  file(WRITE ${LIBRARY}.revision ${revision})
  execute_process(COMMAND ${OBJCOPY} --add-section .tickrec.revision=${LIBRARY}.revision ${LIBRARY}
    COMMAND_ERROR_IS_FATAL ANY)
  file(REMOVE ${LIBRARY}.revision)
endif()
