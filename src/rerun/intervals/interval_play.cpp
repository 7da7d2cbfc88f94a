#include "rerun/intervals/interval_play.hpp"

#include <xxhash.h>

#include "base/log.hpp"
#include "base/readings.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::rerun {
namespace {

// Of one interval. A report names fewer.
constexpr size_t kMostFiles = 4000;

Bytes bytes_of(uint64_t hash) {
  Bytes bytes;
  ByteWriter(bytes).fixed(hash);
  return bytes;
}

StepRange steps_of(const IntervalPlay& play) {
  const Step first(play.first_step());
  const auto& ends = play.ends();
  if (ends.empty() || Step(ends[0].step()) < first ||
      std::ranges::adjacent_find(ends, std::greater_equal(), &IntervalPlay::End::step) !=
          ends.end() ||
      (play.start() == IntervalPlay::OWN_ROOM && first != Step(0)))
    fail(Cause::kInvalid, "a play's intervals must lie in order after its first step");
  return {first, Step(ends.rbegin()->step())};
}

bool has_checkpoint(Recording& recording, Step step) {
  return Step(recording.plan({step, step}).checkpoint().steps().first()) == step;
}

class Walker {
 public:
  Walker(Recording& recording, const IntervalPlay& play, const IntervalBuilds& builds,
         const schedule::PlayWatcher& watcher, const AtHand& at_hand)
      : recording_(recording),
        play_(play),
        builds_(builds),
        watcher_(watcher),
        at_hand_(at_hand),
        steps_(steps_of(play)),
        is_watched_(at_hand.on_parting && !play.has_own_layout()) {}

  PlayedSteps run() && {
    if (!open()) {
      // A later play then leaves a new one. Another layout's stone may only not suit this patch.
      if (at_hand_.trail != nullptr && play_.start() == IntervalPlay::STONE &&
          !play_.has_own_layout())
        at_hand_.trail->forget(steps_.first);
      return {};
    }
    const std::stop_callback on_stop(at_hand_.stop, [this] { patched_->player().kill(); });
    if (watcher_.on_steps) watcher_.on_steps(0);
    bool is_alike = starts_alike();
    for (const IntervalPlay::End& end : play_.ends()) {
      protocol::PlayedSegment segment;
      segment.set_entry_hash(bytes_of(patched_->answer().hash()));
      is_alike = is_alike && play_to(end);
      segment.set_exit_hash(bytes_of(patched_->answer().hash()));
      segment.set_ends_job(!is_alike);
      if (!is_alike) hand_world_over();
      tell(std::move(segment));
      if (!is_alike) break;
    }
    return std::move(all_);
  }

 private:
  // ---- Its first world ----

  bool open() try {
    std::optional<Snapshot> start = first_world();
    if (!start) return false;
    seen_ = {start->step, start->hash};
    last_stone_ = start->step;
    patched_.emplace(recording_.session(), *std::move(start), steps_, options());
    if (is_watched_) {
      patched_->player().world().before_each_step([this](const Answer& next) {
        if (!is_as_logged(patched_->next_record(), next)) keep_seen_world();
      });
    }
    return true;
  } catch (const GameDidNotStart&) {
    return false;
  } catch (const Unrecorded&) {
    return false;
  } catch (const Interrupted&) {
    throw;
  } catch (const Error& error) {
    if (play_.start() == IntervalPlay::OWN_ROOM || play_.start() == IntervalPlay::RECORDED_WORLD ||
        error.cause() == Cause::kDenied || error.cause() == Cause::kSystem)
      throw;
    log::debug("interval not started", "step", steps_.first, "error", error.what());
    return false;
  }

  std::optional<Snapshot> first_world() {
    Stone base;
    base.set_base_step(steps_.first.number());
    if (play_.start() == IntervalPlay::OWN_ROOM) {
      cutter_.emplace(base);
      return snapshot_of({});
    }
    if (play_.start() == IntervalPlay::STONE) {
      const Stone& stone = play_.stone();
      if (Step(stone.step()) != steps_.first) return std::nullopt;
      const std::optional<BareWorld> world =
          stone.has_base_step() ? restore_checkpoint(recording_, Step(stone.base_step()))
                                : open_room();
      if (!world) return std::nullopt;
      lay(stone, *world->file);
      cutter_.emplace(stone);
      return snapshot_of({steps_.first, StateHash{stone.hash()}, world->file});
    }
    const std::optional<BareWorld> world =
        at_hand_.recorded && at_hand_.recorded->step == steps_.first
            ? at_hand_.recorded
            : restore_checkpoint(recording_, steps_.first);
    if (!world && play_.start() == IntervalPlay::CHECKPOINT) return std::nullopt;
    if (!world) return snapshot_of(catch_up());
    if (has_checkpoint(recording_, steps_.first)) cutter_.emplace(base);
    return snapshot_of(*world);
  }

