#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/error.hpp"
#include "base/readings.hpp"
#include "base/shared_bytes.hpp"
#include "game/io/input_use.hpp"
#include "game/io/reading_log.hpp"
#include "game/runtime/exchange.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::game {

// A game that is given a recording has asked for something that the live room did not. The text
// completes "the game ...".
class Unrecorded : public Error {
 public:
  explicit Unrecorded(const std::string& what) : Error(Cause::kRefused, what) {}
};

// Which part of a restored engine asks: the address of a static's guard,
// ingame::kConstructorsAsker, or one of these.
using Asker = uint64_t;
constexpr Asker kStepAsker = 0;  // A step, outside any static's initialiser.
constexpr Asker kLoadAsker = 1;
constexpr Asker kAnyAsker = 2;  // Only for offers: what an asker gets of a path that its own lack.

// For a room that is served or taken over. An SDK of 0.2.0 passes over it.
void append_offer(Bytes& readings, Asker asker, BytesView packed);

// The clock, files and random bytes, as a game finds them. In a live room they are the machine's,
// and each answer is logged before the game has it (LiveIo). In a re-run the log is all there is
// (RecordedIo), and a patch or another play also gets what follows from it (SimulatedIo). Within
// one step, or one set-up, the same question has the same answer until the game changes it or uses
// a lock. call_table.cpp declares the calls.
//
// Until it is told otherwise, it is the machine's files with no clock and no log.
class GameIo {
 public:
  using Log = ReadingLog::Sink;

  GameIo();
  ~GameIo();

  void log_to(Log log);
  void log_to(Bytes& readings);
  // One of these two comes before each step, and before Game::world_bytes().
  void begin_live(ClockTimes now);
  void begin_recorded(Bytes readings, SharedBytes more_readings = {});
  // For a room that takes over, before the game resumes: see FormerFolders. `readings` are those of
  // the world's step, and the recorded session's start folders.
  std::string take_over_from(const std::vector<std::string>& folders, const std::string& launch,
                             BytesView readings);
  bool keeps_folders_apart() const;
  // This re-run has no sandbox, and must change no file.
  void note_served();

  // Either or both of these two may come before the first begin_recorded().
  // For a patch. Once it has written to a path that the room did not use, no file can be read.
  void simulate_for_patch();
  // For a patch that has changed files, as append_served_file() packs them.
  void serve_files(Bytes packed);
  std::set<std::string> take_used_files();  // See ServedFiles::take_used().
  // For steps that no room has played. What a step's own readings lack is taken from these, or from
  // what the game has done to the FirstFiles among them.
  void simulate_other_play(Bytes usual_readings);
  // After those, and once for each asker. What a step's readings lack is then taken from these, if
  // that one asks: see format/first_answers.hpp.
  void offer_first_answers(Asker asker, Bytes packed);
  // The same for each append_offer() among these readings. A live room takes only statics' draws,
  // which it logs.
  void take_offers(BytesView readings);
  // Those that it has taken since the last time, as that step's log would have had them.
  std::map<Asker, Bytes> take_asked_again();
  // These vary what rdtsc and its kin give a re-run: see ingame::ResultsStart.
  void invent_other_results();
  void stand_still_in(uint64_t step);

  // For a step that may never end: logs what its instructions have given so far. If it does go on,
  // that is taken back. Safe in a signal handler, on a thread that is playing the step.
  void log_unfinished_results();
  // The step has run a breakpoint instruction, which is logged if it ends all the same. Safe in a
  // signal handler.
  void note_breakpoint();
  // The step is dying of something else, so it has outlived any such instruction. The same.
  void log_outlived_breakpoints();

  // For a re-run: each setting of the process, outside the world, that the game has left otherwise
  // than the live room, with a digest of what it did. The recorded build may have such too, through
  // its OutsideWorld scopes. A name is such as "the format of std::cout".
  std::map<std::string, uint64_t> other_settings() const;
  // Whether a step has done anything to a file that the live room did not.
  bool has_left_other_files() const;
  // Of what a re-run has given to tickrec_put_input() since the last call. It takes the live
  // room's inputs instead.
  uint64_t take_digest_of_decoded_inputs();
  InputUse take_input_use();  // Since the last call.

  // ---- For the Game ----
  void get_unfinished_results_from(ingame::PackResults* pack);
  // The step has failed, and so not logged them itself.
  void log_failed_steps_results();
  // A call that is not declared gets -ENOSYS.
  int64_t answer(ingame::Request request, const char* path, uint64_t number, void* data,
                 uint64_t size, const ingame::FileHandle* file);
  // What it first gave ingame::kUnrecorded for, since the last time.
  std::optional<std::string> take_unrecorded();
  void end_step();
  void note_restored_world();
  // From here on the log says that a tickrec which knows no readings must not re-run the game.
  void note_new_feature();
  // For an engine that owns its memory.
  void keep_held_files();
  // Each step's log has it from now on, so that any mark of that step can say so.
  void note_obstacle(const char* text);

 private:
  struct Sources;
  const std::unique_ptr<Sources> sources_;
};

}  // namespace tickrec::game
