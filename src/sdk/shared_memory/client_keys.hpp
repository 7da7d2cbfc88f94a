#pragma once

#include <atomic>

#include "sdk/shared_memory/messages.hpp"

namespace tickrec::shared_memory {

// The keys in the tickets that a room has given out, in shared memory. Only the room writes. Past
// kClients, a new client takes the place of the one that asked longest ago. All zeroes is empty.
class ClientKeys {
 public:
  static constexpr size_t kClients = 4096;

  // A client that asks again gets the key it had.
  ClientKey issue(uint32_t client);
  std::optional<ClientKey> find(uint32_t client) const;
  bool empty() const { return clients_ == 0; }

 private:
  struct Entry {
    std::atomic<uint64_t> client_plus_one;  // 0 while the key is being written.
    ClientKey key;
    uint64_t issued_at;  // By `issued_`.
  };

  uint64_t issued_;
  std::atomic<uint64_t> clients_;
  std::array<Entry, kClients> entries_;
};

// From the kernel's generator.
Bytes random_bytes(size_t size);

}  // namespace tickrec::shared_memory
