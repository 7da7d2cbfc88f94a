// Calls that always fail in a recorded server, in a re-run too. The room logs each by name as it is
// first made, and the doctor lists those that a server has. Each row is a name and what it returns.
#pragma once

#define TICKREC_REFUSED_CALLS(ROW) \
  ROW(fork, -1)                    \
  ROW(vfork, -1)                   \
  ROW(daemon, -1)                  \
  ROW(system, -1)                  \
  ROW(popen, 0)                    \
  ROW(posix_spawn, ENOSYS)         \
  ROW(posix_spawnp, ENOSYS)        \
  ROW(execl, -1)                   \
  ROW(execle, -1)                  \
  ROW(execlp, -1)                  \
  ROW(execv, -1)                   \
  ROW(execve, -1)                  \
  ROW(execvp, -1)                  \
  ROW(setsid, -1)                  \
  ROW(chroot, -1)                  \
  ROW(setuid, -1)                  \
  ROW(setgid, -1)                  \
  ROW(seteuid, -1)                 \
  ROW(setegid, -1)                 \
  ROW(setreuid, -1)                \
  ROW(setregid, -1)                \
  ROW(setresuid, -1)               \
  ROW(setresgid, -1)               \
  ROW(setgroups, -1)               \
  ROW(initgroups, -1)              \
  ROW(setpgid, -1)                 \
  ROW(inotify_add_watch, -1)       \
  ROW(inotify_rm_watch, -1)        \
  ROW(getloadavg, -1)              \
  ROW(shmget, -1)                  \
  ROW(shmat, -1)                   \
  ROW(shmdt, -1)                   \
  ROW(shmctl, -1)                  \
  ROW(shm_open, -1)                \
  ROW(mkfifo, -1)                  \
  ROW(inotify_init, -1)            \
  ROW(inotify_init1, -1)           \
  ROW(timer_create, -1)            \
  ROW(chown, -1)                   \
  ROW(fchown, -1)                  \
  ROW(utime, -1)                   \
  ROW(utimes, -1)                  \
  ROW(futimens, -1)                \
  ROW(utimensat, -1)
