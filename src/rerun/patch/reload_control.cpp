#include "rerun/patch/reload_control.hpp"

#include "rerun/patch/departure.hpp"

namespace tickrec::rerun {

std::optional<Doubt> try_reload_alone(const format::SessionInfo& session, const Snapshot& start,
                                      Step last, const std::vector<std::string>& assets,
                                      const Trial& trial) {
  Replay original(session, start, last,
                  {.player = trial.player.silent(),
                   .watch = true,
                   .wait_at_first_step = true,
                   .verify = false,
                   .also_reloaded = assets},
                  &start.library);
  Replay reloaded(original, start.library);
  reloaded.go_on();
  try {
    reloaded.take_over(original);
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    return std::nullopt;
  }
  SideBySide both(original, reloaded, trial.ignored_paths);
  const types::Differences found = both.compare();
  if (!found.values.empty() || found.unsettled || !both.redefinitions().empty())
    return std::nullopt;
  const std::optional<Departure> departure = next_departure(original, reloaded, both);
  if (!departure || departure->may_be_timing) return std::nullopt;
  return Doubt{
      fmt::format("reloading the script changes play by itself. With no patch, but reloaded, the "
                  "original {}.",
                  departure->what),
      "Let play depend neither on the order of pairs() nor on which table or function is which, "
      "where the script makes those again."};
}

}  // namespace tickrec::rerun