  Snapshot snapshot_of(const BareWorld& world) {
    return {.step = world.step,
            .hash = world.hash,
            .world = world.file,
            .library = builds_.library,
            .log_cursor = LogCursor(recording_, recording_.plan(steps_), world.step),
            .seed = recording_.session().seed()};
  }

  BareWorld open_room() {
    const Replay opened(recording_.session(),
                        {.library = builds_.library,
                         .log_cursor = LogCursor({{.readings = recording_.set_up_readings()}}),
                         .seed = recording_.session().seed()},
                        {}, {.player = builds_.patch_player, .verify = false});
    return {.file = opened.player().world().file()};
  }

  BareWorld catch_up() {
    Replay original(recording_, {steps_.first, steps_.first},
                    {.player = builds_.original_player, .watch = true});
    original.catch_up();
    return {steps_.first, StateHash{original.answer().hash()}, original.player().world().save()};
  }

  ReplayOptions options() const {
    ReplayOptions options{.player = builds_.patch_player,
                          .watch = is_watched_,
                          .watch_once_it_departs = is_watched_,
                          .verify = false,
                          .hashes = true};
    options.player.watched_globals = {play_.watched_globals().begin(),
                                      play_.watched_globals().end()};
    for (const IntervalPlay::End& end : play_.ends()) options.joints.emplace_back(end.step());
    return options;
  }

  // A restored step has sent nothing, and nor has that of a room which took its world over.
  bool starts_alike() {
    const StepRecord& live = patched_->record();
    const Answer& answer = patched_->answer();
    seen_.hash = StateHash{answer.hash()};
    if (leaves_more_than_its_world(answer)) return false;
    if (play_.start() == IntervalPlay::OWN_ROOM) {
      if (!play_.has_own_layout() && !live.hash) return false;
      if (recording_.session().parent_session().empty() &&
          live.messages != MessageDigest{answer.digest()})
        return false;
    }
    if (!play_.has_own_layout() && live.hash && live.hash != seen_.hash) return false;
    note_alike();
    return true;
  }

  // ---- Its steps ----

  bool play_to(const IntervalPlay::End& end) try {
    const Step last(end.step());
    if (original_ && !play_.decodes_inputs() && has_checkpoint(recording_, patched_->step()))
      original_.reset();
    interval_.set_last_alike(patched_->step().number());
    uint64_t prints = 0;
    while (patched_->step() < last) {
      if (at_hand_.stop.stop_requested()) return false;
      patched_->advance();
      const Answer& answer = patched_->answer();
      if (!is_alike(patched_->record(), answer)) return false;
      prints = add_print(prints, print_of(answer));
      if (play_.has_own_layout() && patched_->step() == last && prints != end.prints())
        return false;
      note_alike();
      if (is_watched_ && !answer.withholds_world()) note_world(last);
      if (watcher_.on_steps) watcher_.on_steps(patched_->step() - steps_.first);
    }
    return true;
  } catch (const Stopped&) {
    return false;
  } catch (const Unrecorded&) {
    return false;
  }

  // As far as the log alone can tell.
  bool is_as_logged(const StepRecord& live, const Answer& answer) const {
    return live.messages == MessageDigest{answer.digest()} &&
           (play_.has_own_layout() || !live.hash || live.hash == StateHash{answer.hash()}) &&
           !leaves_more_than_its_world(answer);
  }

  bool is_alike(const StepRecord& live, const Answer& answer) {
    if (!is_as_logged(live, answer)) return false;
    if (play_.has_own_layout() || (live.hash && !play_.decodes_inputs())) return true;
    can_hand_over_ = false;  // If this finds a difference, the world before it is gone.
    if (!original_) {
      original_.emplace(recording_, StepRange{live.step - 1, steps_.last},
                        ReplayOptions{.player = builds_.original_player});
    }
    while (original_->step() < live.step) original_->advance();
    const Answer& theirs = original_->answer();
    can_hand_over_ = theirs.hash() == answer.hash() &&
                     theirs.decoded_inputs() == answer.decoded_inputs() &&
                     theirs.input_calls() == answer.input_calls();
    return can_hand_over_;
  }

