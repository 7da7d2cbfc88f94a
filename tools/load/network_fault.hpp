#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "load/layout.hpp"

namespace tickrec::load {

// While it exists, the kernel drops or slows all traffic between one process and the recording
// system, both ways. Its other traffic, such as that with bots, goes on. Needs root and nft.
class NetworkFault {
 public:
  // Its packets are known by `group`, and by the connections that `pids` have open already.
  NetworkFault(const Layout& layout, Kind kind, gid_t group, const std::vector<pid_t>& pids);
  NetworkFault(const NetworkFault&) = delete;
  ~NetworkFault();

  // Call it once before any fault. Throws, with what is missing, if they cannot be made here.
  static void prepare(const Layout& layout);

 private:
  std::string table_;
};

}  // namespace tickrec::load
