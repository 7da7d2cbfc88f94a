#pragma once

#include "base/readings.hpp"
#include "game/loader/game.hpp"
#include "sdk/room/game_file.hpp"
#include "sdk/room/resume.hpp"
#include "sdk/room/step_recording.hpp"
#include "sdk/room/visits.hpp"
#include "tickrec/room.h"

namespace tickrec::room {

// A game, its world and its recording: what stands behind tickrec/room.h, whose contracts hold here
// too. Failures are thrown.
class LiveRoom {
 public:
  explicit LiveRoom(const tickrec_room_options& asked);
  ~LiveRoom() { finish({}); }

  void add(const Action& action);
  void step();
  std::span<const tickrec_room_message> messages() const { return messages_; }
  // Null unless the room is replaying a recording for clients to watch.
  Resume* replay() const { return resume_ && resume_->is_replay() ? resume_.get() : nullptr; }
  bool finish(capture::Duration patience);

  // ---- Any thread ----
  Step step_number() const { return step_; }
  const std::string& session() const { return session_; }
  const char* obstacle() const { return game_.obstacle(); }
  // `seen` is the session that the tester was looking at, or empty if the game does not say.
  void mark(const tickrec_press& press, std::string_view seen);
  // A forked child has this object, but neither the world nor the threads. What it shares with the
  // uplink is still its parent's, so it must neither use the room nor destroy it.
  bool is_inherited() const { return getpid() != opened_by_; }
  // Then it cannot be destroyed either: exit() may be running destructors on the game's stack.
  bool is_in_step() const { return is_in_step_; }
  // Null if recording is off, or the room is inherited.
  StepRecording* recording() const { return is_inherited() ? nullptr : recording_.get(); }
  // Null unless the session is being kept.
  shared_memory::RoomEnd* link() const;

 private:
  void require_own() const;
  // `readings` may be null.
  game::Outgoing create(const shared_memory::SessionStart& start, SetUpReadings* readings);
  void resume(SetUpReadings* readings);
  ClockTimes now() const;
  void note_start_folders(Bytes& readings);
  void prepare_buffers();
  void log_new_obstacle();
  // Returns whether the game has made its world larger.
  bool follow_growth();
  void take_messages(const game::Outgoing& outgoing);

  const pid_t opened_by_ = getpid();
  std::unique_ptr<Resume> resume_;
  GameFile game_file_;
  game::Game game_;
  std::optional<capture::Memory> memory_;
  std::unique_ptr<StepRecording> recording_;
  std::string session_;
  const capture::Clock::time_point opened_at_ = capture::Clock::now();
  ClockTimes opened_;  // What the game's clocks said then.

  std::atomic<Step> step_;
  std::atomic<bool> ended_ = false;
  std::atomic<bool> is_in_step_ = false;
  bool has_logged_obstacle_ = false;
  Visits visits_;
  Bytes actions_;
  std::vector<tickrec_room_message> messages_;
};

}  // namespace tickrec::room

struct tickrec_room : tickrec::room::LiveRoom {
  using LiveRoom::LiveRoom;
};
