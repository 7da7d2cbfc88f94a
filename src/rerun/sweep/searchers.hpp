#pragma once

#include <mutex>

#include "rerun/remote/trial_request.hpp"
#include "rerun/sweep/sweep.hpp"
#include "schedule/crew.hpp"

namespace tickrec::rerun {

// Has a sweep's pieces searched by the cluster's workers, behind people's plays (rule 34). What
// they cannot search is searched here. Calls block.
class Searchers {
 public:
  struct Work {
    uint64_t pieces = 0;  // Asked for so far.
    uint64_t on_workers = 0;
    uint64_t here = 0;
    uint64_t retries = 0;
    uint64_t incidents = 0;  // Of single pieces, so only a guide to the sweep's.
    uint64_t worker_cpu_us = 0;
  };
  struct Options {
    Trial trial;                 // With the check and the player.
    size_t most_on_workers = 0;  // Pieces at once.
    size_t most_here = 1;        // With 0, what no worker can search is left unsearched.
    std::function<void(const Work&)> progress;  // From one thread at a time.
    schedule::Urgency urgency = protocol::Query::BATCH;
  };

  // `real` and `settings` must outlive it.
  Searchers(os::RealHost& real, const protocol::Settings& settings, Options options);

  // How many pieces are searched at once.
  size_t slots() const;
  // As SearchPieces. Throws only kDenied.
  std::vector<SearchedPiece> search(const std::vector<SweepPiece>& pieces);
  const Work& work() const { return work_; }

 private:
  TrialRequest request_of(const SweepPiece& piece) const;
  SearchedPiece read_answer(const schedule::Dealt& dealt);
  SearchedPiece search_here(const SweepPiece& piece, const Cluster& cluster) const;
  void note_end(const SearchedPiece& answer, uint64_t& count);

  os::RealHost& real_;
  const protocol::Settings& settings_;
  const Options options_;
  schedule::Crew crew_;
  std::mutex finishing_;
  Work work_;
};

}  // namespace tickrec::rerun
