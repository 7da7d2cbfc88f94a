// One play of rule 46: a patch goes through intervals, and each step is held against the log. It
// runs on a command's thread or on a worker.
#pragma once

#include "rerun/intervals/trail.hpp"
#include "schedule/own_cores.hpp"

namespace tickrec::rerun {

struct IntervalBuilds {
  SharedBytes library;  // The patch's, linked for the worlds that it is to play.
  PlayerOptions patch_player;
  PlayerOptions original_player;
};

// With neither a build nor a log.
struct BareWorld {
  Step step;
  StateHash hash{};
  std::shared_ptr<WorldFile> file;
};

// Nothing unless that very step has a checkpoint in reach. Throws as open_steps() does.
std::optional<BareWorld> restore_checkpoint(Recording& recording, Step step);

// Stands for the world after a hashed step, and for how a server has put and taken inputs in it.
uint64_t print_of(const Answer& step);
// Takes the next step's print into a digest of those before it, which starts as 0.
uint64_t add_print(uint64_t digest, uint64_t print);

// Whether a patch's step rests on a result of the processor's that the live room did not have.
bool has_stray_reading(const Answer& step);
// Whether it does, or has left what a new process would lack.
bool leaves_more_than_its_world(const Answer& step);

// What a play can have and give only within its caller's process.
struct AtHand {
  std::optional<BareWorld> recorded;  // For a start from the RECORDED_WORLD.
  const Trail* trail = nullptr;       // It adds stones where an interval is long.
  // Given a world that lies a moment before the step which is not alike.
  std::function<void(BareWorld)> on_parting;
  std::stop_token stop;
};

// A step is alike if it has the live room's hash and messages, asks the processor and decodes as
// the live room did, and leaves nothing that a new process would lack. The play ends at the first
// that is not, whatever the reason: only a pair of builds can say what that means.
//
// It tells of each interval as a segment whose evidence is PlayedSteps, and gives the same for all
// together. If it cannot get a CHECKPOINT or a STONE, it tells of nothing. Throws kInvalid if
// `play` makes no sense, Interrupted, and whatever keeps it from the log.
PlayedSteps play_intervals(Recording& recording, const IntervalPlay& play,
                           const IntervalBuilds& builds, const schedule::PlayWatcher& watcher,
                           const AtHand& at_hand = {});

// `later` goes on from the last step of `earlier`.
void add_steps(PlayedSteps& earlier, const PlayedSteps& later);

}  // namespace tickrec::rerun
