#pragma once

#include "uplink/leaving.hpp"

namespace tickrec::uplink {

// Moves a stream from a recorder that says it is crowded to one with far fewer streams, as after
// recorders have been added. It makes no call until one says so (journal/growth.md).
class CrowdWatch {
 public:
  explicit CrowdWatch(const Leaving& leaving) : leaving_(leaving), task_(leaving.session.loop()) {
    task_.spawn(run());
  }

 private:
  os::Task<> run();
  // Null unless every stream keeps up, and one's recorder is crowded.
  const Stream* most_crowded() const;

  const Leaving leaving_;
  os::Scope task_;
};

}  // namespace tickrec::uplink
