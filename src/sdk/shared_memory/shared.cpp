#include "sdk/shared_memory/shared.hpp"

#include <poll.h>
#include <sys/socket.h>

namespace tickrec::shared_memory {

// If the socket is full, the other side has been rung already.
void ring_doorbell(int socket) { send(socket, "!", 1, MSG_DONTWAIT | MSG_NOSIGNAL); }

bool clear_doorbell(int socket) {
  for (std::array<char, 256> rings;;) {
    const ssize_t count = recv(socket, rings.data(), rings.size(), MSG_DONTWAIT);
    if (count == 0 || (count < 0 && errno == ECONNRESET)) return false;
    if (count < 0) return true;
  }
}

bool has_hung_up(int socket) {
  pollfd wanted{.fd = socket};
  return poll(&wanted, 1, 0) == 1 && (wanted.revents & POLLHUP) != 0;
}

}  // namespace tickrec::shared_memory
