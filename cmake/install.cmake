# Installs the program, the SDK and the package that find_package(tickrec) reads.

# Each archive needs only those after it.
set(room_archives tickrec_room tickrec_game tickrec_elf tickrec_room_end tickrec_capture tickrec_base)
set(client_archives tickrec_client tickrec_format tickrec_os tickrec_room_end tickrec_capture
  tickrec_base)
set(archives ${room_archives} ${client_archives})
list(REMOVE_DUPLICATES archives)

set(package_folder lib/cmake/tickrec)
list(APPEND archives tickrec_server tickrec_unrecorded)
install(TARGETS ${archives} DESTINATION lib)
install(TARGETS tickrec tickrec-ingame EXPORT tickrec RUNTIME DESTINATION bin ARCHIVE DESTINATION lib)
install(TARGETS tickrec-mark EXPORT tickrec RUNTIME DESTINATION libexec/tickrec)
foreach(name tickrec-cc tickrec-link ${TICKREC_ARCHIVERS})
  install(PROGRAMS ${PROJECT_BINARY_DIR}/installable/${name} DESTINATION bin)
endforeach()
add_custom_target(tickrec_installable)
add_dependencies(tickrec_installable ${archives} tickrec tickrec-ingame tickrec-mark)
install(DIRECTORY include/tickrec DESTINATION include)
install(EXPORT tickrec NAMESPACE tickrec:: FILE tickrec-targets.cmake DESTINATION ${package_folder})

include(CMakePackageConfigHelpers)
configure_package_config_file(cmake/tickrec-config.cmake.in tickrec-config.cmake
  INSTALL_DESTINATION ${package_folder})
write_basic_package_version_file(tickrec-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/tickrec-config.cmake
  ${PROJECT_BINARY_DIR}/tickrec-config-version.cmake
  cmake/tickrec_add_game.cmake cmake/game_exports.ld cmake/game_sections.ld cmake/function_entry.specs
  cmake/bind_names.awk cmake/late_bindings.awk cmake/loop_calls.awk
  DESTINATION ${package_folder})
