#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "load/layout.hpp"
#include "load/observe.hpp"

namespace tickrec::load {

// While it exists, the kernel drops or slows all traffic between one process and the recording
// system, both ways. Its other traffic, such as that with bots, goes on. Needs root and nft.
class NetworkFault {
 public:
  // The process is known by its `group`, and by the connections that it has `open` already.
  NetworkFault(const Layout& layout, Kind kind, gid_t group, const std::vector<Connection>& open);
  NetworkFault(const NetworkFault&) = delete;
  ~NetworkFault();

  // Call it once before any fault. Throws, with what is missing, if they cannot be made here.
  static void prepare(const Layout& layout);

 private:
  std::string table_;
};

}  // namespace tickrec::load
