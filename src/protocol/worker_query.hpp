#pragma once

#include <functional>
#include <vector>

#include "os/host.hpp"
#include "protocol/worker.pb.h"

// The one way to have a query answered while workers stop, die, freeze and restart. A query changes
// nothing, so it can be asked twice.
namespace tickrec::protocol {

// How long a worker that has stopped is expected back. A restart or an upgrade takes a second or
// two.
constexpr os::Duration kWorkerReturn = std::chrono::seconds(10);

// How long a worker keeps a query whose caller says nothing. That speaks every second, unless it is
// waiting for other workers that are down.
constexpr int kCallerSilenceSeconds = 15;
// What it then answers. A caller that was only paused asks again.
constexpr std::string_view kQueryDropped = "nobody waits for this re-run any more";

struct WorkerChoice {
  std::function<std::vector<os::Address>()> workers;  // Best first. The list may change.
  os::Duration timeout;
  // If none responds, it waits for one to start, or for a silent one that has the query. A caller
  // that can do the work itself should not.
  bool waits = true;
};

// Throws what a worker refuses with, or kUnavailable. A worker that lacks the build which `query`
// names is passed over, so kNotFound means that none in reach has it.
os::Task<Query::Reply> ask_workers(os::Host& host, const Query& query, WorkerChoice choice);

}  // namespace tickrec::protocol
