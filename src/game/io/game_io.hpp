#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/error.hpp"
#include "base/readings.hpp"
#include "game/io/breakpoints.hpp"
#include "game/io/held_facts.hpp"
#include "game/io/held_files.hpp"
#include "game/io/own_files.hpp"
#include "game/runtime/exchange.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::game {

class FileChanges;
class KnownFiles;
class MachineFiles;
class UnknownFiles;

// A game that is given a recording has asked for something that the live room did not. The text
// completes "the game ...".
class Unrecorded : public Error {
 public:
  explicit Unrecorded(const std::string& what) : Error(Cause::kRefused, what) {}
};

// The clock, files and random bytes, as a game finds them. In a live room they are the machine's,
// and each answer is logged before the game has it. In a re-run the log is all there is. Within one
// step, or one set-up, the same question has the same answer until the game changes it or
// uses a lock.
//
// Until it is told otherwise, it is the machine's files with no clock and no log.
class GameIo {
 public:
  struct Log {
    std::function<void(BytesView)> append;  // Takes one or more packed readings.
    std::function<void(size_t)> take_back;  // Removes that many bytes of this step's last ones.
    // Gives `size` bytes of this step's, from `distance` before their end. Nothing if it lost them.
    std::function<std::optional<Bytes>(size_t distance, size_t size)> recall;
  };

  GameIo();
  ~GameIo();

  void log_to(Log log) { log_ = std::move(log); }
  // Once it would pass `most_bytes`, the rest are left out.
  void log_to(Bytes& readings, size_t most_bytes = SIZE_MAX);
  // One of these two comes before each step, and before Game::world_bytes().
  void begin_live(ClockTimes now);
  void begin_recorded(Bytes readings);
  // For a room that takes over, before the game resumes: see FormerFolders.
  std::string take_over_from(const std::vector<std::string>& folders, const std::string& launch);
  // For a patch. Once it has written to a path that the room did not use, no file can be read.
  void simulate_for_patch();
  // For steps that no room has played. What a step's own readings lack is taken from these, and any
  // change to a file, or lock, is taken to work. A kWritten among them is for OwnFiles::doubt(),
  // and FirstFiles may be among them too.
  void simulate_other_play(Bytes usual_readings);
  // These vary what rdtsc and its kin give a re-run: see ingame::ResultsStart.
  void invent_other_results() { invents_other_results_ = true; }
  void stand_still_in(uint64_t step) { still_step_ = step; }

  // For a step that may never end: logs what its instructions have given so far. If it does go on,
  // that is taken back. Safe in a signal handler, on a thread that is playing the step.
  void log_unfinished_results();
  // The step has run a breakpoint instruction, which is logged if it ends all the same. Safe in a
  // signal handler.
  void note_breakpoint() { has_met_breakpoint_ = true; }

  // ---- For the Game ----
  void get_unfinished_results_from(ingame::PackResults* pack);
  // The step has failed, and so not logged them itself.
  void log_failed_steps_results();
  int64_t answer(ingame::Request request, const char* path, uint64_t number, void* data,
                 uint64_t size, const ingame::FileHandle* file);
  // What it last gave ingame::kUnrecorded for.
  std::optional<std::string> take_unrecorded() { return std::exchange(unrecorded_, std::nullopt); }
  void end_step();
  void note_restored_world();
  // From here on the log says that a tickrec which knows no readings must not re-run the game.
  void note_new_feature();
  // For an engine that owns its memory.
  void keep_held_files() { held_files_.emplace(); }
  // Each step's log has it from now on, so that any mark of that step can say so.
  void note_obstacle(const char* text);

 private:
  struct Question {  // As in a Reading.
    ReadingKind kind;
    std::string path;
    uint64_t version;
    uint64_t number;

    std::strong_ordering operator<=>(const Question&) const = default;
  };
  struct Answer {
    int64_t error = 0;  // Negative, as the game gets it.
    BytesView bytes;
    Bytes kept;  // In a live room, `bytes` is this.
    // A long run is not kept beside the log's copy, since new memory costs more than the read.
    uint64_t released_bytes = 0;
    uint64_t end_in_log = 0;
    std::vector<uint64_t> histories;  // At which the machine gave it: see changed_answers.hpp.
    bool has_changed = false;

