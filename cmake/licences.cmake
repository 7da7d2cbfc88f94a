# Installs the licences of the libraries that are linked into the programs or the SDK, as Debian
# states them, and the texts to which those statements refer.

set(licences share/doc/tickrec/licences)
foreach(package libboost1.81-dev libbz2-dev libcapstone-dev libcli11-dev libdw-dev libelf-dev
    libcjose-dev libjansson-dev
    libfmt-dev libgcc-12-dev liblua5.4-dev liblz4-dev liblzma-dev libpng-dev libprotobuf-dev
    libseccomp-dev libsqlite3-dev libssl-dev libstdc++-12-dev libtomlplusplus-dev libutf8proc-dev
    libxxhash-dev libzstd-dev libzycore-dev libzydis-dev musl-dev nlohmann-json3-dev zlib1g-dev)
  string(REGEX REPLACE "-dev$" "" library ${package})
  file(REAL_PATH /usr/share/doc/${package}/copyright statement)
  if(EXISTS ${statement})
    install(FILES ${statement} DESTINATION ${licences} RENAME ${library})
  else()
    message(STATUS "A package made here will lack the licence of ${library}")
  endif()
endforeach()
install(DIRECTORY /usr/share/common-licenses DESTINATION ${licences} OPTIONAL)
