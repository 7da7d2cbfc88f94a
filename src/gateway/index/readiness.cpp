#include "gateway/index/readiness.hpp"

#include <algorithm>
#include <ranges>

#include "base/log.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

constexpr auto kLongestCatchUp = 6s;  // For recorders that are known of, but say nothing at all.
constexpr auto kLongestFirstListing = 30min;  // Enough for millions of marks.

// Its marks seem to lack their copies there, and repair's grace is about to run out.
bool is_in_long_first_listing(const Recorder& recorder, os::Time now) {
  const os::Duration taken = now - recorder.last_up;
  return recorder.has_reported() && !recorder.listed &&
         recorder.listing == recorder.oldest_listing &&
         now - recorder.last_heard < kSilence + recorder.slowed_by && taken > kGrace / 2 &&
         taken < kLongestFirstListing;
}

}  // namespace

Readiness::Readiness(os::Loop& loop, Index& index, std::function<bool()> is_behind)
    : loop_(loop),
      index_(index),
      is_behind_(std::move(is_behind)),
      doubt_(loop),
      started_(loop.now()),
      became_caught_up_(loop),
      tasks_(loop) {
  tasks_.spawn(watch());
}

os::Task<> Readiness::watch() {
  for (;;) {
    co_await os::sleep(loop_, caught_up_ ? 500ms : 50ms);
    if (std::exchange(fresh_starts_, index_.fresh_starts()) != index_.fresh_starts()) {
      caught_up_ = false;
      started_ = loop_.now();
    }
    index_.check_presence(is_behind_());
    const auto hides_copies = [this](const Recorder& recorder) {
      return is_in_long_first_listing(recorder, loop_.now());
    };
    doubt_.review(index_.fleet(),
                  is_behind_() ||
                      std::ranges::any_of(index_.fleet().all() | std::views::values, hides_copies));
    check_contact();
    if (!index_.fleet().ring().empty()) first_heard_ = std::min(first_heard_, loop_.now());
    const bool was_caught_up = std::exchange(caught_up_, caught_up_ || enough_reported());
    if (caught_up_ == was_caught_up) continue;
    became_caught_up_.notify();
    log::info("caught up", "recorders", index_.fleet().all().size(), "silent",
              index_.fleet().silent(), "marks", index_.marks().size(), "took_ms",
              (loop_.now() - started_) / 1ms);
  }
}

// Whatever was acknowledged is on `copies` machines, so fewer silent ones than that hide nothing.
bool Readiness::enough_reported() const {
  const os::Time now = loop_.now();
  size_t up = 0;
  bool still_arriving = false;
  std::set<std::string_view> silent_machines;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    const bool still_listing = !recorder.listed && now - recorder.last_heard < kSilence;
    if (still_listing && now - started_ < kGrace) return false;
    up += recorder.up() ? 1 : 0;
    still_arriving = still_arriving || (recorder.up() && now - recorder.up_since < kWarmUp);
    if (!recorder.up() && !recorder.fenced) silent_machines.insert(recorder.info.machine());
  }
  const bool enough = up >= index_.copies() && silent_machines.size() < index_.copies();
  if (!enough && still_arriving && now - started_ < kLongestListing) return false;
  const bool hears_any =
      up > 0 || std::ranges::any_of(index_.fleet().all() | std::views::values, &Recorder::fenced);
  return hears_any && now - started_ >= (enough ? os::Duration(kWarmUp) : kLongestCatchUp);
}

void Readiness::check_contact() {
  const bool hears_any = index_.fleet().silent() < index_.fleet().all().size();
  in_contact_since_ = hears_any ? std::min(in_contact_since_, loop_.now()) : os::kNever;
}

bool Readiness::is_regaining_contact() {
  check_contact();
  return in_contact_since_ != os::kNever && loop_.now() < in_contact_since_ + kSettle &&
         could_hide_steps() > 0;
}

// Requests and reports that waited through a pause are read in any order.
os::Task<> Readiness::catch_up_after_pause() {
  if (loop_.now() - index_.presence_checked_at() > kPause) index_.check_presence(is_behind_());
  const Fleet& fleet = index_.fleet();
  const os::Time deadline = loop_.now() + kFreshReportTime;
  while (fleet.unheard() > fleet.silent() && loop_.now() < deadline)
    co_await os::sleep(loop_, 25ms);
}

os::Task<> Readiness::catch_up() {
  if (caught_up()) {
    co_await catch_up_after_pause();
    while (is_regaining_contact()) co_await os::sleep(loop_, 25ms);
  } else {
    co_await became_caught_up_.wait_for(kRequestTime);
  }
  if (caught_up()) co_return;
  fail(Cause::kUnavailable, "this gateway is still catching up: {} of {} recorders have reported",
       index_.fleet().all().size() - index_.fleet().silent(), index_.fleet().all().size());
}

os::Task<> Readiness::warm_up() {
  if (!caught_up_) co_await os::sleep_until(loop_, started_ + kWarmUp);
}

os::Task<> Readiness::wait_for_zones() {
  co_await warm_up();
  const Fleet::ByZone& zones = index_.fleet().known_zones();
  while (zones.size() == 1 && !zones.begin()->first.empty() && !index_.fleet().ring().empty() &&
         first_heard_ > loop_.now() - kLongestCatchUp) {
    co_await os::sleep(loop_, 50ms);
  }
}

unsigned Readiness::could_hide_steps() const {
  std::set<std::string_view> machines;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (!recorder.up() && !recorder.fenced) machines.insert(recorder.info.machine());
  }
  return machines.size() >= index_.copies() ? index_.fleet().silent() : unmet();
}

// A recorder with an empty disk names no neighbours, so its report is no sign that there are no
// more. Among `copies` machines, one has kept its disk.
unsigned Readiness::unmet() const {
  std::set<std::string_view> machines;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    machines.insert(recorder.info.machine());
    if (machines.size() == index_.copies()) break;
  }
  return index_.copies() - machines.size();
}

}  // namespace tickrec::gateway
