# The code that is linked into every game, as tickrec::ingame. It is never built with sanitizers.

# glibc picks among versions of these functions by processor, and their last bits differ. musl has
# one version of each, which `ld -r` takes out of its archive with nothing else of its libc.
find_file(TICKREC_MUSL libc.a PATHS /usr/lib/x86_64-linux-musl /usr/lib/musl/lib NO_DEFAULT_PATH REQUIRED)
set(maths ${CMAKE_CURRENT_BINARY_DIR}/maths.o)
set(unary acos acosh asin atanh cos cosh exp exp10 exp2 expm1 lgamma log log10 log1p log2 sin sinh
  sqrt tan tgamma)
set(binary hypot pow)
foreach(function ${unary} ${binary} asinh atan atan2 cbrt erf erfc sincos tanh j0 j1 jn y0 y1 yn
    cabs carg ccos ccosh cexp clog cpow csin csinh csqrt ctan ctanh)
  list(APPEND wanted -u ${function} -u ${function}f)
endforeach()
list(APPEND wanted -u lgamma_r -u lgammaf_r)
# These call back into the game, which should not happen among libc's traces.
foreach(function bsearch lfind lsearch tdelete tdestroy tfind tsearch twalk)
  list(APPEND wanted -u ${function})
endforeach()

# maths_errors.cpp takes over the names of those that can fail.
foreach(function ${unary} ${binary})
  list(APPEND renamed --redefine-sym ${function}=__musl_${function}
    --redefine-sym ${function}f=__musl_${function}f)
endforeach()
list(JOIN unary ")UNARY(" unary)
list(JOIN binary ")BINARY(" binary)
set_source_files_properties(maths_errors.cpp PROPERTIES COMPILE_OPTIONS -fno-builtin
  COMPILE_DEFINITIONS "FUNCTIONS_THAT_FAIL=UNARY(${unary})BINARY(${binary})")

# What they call in turn is left to the game's link.
foreach(function __stack_chk_fail memcpy)
  list(APPEND wanted --wrap=${function})
  list(APPEND renamed --redefine-sym __wrap_${function}=${function})
endforeach()
# Every game links these, so each gives way to a game's own function or global of that name.
list(APPEND renamed --wildcard --weaken-symbol=[a-z]* --weaken-symbol=!memcpy)
add_custom_command(OUTPUT ${maths} DEPENDS ${TICKREC_MUSL} VERBATIM
  COMMAND ld.bfd -r --unique -o ${maths} ${wanted} --wrap=malloc --wrap=free ${TICKREC_MUSL}
  COMMAND ${CMAKE_OBJCOPY} --strip-debug ${renamed} ${maths})

file(GLOB sources CONFIGURE_DEPENDS *.cpp *.S)
list(FILTER sources EXCLUDE REGEX "_test.cpp$")
add_library(tickrec-ingame STATIC ${sources} ${maths})
# A comparison names the parts of its global.
set_source_files_properties(rand.cpp PROPERTIES COMPILE_OPTIONS -g2)
# They run in the middle of the game's functions, and only the narrow vector registers are saved. So
# no loop may become a call of libc.
set_source_files_properties(call_paths.cpp instruction_results.cpp result_series.cpp
  PROPERTIES COMPILE_OPTIONS "-mno-avx;-fno-builtin")
add_library(tickrec::ingame ALIAS tickrec-ingame)
set_target_properties(tickrec-ingame PROPERTIES OUTPUT_NAME tickrec_ingame EXPORT_NAME ingame
  CXX_VISIBILITY_PRESET hidden)
target_include_directories(tickrec-ingame PRIVATE ${tickrec_SOURCE_DIR}/src
  PUBLIC $<BUILD_INTERFACE:${tickrec_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
target_compile_features(tickrec-ingame PUBLIC cxx_std_20)
target_compile_options(tickrec-ingame PRIVATE -O2 -Wall -Wextra -ffp-contract=off -ffunction-sections
  INTERFACE ${TICKREC_GAME_OPTIONS}
    "$<$<COMPILE_LANG_AND_ID:C,Clang>:${TICKREC_GAME_CLANG_OPTIONS}>"
    "$<$<COMPILE_LANG_AND_ID:CXX,Clang>:${TICKREC_GAME_CLANG_OPTIONS}>")

if(TICKREC_DEVELOPER)
  tickrec_program(ingame_test SOURCES heap.cpp heap_test.cpp sort.cpp sort_test.cpp
    LINKS GTest::gtest_main)
  add_test(NAME ingame COMMAND ingame_test)
endif()