    uint64_t size() const { return bytes.size() + released_bytes; }
  };
  // Of a file, as it was logged before the game had any of it.
  struct UnsettledRun {
    Question question;
    size_t logged_bytes = 0;  // With its question.
    uint64_t end_in_log = 0;
    uint64_t taken_bytes = 0;
    bool is_last = false;  // The file ends with it.
  };
  // Where the last request read, if it did. A parser comes back for each character.
  struct Cursor {
    int32_t slot = -1;
    uint64_t run_offset = 0;
    uint64_t next_offset = 0;
    BytesView run;
    UnsettledRun* unsettled = nullptr;
  };

  struct Listing {
    uint64_t version = 0;
    std::string path;
    const Answer* entries = nullptr;
    Answer known;  // If the log has none.
  };
  // What the step has done so far, and by which its questions go.
  struct Progress {
    std::set<std::string, std::less<>> seen_paths;
    std::map<std::string, uint64_t> device_reads;
    std::map<std::string, uint64_t> syncs;
    std::map<std::pair<std::string, uint64_t>, uint64_t> shared_looks;
    uint64_t masks_set = 0;
    std::map<int, Listing> listings;          // By slot.
    std::map<int, uint64_t> opened_versions;  // The same, of those that this step opened.
    std::set<std::string> found_folders;
    std::map<int, uint64_t> duplicates;  // By slot: how many it has been given.
    std::map<int, uint64_t> successors;  // How many of those followed a file that had answers.
  };

  // What a re-run does if the log has no answer.
  enum class IfUnrecorded : uint8_t { kStop, kSucceed };
  const Answer& find(const Question& question, const auto& ask_machine, IfUnrecorded otherwise);
  const Answer& find_again(const Question& question, Answer& first, const auto& ask_machine);
  const Answer& keep_changed(const Question& question, uint64_t history, int error,
                             BytesView bytes);
  const Answer& look_up(ReadingKind kind, const char* path, uint64_t number,
                        const auto& ask_machine);
  uint64_t version_of(const char* path, const ingame::FileHandle* file) const;
  int64_t take_slot(const char* path, const ingame::FileHandle& file, unsigned permissions);
  void note_opened(const char* path, const ingame::FileHandle& file);
  void duplicate(const char* path, const ingame::FileHandle& file, int32_t original_slot);
  void follow(const char* path, const ingame::FileHandle& file);
  void free_slot(const ingame::FileHandle& file, bool may_hold_lock);
  int64_t open(const char* path, const ingame::FileHandle& file, unsigned permissions);
  int64_t read(const char* path, const ingame::FileHandle& file, uint64_t offset, void* to,
               uint64_t size, bool stops_at_newline);
  // Gives a negative errno if it fails.
  int64_t move_cursor(const char* path, const ingame::FileHandle& file, uint64_t offset,
                      uint64_t size);
  bool move_to_held_bytes(const char* path, const ingame::FileHandle& file, uint64_t offset);
  int64_t read_shared(const char* path, const ingame::FileHandle& file, uint64_t number, void* page,
                      uint64_t size);
  UnsettledRun* unsettled_run(const Question& question);
  void settle_runs();
  void recall(Answer& run, const char* path, const ingame::FileHandle& file, uint64_t offset);
  int64_t read_device(const char* path, const ingame::FileHandle* file, void* to, uint64_t size);
  int64_t list(const char* path, const ingame::FileHandle& folder, uint64_t offset, void* to,
               uint64_t size);
  const Answer& listing_for(const char* path, const ingame::FileHandle& folder, uint64_t offset);
  int64_t place_after(const char* path, const ingame::FileHandle& folder, uint64_t offset,
                      std::string_view name);
  int64_t where_is(const char* path, const ingame::FileHandle& folder, void* to, uint64_t size);
  int64_t status(const char* path, const ingame::FileHandle* file, uint64_t number, void* to,
                 uint64_t size);
  int64_t sync(const char* path, const ingame::FileHandle& file);
  void repeat(bool begins);
  // Whether what the game asks is to be done to the machine's files.
  bool acts() const { return is_live_ && !before_repeat_; }
  // For a patch, which is about to make a file or a folder that the room did not.
  bool may_lack_folder(const char* path);
  void log_held_files();
  bool is_given_back(const char* path, const ingame::FileHandle& file);
  // From here on the log says that a tickrec which knows only its version 2 must not re-run it.
  void note_newer_feature();
  void keep(const Reading& reading);
  int64_t tell(ingame::Fact fact, const char* subject, void* to, uint64_t size);
  int64_t lock(ingame::Request request, const char* path, const ingame::FileHandle& file,
               uint64_t operation, ingame::LockedRange* range);
  void copy(const ingame::CopySource& source, const char* path, const ingame::FileHandle& file,
            uint64_t offset, uint64_t size);
  // `subject` is its path, or both of its paths.
  int64_t change(ReadingKind kind, const char* path, const std::string& subject, uint64_t number,
                 const auto& act);
  int64_t rename(const char* path, const char* new_path);
  int64_t make_link(const char* path, const char* target, bool is_hard);
  int64_t change_folder(const char* path);
  int64_t set_mask(const char* subject, unsigned mask);
  int64_t set(const char* variable, const char* value, bool replaces);
  int64_t restore_folder(const char* path);
  int64_t restore_variable(const char* variable, const char* value, bool replaces);
  int64_t log_state(const char* subject, BytesView state);
  int64_t recall_state(const char* subject, void* to, uint64_t size) const;
  int64_t answer_in_any_turn(ingame::Request request, const char* path, uint64_t number, void* data,
                             uint64_t size, const ingame::FileHandle* file);
  int64_t answer_in_turn(ingame::Request request, const char* path, uint64_t number, void* data,
                         uint64_t size, const ingame::FileHandle* file);
  std::vector<uint64_t> other_turns_of(const char* path) const;
  int64_t answer_about_process(ingame::Request request, const char* path, uint64_t number,
                               void* data, uint64_t size);
  // These four are for steps that no room has played.
  std::optional<int> foreseen_error(const Question& change, const char* path);
  int64_t answer_from_known_files(ingame::Request request, const char* path, uint64_t number,
                                  void* data, uint64_t size, const ingame::FileHandle* file);
  void learn(ingame::Request request, const char* path, uint64_t number, const void* data,
             uint64_t size, const ingame::FileHandle* file, int64_t result);
  void note_done(ingame::Request request, const char* path, uint64_t number, const void* data,
                 uint64_t size, const ingame::FileHandle* file);
  void take_back_unfinished_results();
  void begin_results(ingame::ResultsStart& start) const;
  void note_if_unknown(ingame::Request request, const char* path, const ingame::FileHandle& file);
  void look_for_link(const char* path);
  void add_usual_answers(const char* path);
  void log_if_read_back(const Question& question);
  void forget_step();
  void log(const Reading& reading);
  void append_to_log(const Reading& reading);

