#pragma once

#include <functional>
#include <string>
#include <vector>

#include "ledger/options.hpp"
#include "os/host.hpp"
#include "protocol/recent_tombstones.hpp"
#include "recorder/store/paging_options.hpp"

namespace tickrec::cold {
class Bucket;
}

namespace tickrec::recorder {

struct ColdStoreOptions {
  std::string name;  // For people.
  unsigned copies = 1;
  std::function<std::shared_ptr<cold::Bucket>(os::Host&)> open;
};

struct ColdOptions {
  std::vector<ColdStoreOptions> stores;
  os::Duration after{};  // Marks move at this age. 0: none do.
  // A round of the scrub takes at least this long. It asks for every pack, and reads one in so
  // many.
  os::Duration scrub_period = std::chrono::hours(1);
  unsigned rounds_to_read_all = 168;
  os::Duration time_per_pack = std::chrono::milliseconds(200);
};

struct RecorderOptions {
  os::Address listen;
  // The address to give to others, from the one that was bound. The default is the same.
  std::function<os::Address(const os::Address&)> advertise;
  std::string machine;
  std::string kernel;  // As in RecorderInfo.
  std::string zone;
  std::vector<os::Address> gateways;  // Any one will do: each names the others.
  std::vector<os::Address> seeds;     // Other recorders, to be met even if no gateway answers.
  os::Path data;
  os::Path uplinks_cache;          // As this machine's uplinks have it. May be empty.
  os::Path notes;                  // Apart from `data`: see KeepersNote. May be empty.
  std::function<void()> on_press;  // Optional. For each request that a tester waits for.
  uint64_t budget_bytes = 0;
  double mark_share = 0.5;
  double start_share = 1;  // Of what marks leave of their share, for marked sessions' starts.
  // A room's token that the cluster has, even if no room has used it here. May be empty.
  std::string first_team;
  PagingOptions paging;
  unsigned cores = 1;  // With more, large requests are hashed on other threads.
  unsigned copies = 3;
  os::Duration tombstone_recency = protocol::kTombstoneRecency;  // As the gateways'. For tests.
  // Up to this many recorders, a look-up asks them all, and no registrars are needed.
  size_t small_fleet = 16;
  // Up to this many, each reports to the gateways and the keepers by itself.
  size_t largest_without_delegates = 64;
  // Once its marks take this much, the rooms that it places are spread over the whole fleet.
  uint64_t large_bytes = 5'000'000'000;
  ledger::Options ledger;
  ColdOptions cold;
};

}  // namespace tickrec::recorder
