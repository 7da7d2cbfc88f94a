# Small games for tickrec's own tests. Each file is built many times, with one macro for each variant.

function(tickrec_add_variant game variant)
  tickrec_add_game(${game}_${variant} SOURCES ${game}.cpp ${ARGN})
  string(TOUPPER ${variant} macro)
  target_compile_definitions(${game}_${variant} PRIVATE ${macro})
endfunction()

tickrec_add_variant(zoo original ASSETS zoo_assets)
