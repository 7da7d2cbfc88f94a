# Makes tickrec-cc and tickrec-link twice: for this build folder, and for wherever the SDK is installed.

# What every file of a game is compiled with, by tickrec-cc or as a user of tickrec::ingame. Full
# debug information lets a hand-over see which types a patch changed.
set(TICKREC_GAME_OPTIONS -g3 -gno-split-dwarf -fno-debug-types-section
  -ftrivial-auto-var-init=zero -ffp-contract=off -fno-stack-protector
  -ffunction-sections -fdata-sections -ftls-model=global-dynamic -mtls-dialect=gnu)
set(TICKREC_GAME_CLANG_OPTIONS -fstandalone-debug -fdebug-macro)

set(TICKREC_ARCHIVERS tickrec-gcc-ar tickrec-gcc-ranlib tickrec-llvm-ar tickrec-llvm-ranlib)

function(tickrec_write_wrapper folder headers linker_scripts runtime marker server unrecorded)
  list(JOIN TICKREC_GAME_OPTIONS " " compile_options)
  list(JOIN TICKREC_GAME_CLANG_OPTIONS " " clang_options)
  configure_file(cmake/tickrec-cc.in ${folder}/tickrec-cc @ONLY)
  configure_file(cmake/tickrec-link.in ${folder}/tickrec-link @ONLY)
  foreach(name ${TICKREC_ARCHIVERS})
    configure_file(cmake/tickrec-archiver ${folder}/${name} COPYONLY)
  endforeach()
endfunction()

tickrec_write_wrapper(bin ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/cmake
  $here/../src/game/runtime/libtickrec_ingame.a $here/tickrec-mark
  $here/../src/game/server/libtickrec_server.a
  $here/../src/game/unrecorded/libtickrec_unrecorded.a)
tickrec_write_wrapper(installable $here/../include $here/../lib/cmake/tickrec
  $here/../lib/libtickrec_ingame.a $here/../libexec/tickrec/tickrec-mark
  $here/../lib/libtickrec_server.a $here/../lib/libtickrec_unrecorded.a)

add_executable(tickrec::cc IMPORTED GLOBAL)
set_target_properties(tickrec::cc PROPERTIES IMPORTED_LOCATION ${PROJECT_BINARY_DIR}/bin/tickrec-cc)
