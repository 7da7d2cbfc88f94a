#pragma once

#include <chrono>
#include <future>
#include <map>

#include "game/io/machine_files.hpp"

namespace tickrec::game {

// A live server's slow calls, each on a thread of its own, so that no step waits for one (rule 5).
class OutsideCalls {
 public:
  using Work = std::function<MachineFiles::Result()>;

  bool has_begun(uint64_t call) const { return running_.contains(call); }
  // The work may outlive this object.
  void begin(uint64_t call, Work work);
  // Nothing if it has not ended in that time. Otherwise the call is forgotten.
  std::optional<MachineFiles::Result> finish(uint64_t call, std::chrono::microseconds patience);

 private:
  std::map<uint64_t, std::future<MachineFiles::Result>> running_;
};

}  // namespace tickrec::game
