#include "rerun/trial/reload_control.hpp"

#include "rerun/trial/departure.hpp"

namespace tickrec::rerun {
namespace {

struct Attempt {
  bool has_hook = true;
  std::optional<Departure> departure;
};

// `library` takes the world over with the original's assets, and reloads `assets`.
Attempt try_reload(const format::SessionInfo& session, const Snapshot& start, Step last,
                   const Bytes& library, const std::vector<std::string>& assets,
                   const Trial& trial) {
  Replay original(session, start, last,
                  {.player = trial.player.silent(),
                   .watch = true,
                   .wait_at_first_step = true,
                   .verify = false,
                   .also_reloaded = assets,
                   .keeps_old_assets = library != start.library},
                  &library);
  Replay reloaded(original, library);
  reloaded.go_on();
  try {
    if (!reloaded.take_over(original).doubts.empty()) return {.has_hook = false};
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    return {};
  }
  SideBySide both(original, reloaded, trial.ignored_paths);
  const types::Differences found = both.compare();
  if (!found.values.empty() || found.unsettled || !both.redefinitions().empty()) return {};
  return {.departure = next_departure(original, reloaded, both)};
}

}  // namespace

std::optional<Doubt> try_reload_alone(const format::SessionInfo& session, const Snapshot& start,
                                      Step last, const std::vector<std::string>& assets,
                                      const Trial& trial) {
  const Attempt own = try_reload(session, start, last, start.library, assets, trial);
  const std::optional<Departure> departure =
      own.has_hook ? own.departure
                   : try_reload(session, start, last, *trial.patched, assets, trial).departure;
  if (!departure || departure->may_be_timing) return std::nullopt;
  if (!own.has_hook) {
    // The rest of the patch's code has come with its hook, and may be what plays otherwise.
    const Attempt code_alone = try_reload(session, start, last, *trial.patched, {}, trial);
    if (code_alone.departure && code_alone.departure->what == departure->what &&
        std::ranges::equal(code_alone.departure->fields, departure->fields, {},
                           &types::Difference::patched, &types::Difference::patched)) {
      if (departure->fields.size() < types::Differences::kMostListed) return std::nullopt;
      return Doubt{fmt::format(
          "the patch brings its own reload hook, and its code {}, among too many other values to "
          "tell whether reloading the script changes play by itself.",
          departure->what)};
    }
  }
  return Doubt{
      fmt::format("reloading the script changes play by itself. With no patch, but reloaded, the "
                  "original {}.",
                  departure->what),
      "Let play depend neither on the order of pairs() nor on which table or function is which, "
      "where the script makes those again."};
}

}  // namespace tickrec::rerun
