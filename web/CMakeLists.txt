tickrec_page(web tickrec/web)
add_dependencies(tickrec web)
install(DIRECTORY ${PROJECT_BINARY_DIR}/share/tickrec/web DESTINATION share/tickrec)