  const std::unique_ptr<MachineFiles> machine_;
  std::unique_ptr<FileChanges> changes_;
  std::optional<HeldFiles> held_files_;
  HeldFacts held_facts_;  // Only with those.
  std::unique_ptr<UnknownFiles> unknown_files_;
  Log log_;
  uint64_t logged_bytes_ = 0;  // Only its differences within a step have a meaning.
  bool is_live_ = true;
  bool uses_new_feature_ = false;
  bool uses_newer_feature_ = false;
  ingame::PackResults* pack_results_ = nullptr;
  Bytes unfinished_results_;  // As they are at the log's end. Its room is reserved.
  std::atomic_flag is_log_in_use_;
  std::atomic<bool> has_met_breakpoint_ = false;
  std::optional<PassedBreakpoints> passed_breakpoints_;
  bool invents_other_results_ = false;
  std::optional<uint64_t> still_step_;
  const char* obstacle_ = nullptr;
  std::optional<ClockTimes> clock_;
  Bytes recorded_;
  std::optional<Bytes> usual_;
  OwnFiles own_files_;  // These two only with those.
  std::unique_ptr<KnownFiles> known_files_;
  std::optional<uint64_t> steps_since_restore_;
  bool has_just_drawn_ = false;  // Its last request was for random bytes, as mkstemp() makes.
  std::map<BytesView, std::vector<Reading>> usual_by_path_;
  std::set<BytesView> usual_paths_in_step_;
  Bytes packed_;  // The reading that is being logged.
  std::map<Question, Answer> answers_;
  std::map<std::pair<Question, uint64_t>, Answer> changed_answers_;  // With the history.
  std::deque<UnsettledRun> unsettled_runs_;  // They are the log's last readings, in order.
  Cursor cursor_;
  Progress progress_;
  // While the constructors run a second time, and are given the answers of the first.
  std::optional<std::pair<Progress, std::unique_ptr<FileChanges>>> before_repeat_;
  std::map<std::string, uint64_t, std::less<>> live_changes_;
  std::set<std::string> read_back_paths_;
  std::optional<std::string> unrecorded_;
};

}  // namespace tickrec::game
