// usage: descriptors pipes|pairs|counters|select|epoll|console|streams
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <iostream>
#include <map>
#include <string>
#include <thread>

#include "show.hpp"

namespace {

char buffer[200'000];
int ends[2];

void try_pipes() {
  SHOW(pipe2(ends, O_NONBLOCK | O_CLOEXEC));
  SHOW(ends[0] * 10 + ends[1]);
  SHOW(fcntl(ends[0], F_GETFD));
  SHOW(read(ends[0], buffer, 1));
  SHOW(read(ends[1], buffer, 1));
  SHOW(send(ends[1], buffer, 1, 0));
  SHOW(write(ends[1], buffer, sizeof buffer));
  SHOW(write(ends[1], buffer, 1));
  SHOW(events(ends[0]) * 100 + events(ends[1]));
  SHOW(read(ends[0], buffer, sizeof buffer));
  SHOW(fcntl(ends[0], F_SETFL, 0) + fcntl(ends[1], F_SETFL, 0));
  std::thread writer([] { write(ends[1], buffer, sizeof buffer), close(ends[1]); });
  int64_t total = 0;
  for (char part[999]; const ssize_t count = read(ends[0], part, sizeof part);) total += count;
  writer.join();
  SHOW(total);
  SHOW(events(ends[0]));
  SHOW(dup2(ends[0], 77));
  SHOW(fcntl(77, F_DUPFD, 77));
  SHOW(close(77) + close(77));
  SHOW(events(77));
}

void try_pairs() {
  for (const int type : {SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET}) {
    SHOW(socketpair(AF_UNIX, type | SOCK_NONBLOCK, 0, ends));
    SHOW(write(ends[0], "one", 3) + write(ends[0], "two", 3));
    SHOW(events(ends[1]));
    SHOW(read(ends[1], buffer, 2));
    SHOW(read(ends[1], buffer, 100));
    SHOW(read(ends[1], buffer, 100));
    SHOW(close(ends[0]));
    SHOW(events(ends[1]));
    SHOW(read(ends[1], buffer, 100));
    SHOW(send(ends[1], "x", 1, MSG_NOSIGNAL));
  }
}

void try_counters() {
  eventfd_t count = 0;
  for (const int flags : {0, int{EFD_SEMAPHORE}}) {
    const int counter = eventfd(2, EFD_NONBLOCK | flags);
    SHOW(eventfd_write(counter, 1));
    SHOW(read(counter, &count, 4));
    while (SHOW(eventfd_read(counter, &count)) == 0) SHOW(count);
    SHOW(eventfd_write(counter, UINT64_MAX - 1));
    SHOW(eventfd_write(counter, 1));
    SHOW(events(counter));
  }
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  itimerspec setting{{}, {1000, 0}};
  SHOW(timerfd_settime(timer, 0, &setting, nullptr));
  SHOW(events(timer));
  setting = {{0, 10'000'000}, {0, 10'000'000}};
  SHOW(timerfd_settime(timer, 0, &setting, &setting));
  SHOW(setting.it_value.tv_sec > 900);
  usleep(55'000);
  SHOW(read(timer, &count, sizeof count) == sizeof count && count >= 5);
  SHOW(read(timer, &count, sizeof count));
  SHOW(events(timer, POLLIN));
}

void try_select() {
  SHOW(pipe(ends));
  fd_set in, out;
  const auto fill = [&] {
    FD_ZERO(&in);
    FD_SET(ends[0], &in);
    FD_ZERO(&out);
    FD_SET(ends[1], &out);
  };
  timeval patience{0, 50'000};
  fill();
  SHOW(select(20, &in, nullptr, nullptr, &patience));
  SHOW(FD_ISSET(ends[0], &in) + patience.tv_usec);
  std::jthread writer([] { usleep(50'000), write(ends[1], "x", 1); });
  fill();
  SHOW(pselect(20, &in, nullptr, nullptr, nullptr, nullptr));
  SHOW(select(20, &in, &out, nullptr, &patience));
  SHOW(select(ends[1], &in, &out, nullptr, &patience));
  FD_SET(19, &in);
  SHOW(select(20, &in, nullptr, nullptr, &patience));
}

void try_epoll() {
  const int epoll = epoll_create1(0), outer = epoll_create(1);
  const auto control = [](int on, int operation, int descriptor, uint32_t wanted) {
    epoll_event event{wanted, {.fd = descriptor}};
    return epoll_ctl(on, operation, descriptor, &event);
  };
  const auto ready = [](int on, int patience_ms = 0) {
    epoll_event event{};
    return epoll_wait(on, &event, 1, patience_ms) == 1 ? event.data.fd * 100 + event.events : 0;
  };
  for (const uint32_t mode : {0U, uint32_t{EPOLLET}, uint32_t{EPOLLONESHOT}}) {
    SHOW(pipe(ends));
    SHOW(control(epoll, EPOLL_CTL_MOD, ends[0], EPOLLIN));
    SHOW(control(epoll, EPOLL_CTL_ADD, ends[0], EPOLLIN | mode));
    SHOW(control(epoll, EPOLL_CTL_ADD, ends[0], EPOLLIN));
    SHOW(ready(epoll));
    for (int round = 0; round < 2; ++round) {
      SHOW(write(ends[1], "x", 1));
      SHOW(ready(epoll));
      SHOW(ready(epoll));
    }
    SHOW(control(epoll, EPOLL_CTL_MOD, ends[0], EPOLLIN | mode));
    SHOW(close(ends[1]));
    SHOW(ready(epoll));
    SHOW(close(ends[0]));
    SHOW(ready(epoll));
  }
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  const itimerspec soon{{}, {0, 70'000'000}};
  SHOW(timerfd_settime(timer, 0, &soon, nullptr));
  SHOW(control(epoll, EPOLL_CTL_ADD, timer, EPOLLIN));
  SHOW(control(outer, EPOLL_CTL_ADD, epoll, EPOLLIN));
  SHOW(control(epoll, EPOLL_CTL_ADD, outer, EPOLLIN));
  SHOW(ready(outer, -1));
  // Those that stay ready take turns.
  SHOW(control(epoll, EPOLL_CTL_ADD, eventfd(1, 0), EPOLLIN));
  for (int round = 0; round < 4; ++round) SHOW(ready(epoll));
}

void try_console() {
  while (const ssize_t count = read(STDIN_FILENO, buffer, 3)) std::fwrite(buffer, 1, count, stdout);
  SHOW(events(STDIN_FILENO));
}

void try_streams() {
  char* line = nullptr;
  size_t room = 0;
  SHOW(std::ungetc(std::getchar(), stdin));
  std::puts(std::fgets(buffer, 3, stdin));
  SHOW(getline(&line, &room, stdin));
  std::thread([] {
    for (std::string word; std::cin >> word; usleep(600'000)) std::puts(word.c_str());
  }).join();
  SHOW(std::feof(stdin));
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string, void (*)()> parts{
      {"pipes", try_pipes},    {"pairs", try_pairs}, {"counters", try_counters},
      {"select", try_select},  {"epoll", try_epoll}, {"console", try_console},
      {"streams", try_streams}};
  parts.at(arguments[1])();
}
