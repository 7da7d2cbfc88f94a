#pragma once

#include "os/scope.hpp"
#include "rerun/remote/patch_workers.hpp"
#include "rerun/remote/summary.hpp"

namespace tickrec::rerun {

// Has the cluster's workers run one trial for a person who waits. Calls block.
class Workers {
 public:
  struct Options {
    size_t most_pieces = SIZE_MAX;
    bool is_cold = false;  // They use nothing that they have fetched or are playing for others.
    std::vector<os::Address> contacting;  // Recorders that the look-up calls anyway.
  };

  // Runs a trial here, and gives its summary.
  using Coordinate = std::function<Summary(const Trial&)>;

  // It finds and probes workers whenever `real` runs, so make it before looking the mark up. Both
  // arguments must outlive it.
  Workers(os::RealHost& real, const protocol::Settings& settings, Options options);

  // As run_trial(), with "pieces" added to the JSON. A trial with no patch and no check is
  // dealt out in segments. A proof, or a patch with many steps to play, has its window played here
  // and the rest spread, unless the workers have only one slot. Nothing if no worker could run it:
  // trouble() then says why. `coordinate` is for a spread trial, and may be null.
  std::optional<Summary> run(ClusterRecording& recording, const Trial& trial,
                             const Coordinate& coordinate = nullptr);
  const std::string& trouble() const { return trouble_; }

 private:
  os::Task<> find_and_probe();
  void leave_out_busy_machines(const ClusterRecording& recording);
  std::optional<Summary> run_in_segments(ClusterRecording& recording, const Trial& trial);
  std::optional<Summary> run_spread(ClusterRecording& recording, Trial trial,
                                    const Coordinate& coordinate);
  Summary run_whole(ClusterRecording& recording, const Trial& trial);
  // The result of a whole answer.
  TrialResult note_whole(const schedule::Dealt& dealt, StepRange steps);

  os::RealHost& real_;
  const protocol::Settings& settings_;
  const Options options_;
  schedule::Scheduler scheduler_;
  std::vector<protocol::WorkerLoad> listed_;
  schedule::WorkerChoice choice_;
  std::optional<PlayAccount> account_;
  std::string trouble_ = "no worker is up";
  os::Group<bool> finding_;
};

}  // namespace tickrec::rerun
