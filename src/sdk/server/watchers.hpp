#pragma once

#include <vector>

#include "sdk/server/network.hpp"

namespace tickrec::server {

// For `tickrec rerun --serve`: whoever reaches one of the recorded server's ports is sent what one
// recorded client was. What watchers send is dropped.
class Watchers {
 public:
  // With a `client` of 0, it is the first that is sent anything.
  Watchers(const wire::Ports& ports, uint32_t client);

  // Takes in those who have come, and gives whether there are any.
  bool admit();
  void send(uint32_t client, BytesView packet);
  // Closes the ports. admit() then goes on sending, for as long as any watcher is behind.
  void close() { network_.close_all(); }
  bool is_any_behind() const { return network_.has_sockets(); }

 private:
  Network network_;
  std::vector<uint32_t> watchers_;
  uint32_t watched_;
};

}  // namespace tickrec::server
