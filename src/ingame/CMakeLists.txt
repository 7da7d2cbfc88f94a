# The code that is linked into every game, as tickrec::ingame. It is never built with sanitizers.

# glibc picks among versions of these functions by processor, and their last bits differ. musl has
# one version of each, which `ld -r` takes out of its archive with nothing else of its libc.
find_file(TICKREC_MUSL libc.a PATHS /usr/lib/x86_64-linux-musl /usr/lib/musl/lib NO_DEFAULT_PATH REQUIRED)
set(maths ${CMAKE_CURRENT_BINARY_DIR}/maths.o)
foreach(function acos acosh asin asinh atan atan2 atanh cbrt cos cosh erf erfc exp exp10 exp2 expm1
    hypot lgamma log log10 log1p log2 pow sin sincos sinh tan tanh tgamma
    cabs carg ccos cexp clog cpow csin csqrt)
  list(APPEND wanted -u ${function} -u ${function}f)
endforeach()
add_custom_command(OUTPUT ${maths} DEPENDS ${TICKREC_MUSL} VERBATIM
  COMMAND ld.bfd -r --unique -o ${maths} ${wanted} --wrap=__stack_chk_fail ${TICKREC_MUSL}
  COMMAND ${CMAKE_OBJCOPY} --strip-debug --redefine-sym __wrap___stack_chk_fail=__stack_chk_fail ${maths})

add_library(tickrec-ingame STATIC calls.cpp enter.S heap.cpp services.cpp stand_ins.cpp traces.S
  wraps.cpp ${maths})
add_library(tickrec::ingame ALIAS tickrec-ingame)
set_target_properties(tickrec-ingame PROPERTIES OUTPUT_NAME tickrec_ingame EXPORT_NAME ingame
  CXX_VISIBILITY_PRESET hidden)
target_include_directories(tickrec-ingame PRIVATE ${tickrec_SOURCE_DIR}/src
  PUBLIC $<BUILD_INTERFACE:${tickrec_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
target_compile_features(tickrec-ingame PUBLIC cxx_std_20)
target_compile_options(tickrec-ingame PRIVATE -O2 -Wall -Wextra
  # Full debug information lets a hand-over see which types a patch changed.
  INTERFACE -g2 -ftrivial-auto-var-init=zero -ffp-contract=off -fno-stack-protector
    -ffunction-sections -fdata-sections $<$<COMPILE_LANG_AND_ID:CXX,Clang>:-fstandalone-debug>)

# The usual calls after which the stack holds addresses of libc, or errno has changed. See traces.S.
set(wiped_calls __cxa_begin_catch __cxa_end_catch qsort puts fputs fwrite fflush putchar fputc
  sscanf __isoc99_sscanf atoi atol atoll atof strtol strtoul strtoll strtoull strtof strtod strtold
  strtoimax strtoumax wcstol wcstoul wcstoll wcstoull wcstof wcstod wcstold
  __strtof_l __strtod_l strtold_l __strftime_l strftime perror)
foreach(function printf fprintf sprintf snprintf)
  list(APPEND wiped_calls ${function} v${function} __${function}_chk __v${function}_chk)
endforeach()
list(JOIN wiped_calls , joined)
set_source_files_properties(traces.S PROPERTIES COMPILE_DEFINITIONS WIPED_CALLS=${joined})
list(TRANSFORM wiped_calls PREPEND LINKER:--wrap=)
# Only for a game: a static library that has these compiler options may be in the server too.
target_link_options(tickrec-ingame INTERFACE
  "$<$<BOOL:$<TARGET_PROPERTY:TICKREC_IS_GAME>>:${wiped_calls}>")

if(TICKREC_DEVELOPER)
  tickrec_program(ingame_test SOURCES heap.cpp heap_test.cpp LINKS GTest::gtest_main)
  add_test(NAME ingame COMMAND ingame_test)
endif()
