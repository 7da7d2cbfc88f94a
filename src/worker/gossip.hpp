#pragma once

#include "os/scope.hpp"
#include "schedule/roster.hpp"

namespace tickrec::worker {

// Keeps a worker, and others that it has heard of, on the rosters of the recorders that its
// settings name. It starts in its constructor.
class Gossip {
 public:
  static constexpr std::chrono::seconds kInterval{2};

  struct Owner {
    std::function<protocol::WorkerLoad()> load;
    std::function<void(const protocol::Enlist::Reply&)> on_reply;
  };

  Gossip(os::Host& host, std::vector<os::Address> recorders, Owner owner);

 private:
  size_t recorders_to_tell() const;
  os::Task<> keep_telling();
  os::Task<> tell(size_t place);

  os::Host& host_;
  std::vector<os::Address> recorders_;  // It tells the first few.
  Owner owner_;
  schedule::Roster roster_;
  os::Scope tasks_;
};

}  // namespace tickrec::worker
