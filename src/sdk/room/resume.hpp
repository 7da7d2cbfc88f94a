#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/step_record.hpp"
#include "tickrec/room.h"

// `tickrec rerun --serve` starts a studio's own server with TICKREC_RESUME naming a file, and the
// room then opens at a recorded step instead of where its options say. See docs/formats/resume.md.
namespace tickrec::room {

constexpr const char* kResumeVariable = "TICKREC_RESUME";
// Where that command was run. The server may have left it by the time that it opens its room.
constexpr const char* kLaunchFolderVariable = "TICKREC_RESUME_FOLDER";

struct ResumePoint {
  std::string game;  // Both are paths.
  std::string world_file;
  std::string session;  // In hex.
  Step step;
  uint64_t seed = 0;
  Bytes config;
  std::string map_name;
  bool take_over = false;
  std::optional<int64_t> age_us;           // If it is taken over: the recorded room's, at `step`.
  std::vector<std::string> start_folders;  // Likewise: see ReadingKind::kStartFolder.
  Bytes readings;                          // Likewise: those of `step`.
  // Unless it is taken over: the steps after `step`, with whatever they can be checked against.
  std::deque<StepRecord> replay;
};

Bytes encode(const ResumePoint& point);
// Throws kDamaged.
ResumePoint decode_resume_point(BytesView bytes);

class Resume {
 public:
  // Null unless the variable is set.
  static std::unique_ptr<Resume> from_environment(const tickrec_room_options& asked);
  Resume(ResumePoint point, const tickrec_room_options& asked);
  Resume(const Resume&) = delete;

  // What was asked for, with the recorded moment in place of the game, seed and config.
  const tickrec_room_options& options() const { return options_; }

  bool is_replay() const { return !point_.take_over; }
  std::optional<int64_t> age_us() const { return point_.age_us; }
  const std::vector<std::string>& start_folders() const { return point_.start_folders; }
  // Those of the world's step, or of the first to be replayed. They have any offers of answers.
  BytesView readings() const {
    return point_.replay.empty() ? point_.readings : point_.replay.front().readings;
  }
  uint64_t steps_left() const { return point_.replay.size() - played_; }
  // Throws kRefused after the last step, and once a step has come out unlike the live one.
  const StepRecord& next_record();

 private:
  static void check_hash(void* resume, uint64_t step, const uint64_t* hash);

  const ResumePoint point_;
  const tickrec_room_options asked_;
  tickrec_room_options options_;
  size_t played_ = 0;
  std::optional<Step> diverged_at_;
};

}  // namespace tickrec::room
