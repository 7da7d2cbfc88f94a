// The ways in which a patched build comes by a world. docs/internals/verdicts.md
#pragma once

#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

class Induction;

// Both builds at one step, ready to play on: the trial's first, or else step 0.
struct PatchedStart {
  Method method;
  Snapshot original;
  Snapshot patched;
  types::Comparison::Options comparing;
  std::vector<std::string> notes;  // Clauses on what the method did, safe for a terminal.
  // New state, whose past the user chose to do without.
  std::vector<std::string> started_afresh;
  // Some of that lies outside the world. No hash or snapshot has it, so every play must start here.
  bool has_side_memory = false;
  // All of it, for ReplayOptions::side_globals. Only such a replay's snapshots have it.
  std::map<uint64_t, uint64_t> side_memory;
  // If set, it is asked after a play. An obstacle that shows only then voids the report.
  std::function<std::vector<Obstacle>(const Report&)> obstacles_behind;
  // The report of the trial's steps, if the method has had to play them itself.
  std::optional<Report> played;
  // Null unless the patch's steps before and after the start can be played interval by interval.
  std::shared_ptr<Induction> induction;
  // The induction has shown that the patch makes the recorded worlds so far. A play that must show
  // each step to a check can then be split at them too. The start is a checkpoint.
  std::optional<Step> alike_until;
  // A graft that opens a room of its own. The same hash then means the same world.
  bool has_recorded_addresses = false;
  // What the patch has decoded before the start is not known. That does not matter for as long as
  // it puts and asks for inputs in the original's order, so any other order is a doubt.
  bool lacks_earlier_inputs = false;
  bool is_about_to_depart = false;  // So the original need not wait to see whether the log will do.
  bool changes_only_scripts = false;
  // If the patch has played its way here.
  std::shared_ptr<RecordedFiles> earlier_files;

  // Whether the original must play too, since the log does not say in which step it decodes what.
  bool decodes_inputs() const;
  // If so, the patched build's hashes can be held against the live room's.
  bool has_recorded_world() const { return patched.world && patched.world == original.world; }
};

// What every method starts from, and where it says why it cannot be used.
struct Occasion {
  // Plays the recorded build to the trial's first step. Both must outlive this. Throws as a Replay
  // does, and kInvalid if the patch is of another game.
  Occasion(Recording& recording, const Trial& trial);
  // The same one, for a thread that has this view of its recording.
  Occasion(const Occasion& other, Recording& view);

  // Whether e554561 built the patch and not the original. It then reads the processor itself, and
  // keeps the state of its streams outside its world.
  bool has_older_patch() const;
  // Adds it, unless it is there already.
  void note(const Obstacle& obstacle);
  // With nothing but the method, the snapshots and the ignored paths filled in.
  PatchedStart start(Method method, Snapshot original, Snapshot patched) const;

  Recording& recording;
  const Trial& trial;
  const std::shared_ptr<const types::Program> patched;
  Step checkpoint_step;
  const Snapshot recorded;
  const PlayerOptions patch_player;  // The trial's, for a process that runs the patch's code.
  std::vector<Obstacle> obstacles;
  // Set if the patch is to play the session in a room of its own, which shows all that it sets up.
  // Whoever begins that play early calls it first.
  std::function<void()> before_confirming;
  bool has_previewed = false;
};

// Gives a start only if it is shown to be safe (rule 22). Otherwise it notes every obstacle that it
// has met, or none if it is not meant for such a patch.
using PatchMethod = std::optional<PatchedStart> (*)(Occasion& occasion);
// In the order in which to try them, the quickest first.
std::span<const PatchMethod> patch_methods();
// For an occasion on which none of them gave a start.
Doubt cannot_start(const Occasion& occasion);

// With a log that it reads from this view of its recording.
Snapshot reading_from(Recording& view, Snapshot snapshot);
// With a copy of the world, which may be written while nothing plays from it.
Snapshot with_own_world(Snapshot snapshot);
// The recorded build, played to `steps.first`. Its log reaches `steps.last`.
Snapshot recorded_at(Recording& recording, StepRange steps, const Trial& trial,
                     Step* checkpoint_step = nullptr);

}  // namespace tickrec::rerun
