#pragma once

#include "gateway/index/index.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"
#include "protocol/delegates.pb.h"
#include "protocol/retry.hpp"

namespace tickrec::gateway {

// Calls the recorders that do not report, at a pace, and asks them to report directly.
//
// One that is no longer heard through its delegate may be sound, and the delegate not. So it is
// asked before anything of it is repaired. One that has never been heard may know this gateway by
// no address that leads here, and is given one.
class RollCall {
 public:
  struct Self {
    uint64_t boot;
    os::Address address;
    os::Address by_number;  // For a recorder that cannot resolve the other. May be empty.
  };

  // `seeds` are called while no recorder is known.
  RollCall(os::Host& host, Index& index, Self self, std::vector<os::Address> seeds);

 private:
  // A recorder that has never reported.
  struct Stranger {
    os::Time due;
    protocol::Backoff backoff{std::chrono::seconds(4), std::chrono::minutes(2)};
    bool was_told = false;
  };

  os::Task<> run();
  void find_strangers();
  os::Task<> ask(RecorderId id, os::Address address);
  os::Task<> introduce(os::Address address);

  os::Host& host_;
  Index& index_;
  const Self self_;
  const std::vector<os::Address> seeds_;
  std::set<RecorderId> being_asked_;
  std::map<os::Address, Stranger> strangers_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
