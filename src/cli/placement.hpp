#pragma once

#include "cli/target.hpp"
#include "rerun/remote/workers.hpp"

namespace tickrec::cli {

// The arguments that say where a trial is played.
struct Placement {
  bool on_workers = false;
  bool is_cold = false;
  std::optional<uint64_t> jobs;

  void declare(Arguments& arguments);
  // Throws kInvalid if workers are asked for and cannot play it.
  void check(const Target& target) const;
  // For a command that runs many patches' trials itself. `recording` must outlive them.
  void spread(Context& context, rerun::Recording& recording, rerun::Trial& trial) const;
  // Null without --workers. Call it before opening the target, which hides its round trips.
  std::unique_ptr<rerun::Workers> find_workers(Context& context, const Target& target) const;
};

// Nothing if the trial must be run here. It then says why, unless `workers` is null.
std::optional<rerun::Summary> run_on(rerun::Workers* workers, rerun::Recording& recording,
                                     const rerun::Trial& trial,
                                     const rerun::Workers::Coordinate& coordinate = nullptr);

// As text or as JSON.
void print(const Context& context, rerun::Summary summary);
Exit exit_for(rerun::Conclusion conclusion);

}  // namespace tickrec::cli
