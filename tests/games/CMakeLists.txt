# Small games for tickrec's own tests. Each file is built many times, with one macro for each variant.

function(tickrec_add_variant game variant)
  tickrec_add_game(${game}_${variant} SOURCES ${game}.cpp ${ARGN})
  string(TOUPPER ${variant} macro)
  target_compile_definitions(${game}_${variant} PRIVATE ${macro})
endfunction()

string(REPEAT "0123456789" 2000 digits)
file(CONFIGURE OUTPUT large_asset.txt CONTENT ${digits})
foreach(variant original unoptimised blip temporaries new_global tuned_global tuned_table new_fields
    field_in_map widened narrowed retyped_field undescribed_change undescribed_field hidden_holder
    renamed_function new_capture retyped_global)
  tickrec_add_variant(zoo ${variant} ASSETS zoo_assets ${CMAKE_CURRENT_BINARY_DIR}/large_asset.txt)
endforeach()
target_compile_options(zoo_unoptimised PRIVATE -O0)

foreach(variant original unoptimised new_field new_lambda swapped_lambdas edited_lambda generous
    tween tween_new_field)
  tickrec_add_variant(hoarder ${variant})
endforeach()
target_compile_definitions(hoarder_tween_new_field PRIVATE TWEEN NEW_FIELD)
target_compile_options(hoarder_unoptimised PRIVATE -O0)
target_compile_options(hoarder_generous PRIVATE -O0)

foreach(variant original new_virtual new_field first_row last_row retyped_buffer new_static
    new_capture new_id new_listing swapped_rows new_and_edited_rows edited_row wider_rows
    row_before_all swapped_statics longer_vector new_parameter made_static
    loose_in_global loose_in_member)
  tickrec_add_variant(tinkerer ${variant})
  target_sources(tinkerer_${variant} PRIVATE tinkerer_counters.c)
endforeach()

foreach(variant original before_last_state last_state before_count in_unnamed_enum
    tuned_unnamed_enum in_namesake_enum before_unlisted in_key_enum in_index_enum new_alternative
    new_comparator transposed derived_field first_field reordered_captures reference_captures
    new_reference new_alias new_text edited_text new_row new_table wider_id tuned_static
    new_first_value swapped_rows)
  tickrec_add_variant(sentry ${variant})
endforeach()

foreach(variant original appended renamed renamed_and_reordered longer_arrays wider_in_map
    passing_captures kept_captures undescribed_field globals_field local_enum kept_local_enum)
  tickrec_add_variant(tailor ${variant})
endforeach()

add_library(abseil-tables STATIC abseil_tables.cpp)
target_link_libraries(abseil-tables PRIVATE tickrec::ingame)
foreach(part hash city low_level_hash throw_delegate raw_logging_internal)
  find_library(ABSEIL_${part} libabsl_${part}.a REQUIRED)
  target_link_libraries(abseil-tables PUBLIC ${ABSEIL_${part}})
endforeach()
foreach(variant original wider strikes ranked promoted worn oiled tipped barbed signed dated aged cached)
  tickrec_add_variant(armoury ${variant} LINKS abseil-tables)
endforeach()

foreach(variant original moved new_operator new_ranks new_callee new_hash new_abseil_hash)
  tickrec_add_variant(librarian ${variant} LINKS abseil-tables)
endforeach()

tickrec_add_variant(wanderer original)

tickrec_add_game(estate SOURCES estate.cpp)
tickrec_add_game(quarry SOURCES quarry.c)
find_library(LUA_ARCHIVE liblua5.4.a REQUIRED)
tickrec_add_game(fable SOURCES fable.cpp LINKS ${LUA_ARCHIVE})
tickrec_add_game(interpreter SOURCES interpreter.cpp LINKS ${LUA_ARCHIVE})
tickrec_add_game(interpreter_fixed SOURCES interpreter.cpp LINKS ${LUA_ARCHIVE})
target_compile_definitions(interpreter_fixed PRIVATE FIXED_HEAP)
tickrec_add_variant(herald original)
tickrec_add_variant(herald reworded)
tickrec_add_variant(punter original)
tickrec_add_variant(punter fixed)
tickrec_add_variant(larder original)
tickrec_add_variant(larder wider)

add_library(litterer-library STATIC litterer_library.c)
target_compile_options(litterer-library PRIVATE -O2 -fPIC -fstack-protector-all)
foreach(variant original unoptimised errno errno_unoptimised streams streams_unoptimised
    library library_unoptimised)
  tickrec_add_variant(litterer ${variant} LINKS litterer-library)
  if(variant MATCHES unoptimised)
    target_compile_options(litterer_${variant} PRIVATE -O0)
  endif()
endforeach()

foreach(variant original unoptimised new_import)
  tickrec_add_variant(borrower ${variant})
endforeach()
target_compile_options(borrower_unoptimised PRIVATE -O0)

# Libraries commonly ask for libm, which then comes before the runtime in the link.
tickrec_add_variant(traveller original LINKS m)

foreach(variant healthy wall_clock unseeded_random outside_cache address_order stored_file
    second_thread cycle_counter drawing_writes kept_action kept_view outside_file regex
    environment hidden_imports decoy conditional_call)
  tickrec_add_variant(patient ${variant})
endforeach()

foreach(variant original new_field forgetful reordered_tail new_row new_member)
  tickrec_add_variant(saver ${variant} OWN_MEMORY)
endforeach()

foreach(variant original new_scratch reordered_part)
  tickrec_add_variant(miser ${variant} OWN_MEMORY)
endforeach()

add_subdirectory(${tickrec_SOURCE_DIR}/examples examples)
tickrec_configure(example-server)
