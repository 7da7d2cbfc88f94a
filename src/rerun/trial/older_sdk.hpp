#pragma once

#include "rerun/trial/trial.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::rerun {

// A patch that an older tickrec has built cannot use all that the original's world and log hold,
// such as where std::cout leads or what rdtsc gave. It then differs through no change of its own.
class OlderSdk {
 public:
  // `original` is about to be taken over.
  OlderSdk(const types::WorldView& original, const elf::File& patched);

  std::optional<Doubt> doubt(Recording& recording, const Trial& trial, const Report& report) const;

 private:
  bool lacks_state_ = false;
  bool lacks_results_ = false;
};

}  // namespace tickrec::rerun
