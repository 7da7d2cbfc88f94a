# Run after a game is linked: gives LIBRARY a marked copy of its code, if the program MARK can make one.

file(REMOVE ${LIBRARY}.marks)
execute_process(COMMAND ${MARK} ${LIBRARY} ${LIBRARY}.marks COMMAND_ERROR_IS_FATAL ANY)
if(EXISTS ${LIBRARY}.marks)
  execute_process(COMMAND ${OBJCOPY} --add-section .tickrec.marks=${LIBRARY}.marks ${LIBRARY}
    COMMAND_ERROR_IS_FATAL ANY)
  file(REMOVE ${LIBRARY}.marks)
endif()
