// A function's static that was built before a hand-over keeps the value that the original gave it.
#pragma once

#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// With those guards cleared, so that their statics are built again when they are next reached.
// Nothing if none of them is set.
std::optional<Snapshot> with_statics_unbuilt(Snapshot start, const std::vector<uint64_t>& guards);

// A static that wants a reading when it is built again, or whose state is needed, ends the play
// that tests the others. So `guards`, with which it has, are halved until each part gets through or
// is one static. Those that got through are then tested together, since one may be built from
// another. `test` gives what it finds with some guards, and sets its flag if its play ends early.
template <typename Test>
auto test_apart(const std::vector<uint64_t>& guards, const Test& test) {
  using Guards = std::vector<uint64_t>;
  bool ends_early = false;
  decltype(test(guards, ends_early)) found;
  Guards sound;
  for (std::vector<Guards> failed{guards}; !failed.empty();) {
    const Guards whole = std::move(failed.back());
    failed.pop_back();
    if (whole.size() <= 1) continue;
    const auto middle = whole.begin() + std::ssize(whole) / 2;
    for (const Guards& half : {Guards(whole.begin(), middle), Guards(middle, whole.end())}) {
      found = test(half, ends_early = false);
      if (found) return found;
      if (ends_early) failed.push_back(half);
      if (!ends_early) sound.insert(sound.end(), half.begin(), half.end());
    }
  }
  if (sound.size() > 1 && sound.size() < guards.size()) found = test(sound, ends_early);
  return found;
}

// For builds that have parted, and so cannot be compared. The path of a static that the patch, by
// `last`, builds otherwise than it was handed over, though the original does not.
std::optional<std::string> static_that_the_patch_builds_otherwise(
    const format::SessionInfo& session, const Snapshot& handed_over,
    const std::vector<uint64_t>& guards, Step last, const Trial& trial);

}  // namespace tickrec::rerun
