// A function's static that was built before a hand-over keeps the value that the original gave it.
#pragma once

#include "rerun/trial.hpp"

namespace tickrec::rerun {

// With those guards cleared, so that their statics are built again when they are next reached.
// Nothing if none of them is set.
std::optional<Snapshot> with_statics_unbuilt(Snapshot start, const std::vector<uint64_t>& guards);

// A static that wants a reading when it is built again, or whose state is needed, ends the play
// that tests the others. So the two halves of `guards` get `test` apart, until one gives something.
template <typename Test>
auto test_halves(const std::vector<uint64_t>& guards, const Test& test) -> decltype(test(guards)) {
  if (guards.size() <= 1) return std::nullopt;
  const auto middle = guards.begin() + std::ssize(guards) / 2;
  if (auto found = test(std::vector(guards.begin(), middle))) return found;
  return test(std::vector(middle, guards.end()));
}

// For builds that have parted, and so cannot be compared. The path of a static that the patch, by
// `last`, builds otherwise than it was handed over, though the original does not.
std::optional<std::string> static_that_the_patch_builds_otherwise(
    const format::SessionInfo& session, const Snapshot& handed_over,
    const std::vector<uint64_t>& guards, Step last, const Trial& trial);

}  // namespace tickrec::rerun
