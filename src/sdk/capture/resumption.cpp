#include "sdk/capture/resumption.hpp"

#include <algorithm>

#include "sdk/capture/protector.hpp"

namespace tickrec::capture {
namespace {

// A game that rewrites pages with the bytes they had looks light to a scan, but is not.
constexpr uint32_t kHastyResumeSteps = 4;
constexpr uint32_t kMostStepsToWait = 256;

}  // namespace

// A scan that was short of idle time is taken as a sample. A light room then needs tracking most of
// all, since only under tracking can a scan go on where it stopped.
Writes last_writes(const PageHashes& hashes, size_t blocks) {
  size_t scanned = 0;
  size_t written = 0;
  size_t faults = 0;
  size_t faults_in_first_half = 0;
  for (size_t block = 0; block < blocks; ++block) {
    if (hashes.stale(block) != 0) continue;
    ++scanned;
    if (hashes.changed(block) == 0 || stays_open(~PageSet{0}, hashes.hot(block))) continue;
    ++written;
    faults += std::popcount(hashes.changed(block));
    if (block < blocks / 2) faults_in_first_half = faults;
  }
  if (scanned == 0) return {};
  return {.faults = faults * blocks / scanned,
          .are_scattered = 2 * written > scanned && 5 * faults_in_first_half < 3 * faults};
}

void Resumption::note_step(bool escaped) {
  ++steps_as_it_is_;
  if (!escaped) return;
  const bool was_hasty = steps_as_it_is_ <= kHastyResumeSteps;
  steps_to_wait_ = was_hasty ? std::min(2 * steps_to_wait_, kMostStepsToWait) : 1;
  steps_as_it_is_ = 0;
}

// Only an escape narrows what is tracked. A part widens only to the whole reach, or it would creep
// up to what the lightest steps can afford.
size_t Resumption::choose_pages(Writes writes, size_t tracked, size_t whole_pages) {
  const size_t pages = budget_.worth_tracking(writes);
  if (tracked > 0 && pages < budget_.reach()) return tracked;

  // While huge pages are in the way, tracking more would only bring the next escape.
  const bool must_split = budget_.worth_tracking(writes, whole_pages) < pages;
  if (must_split) wants_split_pages_ = true;
  if (pages == 0 || must_split || steps_as_it_is_ < steps_to_wait_) return tracked;
  steps_as_it_is_ = 0;
  return pages;
}

}  // namespace tickrec::capture
