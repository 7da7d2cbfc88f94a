# The .deb and the tarball of `./run package`. install.cmake adds the SDK.

install(FILES packaging/tickrec@.service DESTINATION lib/systemd/system)
install(FILES packaging/completion.bash DESTINATION share/bash-completion/completions RENAME tickrec)
install(DIRECTORY docs/ DESTINATION share/doc/tickrec/docs)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/tickrec)
install(FILES packaging/nginx.conf packaging/seccomp.json DESTINATION share/doc/tickrec/packaging)
install(DIRECTORY packaging/kubernetes packaging/monitoring DESTINATION share/doc/tickrec/packaging)
install(DIRECTORY examples DESTINATION share/doc/tickrec)
include(cmake/licences.cmake)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_CONTACT "tickrec maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Records game rooms and re-runs any moment exactly")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# It is loaded only when it is needed, so the line above does not find it.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libcurl4 (>= 7.87), ca-certificates")
# The libraries are those that tickrec::client links.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
  "cmake, g++, gdb, git, liblz4-dev, libprotobuf-dev, libssl-dev, libzstd-dev")
include(CPack)
