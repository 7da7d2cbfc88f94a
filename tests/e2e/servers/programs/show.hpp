// For programs that print what their calls give, on the real kernel and in a recorded server.
#pragma once

#include <poll.h>

#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstring>

inline int64_t show(const char* call, int64_t result) {
  std::printf("%s = %ld %s\n", call, result, result == -1 ? std::strerror(errno) : "");
  return result;
}
#define SHOW(...) show(#__VA_ARGS__, __VA_ARGS__)

// Waits for one of `wanted`, unless that is 0, and then gives all that the descriptor is ready for.
inline int events(int descriptor, int16_t wanted = 0) {
  pollfd entry{descriptor, wanted, 0};
  if (wanted != 0) poll(&entry, 1, 60'000);
  entry.events = POLLIN | POLLOUT | POLLRDHUP;
  poll(&entry, 1, 0);
  return entry.revents;
}
