#include "rerun/side_by_side.hpp"

#include "rerun/traffic.hpp"

namespace tickrec::rerun {

schema::Differences SideBySide::compare_worlds() {
  if (original_.step() == Step(0)) return worlds_.compare();
  const auto& ours = original_.answer().pages();
  const auto& theirs = patched_.answer().pages();
  std::vector<uint32_t> pages(ours.begin(), ours.end());
  pages.insert(pages.end(), theirs.begin(), theirs.end());
  const bool was_handed_over = original_.step() == original_.steps().first;
  return was_handed_over ? worlds_.compare_copies(pages) : worlds_.compare(pages);
}

schema::Differences SideBySide::compare() {
  schema::Differences found = compare_worlds();
  const Answer& theirs = patched_.answer();
  if (original_.was_played()) {
    const auto message = compare_messages(original_.answer().messages(), theirs.messages());
    if (message) found.values.push_back(*message);
  } else if (original_.step() == Step(0) &&
             original_.record().messages != MessageDigest{theirs.digest()}) {
    found.values.push_back({"outgoing messages", "as logged", "others"});
  }
  return found;
}

}  // namespace tickrec::rerun
