#pragma once

#include <memory>

namespace tickrec::worker {

// Keeps a play's debug events until its world is restored, and logs them as one line if that took
// long. So a worker's usual log says which holder was slow. Make it before other threads start.
class OpeningStory {
 public:
  OpeningStory();

  // Only the first call counts.
  void end();

 private:
  struct Events;
  std::shared_ptr<Events> events_;  // Null if the log has them anyway, or is not wanted.
};

}  // namespace tickrec::worker
