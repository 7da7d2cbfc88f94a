#pragma once

#include <string>

#include "os/loop.hpp"

namespace tickrec::ledger {

// The same on every recorder. Only tests change them.
struct Options {
  os::Duration bin_time = std::chrono::days(7);
  // An idle ledger makes an entry this often, which is the most time that a restart can cost it.
  os::Duration tick = std::chrono::seconds(5);
  // A keeper that is silent for this long loses its seat, if another machine can take it.
  os::Duration keeper_patience = std::chrono::seconds(10);
  // Of the newest entries, kept in memory. Whoever is further behind takes a snapshot.
  uint64_t recent_bytes = 8'000'000;
  uint64_t page_bytes = 500'000;  // Of rows in one reply.
  // Of purges and withdrawals, as rows. Keepers have the table in memory (rule 19).
  uint64_t ends_kept = 1'000'000;
  // Whether the recorder at this address is a seed, or shares a gateway's machine. The recorder
  // sets it.
  std::function<bool(const std::string&)> has_other_duties = [](const std::string&) {
    return false;
  };
  // The keepers hear about this many watches a second in all: see recorder::WatchRoute. With fewer,
  // a relay in a fleet of 10,000 would pass its budget of packets.
  uint64_t watch_arcs = 512;
};

}  // namespace tickrec::ledger