  void note_alike() {
    const StepRecord& live = patched_->record();
    interval_.set_last_alike(live.step.number());
    if (!live.hash) unhashed_.add({live.step, live.step});
    for (Reading reading : unpack_readings(live.readings)) {
      if (reading.path.empty() || files_.size() == kMostFiles) continue;
      reading.answer = {};
      reading.version = 0;
      if (reading.kind != ReadingKind::kOpen) reading.number = 0;
      Bytes packed;
      append_reading(packed, reading);
      files_.insert(std::move(packed));
    }
  }

  void note_world(Step end) {
    const Step step = patched_->step();
    seen_ = {step, StateHash{patched_->answer().hash()}};
    if (!cutter_ || at_hand_.trail == nullptr) return;
    cutter_->note(*patched_);
    const uint64_t apart = steps_between_stones(recording_.session());
    if (step - last_stone_ < apart || end - step < apart / 2) return;
    at_hand_.trail->keep(cutter_->cut(*patched_));
    last_stone_ = step;
  }

  void keep_seen_world() {
    if (!seen_.file) seen_.file = patched_->player().world().save();
  }

  void hand_world_over() {
    if (!is_watched_ || !can_hand_over_ || !interval_.has_last_alike() ||
        at_hand_.stop.stop_requested())
      return;
    keep_seen_world();
    at_hand_.on_parting(seen_);
  }

  void tell(protocol::PlayedSegment segment) {
    const StepSet unhashed = std::exchange(unhashed_, {});
    for (const StepRange steps : unhashed.ranges())
      *interval_.add_unhashed() = format::to_steps(steps);
    for (const Bytes& reading : std::exchange(files_, {}))
      interval_.mutable_files()->append(reading);
    add_steps(all_, interval_);
    segment.set_evidence(std::exchange(interval_, {}).SerializeAsString());
    last_stone_ = patched_->step();
    if (watcher_.on_segment && !at_hand_.stop.stop_requested())
      watcher_.on_segment(std::move(segment));
  }

  Recording& recording_;
  const IntervalPlay& play_;
  const IntervalBuilds& builds_;
  const schedule::PlayWatcher& watcher_;
  const AtHand& at_hand_;
  const StepRange steps_;
  const bool is_watched_;
  std::optional<Replay> patched_;
  std::optional<Replay> original_;  // Only where the log cannot stand in for it.
  BareWorld seen_;                  // The last that was shown. It has a file once it is kept.
  bool can_hand_over_ = true;
  std::optional<StoneCutter> cutter_;
  Step last_stone_;
  PlayedSteps all_;
  // These three are of the interval that it is in.
  PlayedSteps interval_;
  StepSet unhashed_;
  std::set<Bytes> files_;
};

}  // namespace

uint64_t print_of(const Answer& step) {
  return add_print(add_print(step.hash(), step.decoded_inputs()), step.input_calls());
}

uint64_t add_print(uint64_t digest, uint64_t print) {
  return XXH3_64bits_withSeed(&print, sizeof print, digest);
}

bool has_stray_reading(const Answer& step) {
  return std::ranges::count(unpack_readings(step.readings()), ingame::kReportSubject,
                            &Reading::path) > 0;
}

bool leaves_more_than_its_world(const Answer& step) {
  return step.has_other_outside_globals() || step.has_left_other_files() ||
         !step.other_settings().empty() || has_stray_reading(step);
}

std::optional<BareWorld> restore_checkpoint(Recording& recording, Step step) {
  if (!has_checkpoint(recording, step)) recording.pieces_around({step, step});
  if (!has_checkpoint(recording, step)) return std::nullopt;
  const auto file = std::make_shared<WorldFile>();
  const Opening opening = open_steps(recording, {step, step}, format::DebugInfo::kWithout, file);
  if (opening.step != step) return std::nullopt;
  return BareWorld{step, opening.hash, file};
}

PlayedSteps play_intervals(Recording& recording, const IntervalPlay& play,
                           const IntervalBuilds& builds, const schedule::PlayWatcher& watcher,
                           const AtHand& at_hand) {
  return Walker(recording, play, builds, watcher, at_hand).run();
}

void add_steps(PlayedSteps& earlier, const PlayedSteps& later) {
  if (later.has_last_alike()) earlier.set_last_alike(later.last_alike());
  earlier.mutable_unhashed()->MergeFrom(later.unhashed());
  earlier.mutable_files()->append(later.files());
}

}  // namespace tickrec::rerun
