#pragma once

#include <list>

#include "base/process.hpp"
#include "cli/local_cluster/layout.hpp"

namespace tickrec::local_cluster {

// The processes of a local cluster. Destroying it kills them, unless they were detached.
class Cluster {
 public:
  // Starts every member, passing each `flags`. Throws kRefused if the folder's cluster is
  // already running.
  Cluster(os::Host& host, Layout layout, const Flags& flags);

  // Ends once every gateway hears every recorder, and the ledger has its keepers. Throws, with its
  // log, if a member stops first.
  os::Task<> ready(os::Host& caller);
  void detach();

  struct Running {
    Member member;
    Process process;
  };
  const std::list<Running>& running() const { return running_; }

 private:
  void check_alive();
  os::Task<> confirm_addresses(os::Host& caller, os::Time deadline);

  const Layout layout_;
  std::list<Running> running_;
};

bool is_running(const std::filesystem::path& folder);
// Stops the members of the cluster in `folder`, whoever started it, and says how many there were.
// Throws if they cannot be signalled from here.
size_t stop_cluster(const std::filesystem::path& folder);

}  // namespace tickrec::local_cluster
