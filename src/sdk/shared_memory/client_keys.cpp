#include "sdk/shared_memory/client_keys.hpp"

#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <span>

namespace tickrec::shared_memory {

ClientKey ClientKeys::issue(uint32_t client) {
  static std::mutex issuing;  // Any of the room's threads may ask.
  const std::lock_guard lock(issuing);
  const auto used = std::span(entries_).first(clients_);
  const auto is_its = [&](const Entry& of) { return of.client_plus_one == uint64_t{client} + 1; };
  if (const auto known = std::ranges::find_if(used, is_its); known != used.end()) {
    known->issued_at = ++issued_;
    return known->key;
  }
  Entry& entry = used.size() < kClients ? entries_[clients_++]
                                        : *std::ranges::min_element(used, {}, &Entry::issued_at);
  entry.issued_at = ++issued_;
  entry.client_plus_one = 0;
  random_bytes(entry.key.size()).copy(entry.key.data(), entry.key.size());
  entry.client_plus_one = uint64_t{client} + 1;
  return entry.key;
}

std::optional<ClientKey> ClientKeys::find(uint32_t client) const {
  const uint64_t wanted = uint64_t{client} + 1;
  for (const Entry& entry : std::span(entries_).first(std::min<size_t>(clients_, kClients))) {
    if (entry.client_plus_one != wanted) continue;
    const ClientKey key = entry.key;
    if (entry.client_plus_one == wanted) return key;
  }
  return std::nullopt;
}

Bytes random_bytes(size_t size) {
  Bytes bytes(size, '\0');
  if (getentropy(bytes.data(), size) != 0) fail_errno("draw random bytes");
  return bytes;
}

}  // namespace tickrec::shared_memory
