#pragma once

#include <mutex>

#include "rerun/trial/trial.hpp"

namespace tickrec::worker {

// Tells whoever waits for a trial what a command would print meanwhile, as JSON: docs/api.md.
class Newsletter {
 public:
  // Follows `trial` and its copies, which must not outlive it.
  Newsletter(rerun::Trial& trial, std::function<void(Bytes)> tell);

 private:
  void note_progress(Step reached, StepRange steps);
  void add(const std::string& note);
  void send();

  const std::function<void(Bytes)> tell_;
  std::mutex mutex_;  // For the rest, since a proof plays on several threads.
  std::vector<std::string> notes_;
  Step reached_;
  StepRange steps_;
  os::Time next_;
};

}  // namespace tickrec::worker
