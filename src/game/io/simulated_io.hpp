#pragma once

#include "game/io/known_files.hpp"
#include "game/io/recorded_io.hpp"
#include "game/io/unknown_files.hpp"

namespace tickrec::game {

// The input of a patch, and of a proof's other plays. These may ask what no room did. Such a call
// is answered only if the answer follows from the recording (CallRule::simulate), on a disk that
// has room and that nobody else has changed since the game last looked. Otherwise the play ends.
class SimulatedIo final : public RecordedIo {
 public:
  using RecordedIo::RecordedIo;

  // As GameIo's.
  void simulate_for_patch() { unknown_files_.emplace(); }
  void simulate_other_play(Bytes usual_readings);
  void note_restored_world();
  // In this step, though the room is not known to have.
  bool has_passed_unknown_breakpoint() const;

  int64_t answer(const CallRule& rule, const IoCall& call) override;
  void end_step() override;
  bool is_as_in_room(const char* path) const override;
  void note_link(BytesView path, BytesView targets) override;

  // Null unless the build is a patch.
  UnknownFiles* unknown_files() { return unknown_files_ ? &*unknown_files_ : nullptr; }
  // Null unless these are steps that no room has played.
  KnownFiles* disk() { return disk_ ? &*disk_ : nullptr; }
  // Whether the call before this one was for random bytes, as mkstemp() makes.
  bool has_just_drawn() const { return has_just_drawn_; }

 private:
  void note_readings(std::span<const Reading> readings) override;
  bool has_passed_breakpoint() const override;
  std::optional<int64_t> answer_unlogged(const CallRule& rule, const IoCall& call) override;
  const IoAnswer& find(const IoQuestion& question, const AskMachine& ask_machine,
                       Asked asked) override;
  void add_usual_answers(const char* path);

  std::optional<UnknownFiles> unknown_files_;
  std::optional<KnownFiles> disk_;
  Bytes usual_;
  std::map<BytesView, std::vector<Reading>> usual_by_path_;
  std::set<BytesView> usual_paths_in_step_;
  std::optional<uint64_t> steps_since_restore_;
  bool has_just_drawn_ = false;
};

}  // namespace tickrec::game
