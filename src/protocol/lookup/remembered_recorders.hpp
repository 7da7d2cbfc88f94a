#pragma once

#include <vector>

#include "os/host.hpp"

namespace tickrec::protocol {

// A few recorders of a large fleet, which a machine's commands and workers note in their cache so
// that seeds serve only a first contact (rule 37). All works without them, so nothing here throws.
class RememberedRecorders {
 public:
  // With no `cache`, nothing is kept. A note counts only for the same `seeds`.
  RememberedRecorders(os::Host& host, const os::Path& cache, std::vector<os::Address> seeds);

  // Any one of them. Empty if there is none.
  os::Address draw() const;
  // Whether others should take their place. That also spreads callers over the whole fleet.
  bool is_stale() const;
  void replace(std::vector<os::Address> addresses);

 private:
  os::Host& host_;
  os::Path path_;
  std::vector<os::Address> addresses_;
  int64_t noted_unix_ms_ = 0;
};

}  // namespace tickrec::protocol
