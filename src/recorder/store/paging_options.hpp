#pragma once

#include <cstdint>

#include "os/host.hpp"

namespace tickrec::recorder {

struct PagingOptions {
  // About what the sessions that are not live may take in memory. A restart reads all of that.
  uint64_t idle_bytes = 50'000'000;
  // However short memory is, a session stays for this long after a call has used it.
  os::Duration least_stay = std::chrono::seconds(5);
};

}  // namespace tickrec::recorder
