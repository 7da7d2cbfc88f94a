#pragma once

#include <memory>
#include <string>
#include <vector>

#include "ledger/options.hpp"
#include "os/host.hpp"
#include "protocol/access.hpp"
#include "protocol/inventory.pb.h"
#include "protocol/recent_tombstones.hpp"

namespace tickrec::recorder {

struct RecorderOptions {
  os::Address listen;
  // The address to give to others, from the one that was bound. The default is the same.
  std::function<os::Address(const os::Address&)> advertise;
  std::string machine;
  std::string zone;
  std::vector<os::Address> gateways;  // Any one will do: each names the others.
  std::vector<os::Address> seeds;     // Other recorders, to be met even if no gateway answers.
  os::Path data;
  os::Path uplinks_cache;  // As this machine's uplinks have it. May be empty.
  uint64_t budget_bytes = 0;
  double mark_share = 0.5;
  double start_share = 1;  // Of what marks leave of their share, for marked sessions' starts.
  unsigned copies = 3;
  os::Duration tombstone_recency = protocol::kTombstoneRecency;  // As the gateways'. For tests.
  // Up to this many recorders, a look-up asks them all, and no registrars are needed.
  size_t small_fleet = 16;
  ledger::Options ledger;
};

// The service that keeps all durable state. It starts in its constructor and stops when destroyed,
// which is as safe at any moment as a crash is. docs/internals/recorder.md describes it.
class Recorder {
 public:
  // Throws if the options are wrong, or the folder or the address cannot be had.
  Recorder(os::Host& host, RecorderOptions options, protocol::Gatekeeper& gatekeeper);
  ~Recorder();

  const protocol::RecorderInfo& info() const;
  // It has read its folder. Until then, calls wait briefly and then fail with kUnavailable.
  bool ready() const;
  protocol::Usage usage() const;
  // Syncs all that was stored, so that a clean stop loses nothing even if the power follows. Throws
  // if the disk fails or hangs.
  os::Task<> sync();

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace tickrec::recorder
