# What the games' servers and capture-bench use to measure steps.
tickrec_library(games_common LINKS tickrec_room ${CMAKE_DL_LIBS})
target_include_directories(tickrec_games_common PUBLIC ..)

# The linker sends each call of these through system_calls.cpp, which counts it.
set(counted access close eventfd eventfd_read eventfd_write fallocate fcntl fstat
  ftruncate getentropy getpid getrusage gettid ioctl kill madvise memfd_create mlock mmap mprotect
  mremap msync munlock munmap nanosleep open poll ppoll prctl pread pthread_kill pthread_sigmask
  pwrite read recv recvmsg sched_getaffinity sched_setaffinity sched_yield send sendmsg sigaction
  sigaltstack stat syscall timer_settime write)
list(JOIN counted "," names)
set_source_files_properties(system_calls.cpp PROPERTIES
  COMPILE_DEFINITIONS COUNTED_CALLS="${names}" SKIP_PRECOMPILE_HEADERS ON)
list(APPEND counted clock_gettime)
list(TRANSFORM counted PREPEND LINKER:--wrap=)
target_link_options(tickrec_games_common INTERFACE ${counted})
