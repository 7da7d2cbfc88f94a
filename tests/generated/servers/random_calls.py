"""A server that makes random calls on sockets, pipes, signals and locks, and prints each result.

No call can wait, and a thread is joined before the next starts, so Linux has one right output.
"""
COMPILERS = ["gcc", "clang-19"]
SLOTS = 5
HEAD = r"""#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>
#define SAY(call) (errno = 0, say(#call, call))
#define QUICK (SOCK_NONBLOCK)
static int fd[8] = {-1, -1, -1, -1, -1, -1, -1, -1}, watcher;
static char text[64];
static pthread_mutex_t locks[] = {PTHREAD_MUTEX_INITIALIZER, PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP,
                                  PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP};
static pthread_rwlock_t shared = PTHREAD_RWLOCK_INITIALIZER;
static sem_t seats;
static void say(const char* call, long result) {
  printf("%s = %ld %s", call, result, result < 0 ? strerror(errno) : "");
  for (size_t at = 0; at < sizeof text && text[at] != 0; ++at) printf(" %x", text[at]);
  puts("");
  memset(text, 0, sizeof text);
}
static void heard(int number) { printf("heard %d\n", number); }
static sigset_t* only(int number) {
  static sigset_t set;
  return sigemptyset(&set), sigaddset(&set, number), &set;
}
static int handle(int number, int flags) {
  struct sigaction action = {.sa_handler = heard, .sa_flags = flags};
  sigfillset(&action.sa_mask); /* Or the order of two handlers would be left open. */
  return sigaction(number, &action, NULL);
}
static int is_pending(int number) {
  sigset_t set;
  return sigpending(&set), sigismember(&set, number);
}
static int drop(int slot) {
  const int result = fd[slot] < 0 ? 0 : close(fd[slot]);
  return fd[slot] = -1, result;
}
static int polled(int descriptor, short events) {
  struct pollfd entry = {descriptor, events};
  return poll(&entry, 1, 0) < 0 ? -1 : entry.revents;
}
static int unread(int from) { int count; return ioctl(from, FIONREAD, &count) ?: count; }
static int watch(int how, int slot, unsigned events) {
  struct epoll_event event = {events, {.u32 = slot}};
  return epoll_ctl(watcher, how, fd[slot], &event);
}
static long ready(void) {
  struct epoll_event events[8];
  long all = 0;
  for (int count = epoll_wait(watcher, events, 8, 0); count-- > 0;)
    all |= (long)(events[count].events & 0x1f) << 8 * events[count].data.u32;
  return all;
}
static void join(void* (*run)(void*)) {
  pthread_t thread;
  pthread_create(&thread, 0, run, 0), pthread_join(thread, 0);
}
"""
SET_UP = ("  watcher = epoll_create1(0); sem_init(&seats, 0, 1); signal(SIGPIPE, SIG_IGN);\n"
          "  handle(SIGUSR1, 0); handle(SIGUSR2, 0); handle(SIGRTMIN, 0);\n")


def flags(dice, *names):
    return " | ".join(name for name in names if dice.random() < 0.3) or "0"


def opening(dice):
    slot = dice.randrange(SLOTS - 1)
    return f"(drop({slot}), drop({slot + 1}), " + dice.choice([
        f"socketpair(AF_UNIX, SOCK_STREAM | QUICK, 0, fd + {slot}))",
        f"socketpair(AF_UNIX, SOCK_STREAM | QUICK | SOCK_CLOEXEC, 0, fd + {slot}))",
        f"pipe2(fd + {slot}, O_NONBLOCK))",
        f"(fd[{slot}] = eventfd(2, EFD_NONBLOCK | {flags(dice, 'EFD_SEMAPHORE')})) < 0)"])


def call_on_descriptor(dice):
    slot, other = dice.sample(range(SLOTS), 2)
    fd, size = f"fd[{slot}]", dice.choice([0, 1, 3, 8, 8])
    data = '"\\1\\2\\3\\4\\5\\6\\0\\0"'
    # Not both of the first two: Linux gives a writer more edges than it promises.
    events = flags(dice, dice.choice(["EPOLLET", "EPOLLOUT"]), "EPOLLONESHOT") + " | EPOLLIN"
    return dice.choice([
        f"write({fd}, {data}, {size})", f"read({fd}, text, {size})",
        f"send({fd}, {data}, {size}, {flags(dice, 'MSG_NOSIGNAL', 'MSG_DONTWAIT', 'MSG_MORE')})",
        f"recv({fd}, text, {size}, {flags(dice, 'MSG_PEEK', 'MSG_WAITALL', 'MSG_DONTWAIT')})",
        f"shutdown({fd}, {dice.choice(['SHUT_RD', 'SHUT_WR', 'SHUT_RDWR'])})", f"drop({slot})",
        f"polled({fd}, POLLIN | {flags(dice, 'POLLOUT', 'POLLRDHUP')})", f"unread({fd})",
        f"(drop({other}), (fd[{other}] = dup({fd})) < 0)", f"fcntl({fd}, F_GETFD)",
        f"fcntl({fd}, F_GETFL)", f"watch(EPOLL_CTL_ADD, {slot}, {events})",
        f"watch(EPOLL_CTL_{dice.choice(['MOD', 'DEL'])}, {slot}, {events})", "ready()"])


def call_on_signal(dice):
    number = dice.choice(["SIGUSR1", "SIGUSR2", "SIGRTMIN"])
    return dice.choice([
        f"raise({number})", f"kill(getpid(), {number})", f"is_pending({number})",
        f"sigprocmask(SIG_{dice.choice(['BLOCK', 'UNBLOCK', 'SETMASK'])}, only({number}), 0)",
        f"handle({number}, {flags(dice, 'SA_RESTART', 'SA_NODEFER')})",
        f"signal({number}, SIG_IGN) == SIG_IGN",
        f"sigtimedwait(only({number}), 0, &(struct timespec){{0}})"])


def call_on_lock(dice):
    return dice.choice([
        f"pthread_mutex_trylock(locks + {dice.randrange(3)})",
        f"pthread_mutex_unlock(locks + {dice.randrange(1, 3)})", "sem_trywait(&seats)",
        "sem_post(&seats)", "pthread_rwlock_tryrdlock(&shared)",
        "pthread_rwlock_trywrlock(&shared)"])


def said(dice, count, kinds):
    return "".join(f"  SAY({dice.choice(kinds)(dice)});\n" for _ in range(count))


def builds(dice):
    """Yields the files, the script and the modules of the one build."""
    kinds = [opening, call_on_lock, *[call_on_descriptor] * 8]
    threads, body = "", SET_UP + said(dice, 3, [opening])
    for number in range(3):
        calls = said(dice, 8, kinds)
        threads += f"static void* run{number}(void* none) {{\n{calls}  return 0;\n}}\n"
        body += said(dice, 25, kinds + [call_on_signal] * 3) + f"  join(run{number});\n"
    script = (f"tickrec-cc --server {dice.choice(COMPILERS)} {dice.choice(['-O0', '-O2'])} -w "
              "server.c -o server\n")
    yield {"server.c": f"{HEAD}{threads}int main(void) {{\n{body}}}\n"}, script, []
