#include "rerun/replay/seeker.hpp"

namespace tickrec::rerun {
namespace {

constexpr os::Duration kLeastSpacing = std::chrono::milliseconds(150);
constexpr uint64_t kMostSnapshotBytes = uint64_t{2} << 30;

}  // namespace

Seeker::Seeker(const format::SessionInfo& session, Snapshot start, StepRange steps, Options options)
    : session_(session), steps_(steps), options_(std::move(options)), spacing_(kLeastSpacing) {
  TICKREC_ASSERT(start.step <= steps.first && start.program);
  snapshots_.push_back(std::move(start));
}

std::unique_ptr<Replay> Seeker::replay_at(Step step) {
  TICKREC_ASSERT(steps_.contains(step));
  if (options_.takes_snapshots && step > start().step) scout_to(step);
  ReplayOptions options{.player = options_.player,
                        .wait_at_first_step = true,
                        .runs_ahead = false,
                        .verify = !options_.player.is_patch};
  options.player.debuggable = true;
  const auto later = std::ranges::upper_bound(snapshots_, step, {}, &Snapshot::step);
  auto replay =
      std::make_unique<Replay>(session_, *std::prev(later), StepRange{step, steps_.last}, options);
  replay->catch_up();
  return replay;
}

void Seeker::scout_to(Step step) {
  std::unique_ptr<Replay> scout = std::move(scout_);  // One that throws has ended.
  if (!scout) {
    const Snapshot& latest = snapshots_.back();
    scout = std::make_unique<Replay>(session_, latest,
                                     StepRange{std::max(latest.step, steps_.first), steps_.last},
                                     ReplayOptions{.player = options_.player.silent(),
                                                   .watch = true,
                                                   .verify = !options_.player.is_patch});
  }
  while (scout->step() < step) {
    const auto began = std::chrono::steady_clock::now();
    scout->advance();
    played_since_snapshot_ += std::chrono::steady_clock::now() - began;
    if (played_since_snapshot_ >= spacing_ && scout->step() >= steps_.first)
      keep(scout->snapshot());
  }
  scout_ = std::move(scout);
}

void Seeker::keep(Snapshot snapshot) {
  const uint64_t bytes = snapshot.world->view().size();
  if (snapshots_.size() * bytes > kMostSnapshotBytes) {
    size_t index = 0;
    std::erase_if(snapshots_, [&](const Snapshot&) { return index++ % 2 == 1; });
    spacing_ *= 2;
  }
  snapshots_.push_back(std::move(snapshot));
  played_since_snapshot_ = {};
}

}  // namespace tickrec::rerun
