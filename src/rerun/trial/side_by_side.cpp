#include "rerun/trial/side_by_side.hpp"

#include "rerun/replay/traffic.hpp"

namespace tickrec::rerun {
namespace {

void add_changes(const Replay& replay, types::Changes& changes) {
  const WatchedWorld& world = replay.player().world();
  for (const std::span<char> edit : world.edits()) {
    const auto begin = static_cast<uint64_t>(edit.data() - world.view().data());
    changes.push_back({begin, begin + edit.size()});
  }
}

}  // namespace

types::Differences SideBySide::compare_worlds() {
  if (original_.at_end()) worlds_.expect_end();
  if (original_.step() == Step(0)) return worlds_.compare();
  add_changes(original_, changes_);
  add_changes(patched_, changes_);
  if (patched_.answer().withholds_world()) return {.are_alike = true};
  types::Changes changes = std::exchange(changes_, {});
  if (patched_.answer().starts_from_live_world()) return worlds_.compare();
  const bool was_handed_over = original_.step() == original_.steps().first;
  return was_handed_over ? worlds_.compare_copies(std::move(changes))
                         : worlds_.compare(std::move(changes));
}

// A world that is withheld is the live room's.
std::optional<std::string> SideBySide::unlike_setting() {
  return patched_.answer().withholds_world() ? std::nullopt : worlds_.unlike_setting();
}

types::Differences SideBySide::compare() {
  types::Differences found = compare_worlds();
  const Answer& theirs = patched_.answer();
  if (original_.was_played()) {
    const auto message = compare_messages(original_.answer().messages(), theirs.messages());
    const auto doubt = found.values.empty() ? doubt_about_departures() : std::nullopt;
    if (message && !doubt) found.values.push_back(*message);
    if (message && doubt && !found.unsettled)
      found.unsettled = message->path + " is another, but " + *doubt;
  } else if (original_.step() == Step(0) && original_.session().parent_session().empty() &&
             original_.record().messages != MessageDigest{theirs.digest()}) {
    // A room that took its world over sent nothing at that step.
    found.values.push_back({"outgoing messages", "as logged", "others"});
  }
  return found;
}

}  // namespace tickrec::rerun
