#include "sdk/shared_memory/client_keys.hpp"

#include <unistd.h>

#include <span>

namespace tickrec::shared_memory {

ClientKey ClientKeys::issue(uint32_t client) {
  if (const std::optional<ClientKey> key = find(client)) return *key;
  Entry& entry = entries_[issued_++ % kClients];
  entry.client_plus_one = 0;
  random_bytes(entry.key.size()).copy(entry.key.data(), entry.key.size());
  entry.client_plus_one = uint64_t{client} + 1;
  return entry.key;
}

std::optional<ClientKey> ClientKeys::find(uint32_t client) const {
  const uint64_t wanted = uint64_t{client} + 1;
  for (const Entry& entry : std::span(entries_).first(std::min<size_t>(issued_, kClients))) {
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
