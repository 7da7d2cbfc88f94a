#include "game/io/game_io.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>

#include "base/text.hpp"
#include "game/io/changed_answers.hpp"
#include "game/io/file_changes.hpp"
#include "game/io/known_files.hpp"
#include "game/io/machine_facts.hpp"
#include "game/io/machine_files.hpp"
#include "game/io/requests.hpp"
#include "game/io/unknown_files.hpp"

namespace tickrec::game {
namespace {

using ingame::FileHandle;
using ingame::Request;

// A file is read and logged in runs of bytes. Each is twice as long as the one that it continues,
// so a large file costs few system calls. What the game does not take is cut from the log again.
constexpr uint64_t kShortestRunBytes = 512;
constexpr uint64_t kLongestRunBytes = 256 << 10;
// To cut one run, those after it are logged again. These two keep that under a megabyte.
constexpr size_t kMostUnsettledRuns = 32;
constexpr uint64_t kLongRunBytes = 16 << 10;

// To FileChanges, this is a file in which the game lists what it does to locks.
constexpr const char* kLocks = "its locks";
// The numbers of a kLock reading from here on are about duplicates: see duplicate().
constexpr uint64_t kFirstDuplicate = 2;

constexpr auto kStateFact = static_cast<uint64_t>(ingame::Fact::kState);

// No signal's handler may allocate. Few steps' results take a hundredth of this.
constexpr size_t kMostUnfinishedResultBytes = 2 << 20;

// Keeps a signal's handler from the log, and waits for one that another thread is in.
class LogInUse {
 public:
  explicit LogInUse(std::atomic_flag& flag) : flag_(flag) {
    while (flag_.test_and_set()) sched_yield();
  }
  LogInUse(const LogInUse&) = delete;
  ~LogInUse() { flag_.clear(); }

 private:
  std::atomic_flag& flag_;
};

BytesView from(BytesView bytes, uint64_t offset) {
  return bytes.substr(std::min<uint64_t>(offset, bytes.size()));
}

// Of a folder's listing: a type and a name.
BytesView entry_at(BytesView entries, uint64_t offset) {
  const BytesView rest = from(entries, offset);
  return rest.substr(0, rest.find('\0', 1));
}

bool is_handled_by_game(int signal) {
  struct sigaction action{};
  if (sigaction(signal, nullptr, &action) != 0) return false;
  const auto handler = reinterpret_cast<uint64_t>(action.sa_handler);
  return handler >= ingame::kLibraryAddress && handler < ingame::kWorldAddress;
}

bool names_a_file(Request request, uint64_t number) {
  if (request == Request::kFact) return number <= static_cast<uint64_t>(ingame::Fact::kDiskSpace);
  return request != Request::kClock && request != Request::kReadDevice &&
         request != Request::kClose && request != Request::kSleep && request != Request::kSetMask &&
         request != Request::kSetVariable && request != Request::kLogState &&
         request != Request::kRecallState && request != Request::kRepeat &&
         request != Request::kRestoreSetting && request != Request::kBeginResults &&
         request != Request::kReportResults && request != Request::kSync &&
         request != Request::kFollow && request != Request::kWhereIs;
}

bool only_looks(Request request, const FileHandle* file) {
  using enum Request;
  constexpr Request kLooks[] = {kStatus, kAccess, kRead, kReadLine, kList, kFact};
  return std::ranges::count(kLooks, request) > 0 ||
         (request == kOpen && (file->flags & (O_CREAT | O_TRUNC)) == 0);
}

// Whether its answer can depend on more of what the step has done than its version has.
bool may_change(ReadingKind kind, uint64_t number) {
  using enum ReadingKind;
  if (kind == kFact) return names_a_file(Request::kFact, number);
  return kind != kBytes && kind != kDevice && kind != kLock && kind != kSetMask &&
         kind != kSetVariable && kind != kShared;
}

std::string describe(ReadingKind kind, std::string_view path, bool was_changed) {
  if (kind == ReadingKind::kDevice)
    return fmt::format("takes bytes from {} that the live room did not", printable(path));
  if (was_changed)
    return fmt::format("reads {} after changing it otherwise than the live room", printable(path));
  return fmt::format("reads from {} what the live room did not", printable(path));
}

}  // namespace

GameIo::GameIo()
    : machine_(std::make_unique<MachineFiles>()), changes_(std::make_unique<FileChanges>()) {}
GameIo::~GameIo() = default;

void GameIo::log_to(Bytes& readings, size_t most_bytes) {
  const auto is_full = std::make_shared<bool>(false);
  log_to({.append =
              [&readings, most_bytes, is_full](BytesView more) {
                *is_full = *is_full || more.size() > most_bytes - readings.size();
                if (!*is_full) readings.append(more);
              },
          .take_back =
              [&readings, is_full](size_t bytes) {
                if (!*is_full) readings.resize(readings.size() - bytes);
              },
          .recall =
              [&readings, is_full](size_t distance, size_t size) {
                return *is_full ? std::nullopt
                                : std::optional(readings.substr(readings.size() - distance, size));
              }});
}

void GameIo::begin_live(ClockTimes now) {
  is_live_ = true;
  clock_ = now;
  unfinished_results_.clear();  // The server may have jumped out of the last step.
  is_log_in_use_.clear();
  has_met_breakpoint_ = false;
  packed_.clear();
  append_clock(packed_, now);
  if (uses_new_feature_) {
    append_reading(packed_, {.kind = ReadingKind::kNewFeature,
                             .number = uses_newer_feature_ ? kFeatureOfVersion3 : 0});
  }
  if (obstacle_ != nullptr)
    append_reading(packed_, {.kind = ReadingKind::kObstacle, .answer = obstacle_});
  if (log_.append) log_.append(packed_);
  if (held_files_) log_held_files();
  held_facts_.for_each([this](const Reading& fact) { log(fact); });
}

void GameIo::log_held_files() {
  for (const auto& [slot, file] : held_files_->open_files()) {
    const FileHandle handle{slot, file.flags};
    const bool is_read = (file.flags & O_ACCMODE) != O_WRONLY;
    log({ReadingKind::kHeld, file.path, static_cast<uint64_t>(file.flags),
         static_cast<uint64_t>(slot), 0,
         is_read ? machine_->status_of_open(handle).bytes : Bytes()});
    for (const auto& [offset, size] : file.first_reads) {
      log({ReadingKind::kHeldBytes,
           {},
           offset,
           static_cast<uint64_t>(slot),
           0,
           machine_->read_open(handle, offset, size).bytes});
    }
  }
}

void GameIo::note_newer_feature() {
  if (!std::exchange(uses_newer_feature_, true) && is_live_)
    log({.kind = ReadingKind::kNewFeature, .number = kFeatureOfVersion3});
}

void GameIo::keep(const Reading& reading) {
  log(reading);
  Answer& answer =
      answers_[{reading.kind, std::string(reading.path), reading.version, reading.number}] = {
          -reading.error, {}, Bytes(reading.answer)};
  answer.bytes = answer.kept;
}

void GameIo::note_obstacle(const char* text) {
  obstacle_ = text;
  if (is_live_) log({.kind = ReadingKind::kObstacle, .answer = text});
}

void GameIo::note_new_feature() {
  if (!std::exchange(uses_new_feature_, true) && is_live_) log({.kind = ReadingKind::kNewFeature});
}

void GameIo::begin_recorded(Bytes readings) {
  forget_step();
  is_live_ = false;
  recorded_ = std::move(readings);
  const std::vector<Reading> unpacked = unpack_readings(recorded_);
  if (unknown_files_) unknown_files_->note_readings(unpacked);
  if (held_files_) held_files_->note_readings(unpacked);
  for (const Reading& reading : unpacked) {
    if (reading.kind == ReadingKind::kClock) {
      clock_ = times_of(reading);
    } else if (reading.kind == ReadingKind::kWritten) {
      live_changes_.emplace(reading.path, reading.version);
    } else if (reading.kind == ReadingKind::kChanged) {
      const auto [changed, history] = unpack_changed(reading);
      const Question question{changed.kind, std::string(changed.path), changed.version,
                              changed.number};
      changed_answers_[{question, history}] = {-changed.error, changed.answer};
    } else {
      answers_[{reading.kind, std::string(reading.path), reading.version, reading.number}] = {
          -reading.error, reading.answer};
    }
  }
  for (const auto& [key, answer] : changed_answers_) answers_[key.first].has_changed = true;
  const bool has_passed_breakpoint =
      answers_.contains({ReadingKind::kFact, kBreakpointSubject, 0, kStateFact}) ||
      usual_by_path_.contains(kBreakpointSubject);
  if (has_passed_breakpoint && !is_handled_by_game(SIGTRAP)) passed_breakpoints_.emplace();
}

void GameIo::simulate_for_patch() { unknown_files_ = std::make_unique<UnknownFiles>(); }

void GameIo::simulate_other_play(Bytes usual_readings) {
  FirstFiles first;
  for (const Reading& reading : unpack_readings(usual_.emplace(std::move(usual_readings)))) {
    if (reading.kind == ReadingKind::kWritten) {
      own_files_.doubt(reading.path);
    } else if (reading.kind == ReadingKind::kReadBack) {
      first.add(reading);
    } else {
      usual_by_path_[reading.path].push_back(reading);
    }
  }
  known_files_ = std::make_unique<KnownFiles>(std::move(first));
}

void GameIo::note_restored_world() {
  if (known_files_) known_files_->start_as_recorded();
  steps_since_restore_ = 0;
}

// Runs of bytes must not overlap, so they all come from one step.
void GameIo::add_usual_answers(const char* path) {
  if (steps_since_restore_ && known_files_->first().is_changed_after(path, *steps_since_restore_))
    return;
  const auto usual = usual_by_path_.find(path);
  if (usual == usual_by_path_.end() || !usual_paths_in_step_.insert(usual->first).second) return;
  const auto run = answers_.lower_bound({ReadingKind::kBytes, path, 0, 0});
  const bool has_runs =
      run != answers_.end() && run->first.kind == ReadingKind::kBytes && run->first.path == path;
  for (const Reading& reading : usual->second) {
    if (!has_runs || reading.kind != ReadingKind::kBytes)
      answers_.try_emplace({reading.kind, path, reading.version, reading.number},
                           Answer{-reading.error, reading.answer});
  }
}

void GameIo::end_step() {
  if (steps_since_restore_) ++*steps_since_restore_;
  settle_runs();
  if (has_met_breakpoint_) log_state(kBreakpointSubject, {});
  if (held_files_) held_files_->end_step();
  const FileChanges::Digests changes = changes_->take();
  if (is_live_) {
    for (const auto& [name, digest] : changes)
      log({.kind = ReadingKind::kWritten, .path = name, .version = digest});
  } else {
    changes_->note_departures(changes, live_changes_);
  }
  forget_step();
}

void GameIo::forget_step() {
  if (before_repeat_) repeat(false);
  changes_->forget_step();
  passed_breakpoints_.reset();
  progress_ = {};
  changed_answers_.clear();
  read_back_paths_.clear();
  usual_paths_in_step_.clear();
  clock_.reset();
  answers_.clear();
  unsettled_runs_.clear();
  cursor_ = {};
  live_changes_.clear();
  Bytes().swap(recorded_);
}

void GameIo::log(const Reading& reading) {
  const bool is_run = reading.kind == ReadingKind::kBytes && !reading.answer.empty();
  if (!is_run || reading.answer.size() >= kLongRunBytes ||
      unsettled_runs_.size() == kMostUnsettledRuns)
    settle_runs();
  append_to_log(reading);
  if (!is_run) return;
  unsettled_runs_.push_back(
      {{reading.kind, std::string(reading.path), reading.version, reading.number},
       packed_.size(),
       logged_bytes_});
}

void GameIo::append_to_log(const Reading& reading) {
  if (!log_.append) return;
  packed_.clear();
  append_reading(packed_, reading);
  log_.append(packed_);
  logged_bytes_ += packed_.size();
}

// Leaves only what the game has taken of them, in the log and among the answers.
void GameIo::settle_runs() {
  cursor_ = {};
  for (; !unsettled_runs_.empty(); unsettled_runs_.pop_front()) {
    const UnsettledRun& run = unsettled_runs_.front();
    Answer& answer = answers_.at(run.question);
    if (run.taken_bytes < answer.size()) break;
    if (run.taken_bytes < kLongRunBytes) continue;
    Bytes().swap(answer.kept);
    answer = {.released_bytes = run.taken_bytes, .end_in_log = run.end_in_log};
  }
  size_t logged_bytes = 0;
  for (const UnsettledRun& run : unsettled_runs_) logged_bytes += run.logged_bytes;
  if (logged_bytes > 0 && log_.take_back) log_.take_back(logged_bytes);
  logged_bytes_ -= logged_bytes;
  for (const UnsettledRun& run : unsettled_runs_) {
    const auto& [kind, path, version, offset] = run.question;
    BytesView& bytes = answers_.at(run.question).bytes;
    bytes = bytes.substr(0, run.taken_bytes);
    append_to_log({kind, path, offset, version, 0, bytes});
  }
  unsettled_runs_.clear();
}

void GameIo::look_for_link(const char* path) {
  if (progress_.seen_paths.contains(path)) return;
  const std::string& whole = *progress_.seen_paths.emplace(path).first;
  if (const size_t slash = whole.rfind('/'); slash != whole.npos && slash > 0)
    look_for_link(whole.substr(0, slash).c_str());
  // It may have been something else in the step's earlier working folders.
  const uint64_t folder = changes_->version_of_working_folder();
  const Question here{ReadingKind::kLink, path, folder, 0};
  // An older log has 0 for every folder.
  const bool is_link = acts()
                           ? machine_->is_link(path)
                           : answers_.contains(here) ||
                                 (!is_live_ && answers_.contains({ReadingKind::kLink, path, 0, 0}));
  if (!is_link) return;
  changes_->note_link(path);
  own_files_.note_link();
  if (known_files_) known_files_->note_link();
  if (!acts()) return;
  if (folder != 0) note_newer_feature();
  keep({.kind = ReadingKind::kLink, .path = path, .version = folder});
}

// A late mark has no log of the step that wrote the file, so the step that reads it must say so.
void GameIo::log_if_read_back(const Question& question) {
  if (question.kind == ReadingKind::kDevice || read_back_paths_.contains(question.path)) return;
  const uint64_t steps =
      changes_->steps_since_first_change(question.path, question.kind == ReadingKind::kFolder);
  if (steps == 0) return;
  read_back_paths_.insert(question.path);
  log({.kind = ReadingKind::kReadBack, .path = question.path, .number = steps});
}

const GameIo::Answer& GameIo::find(const Question& question, const auto& ask_machine,
                                   IfUnrecorded otherwise) {
  static const Answer success, unrecorded{ingame::kUnrecorded};
  const auto& [kind, path, version, number] = question;
  const bool has_departed =
      otherwise == IfUnrecorded::kStop &&
      (changes_->has_departed(path) ||
       (kind == ReadingKind::kFolder && changes_->has_listing_departed(path)));
  if (const auto spoiler = unknown_files_ ? unknown_files_->spoiler_of(kind) : std::nullopt;
      spoiler && otherwise == IfUnrecorded::kStop && !has_departed) {
    unrecorded_ = fmt::format("reads {} after writing {}, which is new and may be a link to it",
                              printable(path), printable(*spoiler));
    return unrecorded;
  }
  if (const auto found = answers_.find(question); found != answers_.end() && !has_departed)
    return may_change(kind, number) ? find_again(question, found->second, ask_machine)
                                    : found->second;
  if (!is_live_ && otherwise == IfUnrecorded::kSucceed) return success;
  if (!is_live_) {
    unrecorded_ = describe(kind, path, has_departed || changes_->own_version_of(path) != 0);
    return unrecorded;
  }
  if (otherwise == IfUnrecorded::kStop) log_if_read_back(question);
  MachineFiles::Result result = ask_machine();
  log({kind, path, number, version, result.error, result.bytes});
  Answer& answer = answers_[question] = {-result.error, {}, std::move(result.bytes)};
  answer.bytes = answer.kept;
  if (may_change(kind, number)) answer.histories = {changes_->history()};
  return answer;
}

const GameIo::Answer& GameIo::find_again(const Question& question, Answer& first,
                                         const auto& ask_machine) {
  static const Answer unrecorded{ingame::kUnrecorded};
  const uint64_t history = changes_->history();
  if (const auto found = changed_answers_.find({question, history});
      found != changed_answers_.end())
    return found->second;
  if (!first.has_changed &&
      (!acts() || first.histories.empty() || first.histories.back() == history))
    return first;
  if (!is_live_) {
    unrecorded_ = describe(question.kind, question.path, true);
    return unrecorded;
  }
  const MachineFiles::Result result = ask_machine();
  if (!first.has_changed && -result.error == first.error && result.bytes == first.bytes) {
    first.histories.push_back(history);
    return first;
  }
  first.has_changed = true;
  for (const uint64_t earlier : std::exchange(first.histories, {}))
    keep_changed(question, earlier, static_cast<int>(-first.error), first.bytes);
  return keep_changed(question, history, result.error, result.bytes);
}

const GameIo::Answer& GameIo::keep_changed(const Question& question, uint64_t history, int error,
                                           BytesView bytes) {
  note_newer_feature();
  Bytes buffer;
  log(pack_changed(
      {{question.kind, question.path, question.number, question.version, error, bytes}, history},
      buffer));
  Answer& answer = changed_answers_[{question, history}] = {-error, {}, Bytes(bytes)};
  answer.bytes = answer.kept;
  return answer;
}

const GameIo::Answer& GameIo::look_up(ReadingKind kind, const char* path, uint64_t number,
                                      const auto& ask_machine) {
  return find({kind, path, changes_->version_of(path), number}, ask_machine, IfUnrecorded::kStop);
}

// A path may have been given to another file since this one was opened, by the game or between
// steps. So an open file shares answers with its path only if nothing can have happened since.
uint64_t GameIo::version_of(const char* path, const FileHandle* file) const {
  const uint64_t version = changes_->version_of(path);
  if (file == nullptr) return version;
  const auto opened = progress_.opened_versions.find(file->slot);
  if (opened != progress_.opened_versions.end() && opened->second == version) return version;
  constexpr uint64_t kApart = 2;  // A file's making adds 1 to its version.
  const auto successors = progress_.successors.find(file->slot);
  const uint64_t earlier = successors != progress_.successors.end() ? successors->second : 0;
  const int32_t slot = held_files_ ? held_files_->live_slot_of(*file) : file->slot;
  return version + kApart * (earlier * FileHandle::kCount + slot + 1);
}

bool GameIo::may_lack_folder(const char* path) {
  if (!unknown_files_ || usual_ || unknown_files_->has_folder_for(path)) return false;
  unrecorded_ =
      fmt::format("makes {} in a folder that the live room may not have had", printable(path));
  return true;
}

// A patch may open a log that the live room did not, and that is taken to work if its folder is
// there.
int64_t GameIo::open(const char* path, const FileHandle& file, unsigned permissions) {
  const int live_error = acts() ? machine_->open(path, file, permissions).error : 0;
  const auto opened = [&] {
    return acts() ? MachineFiles::Result{live_error} : machine_->open(path, file, permissions);
  };
  if ((file.flags & O_CREAT) == 0) {
    return look_up(ReadingKind::kOpen, path, file.flags, opened).error;
  }
  // Only its folder matters, or a log that is opened for each line would be recorded as often.
  const std::string_view whole(path);
  const bool is_exclusive = (file.flags & O_EXCL) != 0;
  const uint64_t version =
      changes_->version_of(is_exclusive ? whole : whole.substr(0, whole.rfind('/') + 1));
  const Question question{ReadingKind::kOpen, path, version, static_cast<uint64_t>(file.flags)};
  if (!answers_.contains(question) && may_lack_folder(path)) return ingame::kUnrecorded;
  bool may_succeed = !is_exclusive;
  const bool is_foreseen = usual_ && (!answers_.contains(question) || changes_->has_departed(path));
  if (const auto has_folder = is_foreseen ? known_files_->has_folder_for(path) : std::nullopt) {
    if (!*has_folder) return -ENOENT;
    if (const auto rooms = answers_.find(question);
        rooms != answers_.end() && rooms->second.error == -ENOENT)
      answers_.erase(rooms);
  }
  if (is_exclusive && is_foreseen) {
    const std::optional<bool> exists =
        known_files_->exists(path) == false ? std::optional(false) : own_files_.exists(path);
    const bool is_older = exists == false && !own_files_.has_left_there(path).has_value() &&
                          known_files_->exists(path) == true;
    if (exists == true || (is_older && !known_files_->was_only_made(path))) return -EEXIST;
    may_succeed = (exists && !is_older) || has_just_drawn_;
    if (may_succeed) answers_.erase(question);
  }
  const int64_t error =
      find(question, opened, may_succeed ? IfUnrecorded::kSucceed : IfUnrecorded::kStop).error;
  if (error == 0) changes_->note_name(path);
  if (error == 0 && usual_) own_files_.note(path, true);
  return error;
}

// The file may have changed since, and a re-run will have what the log has.
void GameIo::recall(Answer& run, const char* path, const FileHandle& file, uint64_t offset) {
  const uint64_t size = std::exchange(run.released_bytes, 0);
  std::optional<Bytes> logged;
  if (log_.recall) logged = log_.recall(logged_bytes_ - run.end_in_log + size, size);
  run.kept = logged ? std::move(*logged) : machine_->read(path, file, offset, size).bytes;
  run.bytes = run.kept;
}

GameIo::UnsettledRun* GameIo::unsettled_run(const Question& question) {
  const auto found = std::ranges::find(unsettled_runs_, question, &UnsettledRun::question);
  return found != unsettled_runs_.end() ? &*found : nullptr;
}

// Runs never overlap, and an empty one is the file's end.
int64_t GameIo::move_cursor(const char* path, const FileHandle& file, uint64_t offset,
                            uint64_t size) {
  look_for_link(path);
  Question wanted{ReadingKind::kBytes, path, version_of(path, &file), offset};
  const auto is_of_file = [&](const Question& other) {
    return other.kind == wanted.kind && other.version == wanted.version &&
           other.path == wanted.path;
  };
  uint64_t length = std::clamp(size, kShortestRunBytes, kLongestRunBytes);
  const auto next = answers_.upper_bound(wanted);
  if (next != answers_.begin() && is_of_file(std::prev(next)->first)) {
    const auto& [question, run] = *std::prev(next);
    const UnsettledRun* const unsettled = unsettled_run(question);
    const bool skips = unsettled != nullptr && offset > question.number + unsettled->taken_bytes;
    if (skips) settle_runs();
    const uint64_t end = question.number + run.size();
    if (offset < end || (run.size() == 0 && run.error == 0)) wanted.number = question.number;
    if (offset == end) length = std::clamp(2 * run.size(), length, kLongestRunBytes);
  }
  if (next != answers_.end() && is_of_file(next->first))
    length = std::min(length, next->first.number - offset);

  bool has_met_end = false;
  const auto read_run = [&] {
    MachineFiles::Result run = machine_->read(path, file, offset, length);
    has_met_end = !run.bytes.empty() && run.bytes.size() < length;
    return run;
  };
  const Answer& run = find(wanted, read_run, IfUnrecorded::kStop);
  if (run.released_bytes > 0) recall(answers_.at(wanted), path, file, wanted.number);
  cursor_ = {file.slot, wanted.number, offset, run.bytes, unsettled_run(wanted)};
  if (has_met_end) cursor_.unsettled->is_last = true;
  return run.error;
}

// A restored engine has opened the file again, and reads what it read when it first did.
bool GameIo::move_to_held_bytes(const char* path, const FileHandle& file, uint64_t offset) {
  const auto bytes = held_files_ ? held_files_->bytes_from(file, offset) : std::nullopt;
  if (!bytes || changes_->own_version_of(path) != 0 || changes_->has_departed(path) ||
      (unknown_files_ && unknown_files_->spoiler_of(ReadingKind::kBytes)))
    return false;
  unrecorded_.reset();
  cursor_ = {file.slot, offset, offset, *bytes};
  return true;
}

int64_t GameIo::read(const char* path, const FileHandle& file, uint64_t offset, void* to,
                     uint64_t size, bool stops_at_newline) {
  if (cursor_.slot != file.slot || cursor_.next_offset != offset ||
      offset >= cursor_.run_offset + cursor_.run.size()) {
    const int64_t error = move_cursor(path, file, offset, size);
    if (error < 0 && !(error == ingame::kUnrecorded && move_to_held_bytes(path, file, offset)))
      return error;
  }
  BytesView rest = from(cursor_.run, offset - cursor_.run_offset).substr(0, size);
  if (const size_t newline = stops_at_newline ? rest.find('\n') : rest.npos; newline != rest.npos)
    rest = rest.substr(0, newline + 1);
  const int64_t count = give(rest, to, size);
  cursor_.next_offset += count;
  if (held_files_ && is_live_) held_files_->note_read(file, offset, count);

  UnsettledRun* const run = cursor_.unsettled;
  if (run == nullptr) return count;
  run->taken_bytes = std::max(run->taken_bytes, cursor_.next_offset - cursor_.run_offset);
  // A patch that reads in other pieces may look for the end, though the live room did not.
  if (run->is_last && run->taken_bytes == cursor_.run.size()) {
    const Question end{ReadingKind::kBytes, path, run->question.version, cursor_.next_offset};
    find(end, [] { return MachineFiles::Result(); }, IfUnrecorded::kStop);
  }
  return count;
}

// What other processes do goes by the order of the looks, and is logged only if they have done
// anything. What the game does itself goes by its version, as any read does.
int64_t GameIo::read_shared(const char* path, const FileHandle& file, uint64_t number, void* page,
                            uint64_t size) {
  note_newer_feature();
  const bool follows_own_change = number % 2 != 0;
  const uint64_t looks = progress_.shared_looks[{path, number}]++;
  const Question question{ReadingKind::kShared, path,
                          looks + (follows_own_change ? version_of(path, &file) : 0), number};
  Bytes now = acts() ? machine_->read(path, file, number - number % 2, size).bytes : Bytes();
  if (BytesView(static_cast<char*>(page), size).starts_with(now)) now.clear();
  if (now.empty() && !follows_own_change && !answers_.contains(question)) return 0;
  const Answer& answer =
      find(question, [&] { return MachineFiles::Result{0, now}; }, IfUnrecorded::kStop);
  return answer.error < 0 ? answer.error : give(answer.bytes, page, size);
}

// They go by their order in the step, and by their size.
int64_t GameIo::read_device(const char* path, const FileHandle* file, void* to, uint64_t size) {
  size = std::min(size, kLongestRunBytes);
  const Answer& bytes = find(
      {ReadingKind::kDevice, path, size, progress_.device_reads[path]++},
      [&] { return machine_->read_device(path, file, size); }, IfUnrecorded::kStop);
  return bytes.error < 0 ? bytes.error : give(bytes.bytes, to, size);
}

// One pass has one listing in a step, so that a game may remove what it is given.
const GameIo::Answer& GameIo::listing_for(const char* path, const FileHandle& folder,
                                          uint64_t offset) {
  Listing& listing = progress_.listings[folder.slot];
  if (offset == 0) listing.version = changes_->version_of_listing(path);
  if (offset == 0 || listing.path != path) {
    listing.path = path;
    listing.entries = &find(
        {ReadingKind::kFolder, path, listing.version, 0},
        [&] { return machine_->list(path, folder); }, IfUnrecorded::kStop);
    if (!known_files_) return *listing.entries;
    if (listing.entries->error == 0) {
      known_files_->learn(
          {.kind = ReadingKind::kFolder, .path = path, .answer = listing.entries->bytes});
    } else if (auto known = known_files_->list(path); known && unrecorded_) {
      unrecorded_.reset();
      listing.known.bytes = listing.known.kept = std::move(known->bytes);
      listing.entries = &listing.known;
    }
  }
  return *listing.entries;
}

int64_t GameIo::list(const char* path, const FileHandle& folder, uint64_t offset, void* to,
                     uint64_t size) {
  const Answer& entries = listing_for(path, folder, offset);
  return entries.error < 0 ? entries.error : give(entry_at(entries.bytes, offset), to, size);
}

// `offset` is where it was in the listing that gave the name.
int64_t GameIo::place_after(const char* path, const FileHandle& folder, uint64_t offset,
                            std::string_view name) {
  if (progress_.listings[folder.slot].path == path) return static_cast<int64_t>(offset);
  const Answer& entries = listing_for(path, folder, offset);
  if (entries.error < 0) return entries.error;
  uint64_t place = 0;
  for (BytesView entry;
       !(entry = entry_at(entries.bytes, place)).empty() && entry.substr(1) <= name;)
    place += entry.size() + 1;
  if (place != offset) note_newer_feature();
  return static_cast<int64_t>(place);
}

// The machine is asked once in a step, or a re-run could not tell when the folder moved.
int64_t GameIo::where_is(const char* path, const FileHandle& folder, void* to, uint64_t size) {
  const Question question{ReadingKind::kMoved, path, 0, static_cast<uint64_t>(folder.slot)};
  if (!progress_.found_folders.insert(fmt::format("{} {}", folder.slot, path)).second) return 0;
  if (const auto moved = acts() ? machine_->new_path_of(path, folder) : std::nullopt;
      moved && moved->size() <= size) {
    note_newer_feature();
    keep({question.kind, path, question.number, 0, 0, *moved});
  }
  const auto found = answers_.find(question);
  return found != answers_.end() ? give(found->second.bytes, to, size) : 0;
}

int64_t GameIo::status(const char* path, const FileHandle* file, uint64_t number, void* to,
                       uint64_t size) {
  Question question{ReadingKind::kStatus, path, version_of(path, file), number};
  const bool is_of_append = file != nullptr && number >= ingame::kStatusOfAppend;
  if (!is_live_ && !answers_.contains(question)) {
    if (is_of_append) question.number = 0;  // As an older build asked.
    const auto held = held_files_ && file != nullptr ? held_files_->status_of(*file) : std::nullopt;
    if (held && !answers_.contains(question) && changes_->own_version_of(path) == 0)
      return std::min<int64_t>(give(*held, to, size), 0);
  }
  const auto ask = [&] {
    return is_of_append ? machine_->status_after_append(path, *file)
                        : machine_->status(path, file, number == 0);
  };
  const Answer& answer = find(question, ask, IfUnrecorded::kStop);
  give(answer.bytes, to, size);
  return answer.error;
}

// Only a failure is logged, so that a patch may sync where the room did not.
int64_t GameIo::sync(const char* path, const FileHandle& file) {
  const Question question{ReadingKind::kSync, path, 0, progress_.syncs[path]++};
  if (const int error = acts() ? machine_->sync(path, file).error : 0) {
    note_newer_feature();
    keep({question.kind, path, question.number, 0, error});
  }
  const auto failure = answers_.find(question);
  return failure != answers_.end() ? failure->second.error : 0;
}

// The step seems to start again, so the constructors ask the same questions as the first time.
void GameIo::repeat(bool begins) {
  if (begins == before_repeat_.has_value()) return;
  settle_runs();
  if (begins) {
    if (!changes_->is_empty()) note_newer_feature();
    auto none = std::make_unique<FileChanges>(*changes_);
    none->forget_step();
    before_repeat_.emplace(std::exchange(progress_, {}), std::exchange(changes_, std::move(none)));
  } else {
    std::tie(progress_, changes_) = std::move(*before_repeat_);
    before_repeat_.reset();
  }
}

int64_t GameIo::tell(ingame::Fact fact, const char* subject, void* to, uint64_t size) {
  const auto ask = [&] {
    if (!names_a_file(Request::kFact, static_cast<uint64_t>(fact)))
      return ask_machine(fact, subject);
    return ask_machine(fact, machine_->former_folders().to_read(subject).c_str());
  };
  const auto pass_on = [&](int64_t error, BytesView bytes) {
    give(bytes, to, size);
    return error < 0 ? error : static_cast<int64_t>(bytes.size());
  };
  // As a game loads, and in the log of a build that recorded nothing, there are no readings.
  if (!clock_) {
    const MachineFiles::Result result = ask();
    return pass_on(-result.error, result.bytes);
  }
  const Answer& answer = look_up(ReadingKind::kFact, subject, static_cast<uint64_t>(fact), ask);
  if (held_files_ && is_live_ && !names_a_file(Request::kFact, static_cast<uint64_t>(fact)))
    held_facts_.note(subject, fact, static_cast<int32_t>(-answer.error), answer.bytes);
  return pass_on(answer.error, answer.bytes);
}

// An answer holds only for a game that has taken and dropped the same locks before.
int64_t GameIo::lock(Request request, const char* path, const FileHandle& file, uint64_t operation,
                     ingame::LockedRange* range) {
  const auto act = [&] {
    return request == Request::kLock
               ? machine_->lock(path, file, static_cast<int>(operation))
               : machine_->lock_range(path, file, static_cast<int>(operation), *range);
  };
  const uint64_t details = range != nullptr ? XXH64(range, sizeof *range, operation) : operation;
  changes_->note_write(kLocks, std::nullopt, fmt::format("{} {} {};", details, file.slot, path));
  const Answer& answer =
      find({ReadingKind::kLock, kLocks, changes_->version_of(kLocks), 0}, act,
           usual_ && !own_files_.may_be_locked(file.slot, path) ? IfUnrecorded::kSucceed
                                                                : IfUnrecorded::kStop);
  const bool releases =
      range != nullptr ? range->type == F_UNLCK && range->length == 0 : (operation & LOCK_UN) != 0;
  if (usual_ && answer.error == 0)
    releases ? own_files_.note_release(file.slot) : own_files_.note_lock(file.slot, path);
  if (range != nullptr && answer.bytes.empty()) range->type = F_UNLCK;  // Nobody else has it.
  if (range != nullptr) give(answer.bytes, range, sizeof *range);
  // What the step read before may be stale now. An older room went on giving that.
  const Question asks_again{ReadingKind::kLock, kLocks, 0, 1};
  if (acts() && !answers_.contains(asks_again)) {
    note_newer_feature();
    keep({asks_again.kind, asks_again.path, asks_again.number});
  }
  if (answers_.contains(asks_again)) changes_->note_others_turn();
  return answer.error;
}

// The game has just asked for the source's status, so a re-run that gets here has the same source.
void GameIo::copy(const ingame::CopySource& source, const char* path, const FileHandle& file,
                  uint64_t offset, uint64_t size) {
  if (acts()) machine_->copy(source, path, file, offset, size);
  changes_->note_write(path, place_in(file, offset),
                       fmt::format("{} bytes at {} of {} in version {}", size, source.offset,
                                   source.path, changes_->version_of(source.path)));
}

// A patch may make a folder for its logs, and that is taken to work unless it is known not to.
int64_t GameIo::change(ReadingKind kind, const char* path, const std::string& subject,
                       uint64_t number, const auto& act) {
  const uint64_t version = changes_->version_of(subject);
  if (kind == ReadingKind::kMakeFolder && unknown_files_ && !usual_ &&
      !answers_.contains({kind, subject, version, number})) {
    if (may_lack_folder(path)) return ingame::kUnrecorded;
    if (!unknown_files_->note_folder(path)) return -EEXIST;
  }
  const auto otherwise =
      kind == ReadingKind::kMakeFolder || usual_ ? IfUnrecorded::kSucceed : IfUnrecorded::kStop;
  const Question question{kind, subject, version, number};
  const bool is_recorded = answers_.contains(question) &&
                           !changes_->has_departed(kind == ReadingKind::kRename ? subject : path);
  const std::optional<int> foreseen =
      usual_ && !is_recorded ? foreseen_error(question, path) : std::nullopt;
  const int64_t error = foreseen ? -*foreseen : find(question, act, otherwise).error;
  if (usual_ && is_recorded && kind != ReadingKind::kRename)
    known_files_->learn({kind, path, number, 0, static_cast<int32_t>(-error)});
  if (usual_ && kind == ReadingKind::kRemove && error == -ENOENT) own_files_.note(path, false);
  if (error != 0) return error;
  if (usual_ && kind == ReadingKind::kMakeFolder) {
    const bool is_free =
        known_files_->first().makes_new_folders && own_files_.exists(path) == false;
    known_files_->note_folder(path, number, is_recorded || foreseen || has_just_drawn_ || is_free);
  }
  changes_->note_change(path, fmt::format("{} {}", static_cast<int>(kind), version));
  if (usual_ && kind != ReadingKind::kChangeMode && kind != ReadingKind::kRename)
    own_files_.note(path, kind != ReadingKind::kRemove);
  if (unknown_files_ && (kind == ReadingKind::kRemove || kind == ReadingKind::kRename))
    unknown_files_->forget_folder(path);
  return 0;
}

int64_t GameIo::rename(const char* path, const char* new_path) {
  look_for_link(new_path);
  if (changes_->is_link(path)) changes_->note_link(new_path);
  const std::string paths = fmt::format("{}/{}", path, new_path);
  const uint64_t version = changes_->version_of(paths);
  const int64_t error = change(ReadingKind::kRename, path, paths, 0,
                               [&] { return machine_->rename(path, new_path); });
  if (error < 0) return error;
  if (usual_) own_files_.note_rename(path, new_path);
  changes_->note_change(
      new_path, fmt::format("{} {}{}", static_cast<int>(ReadingKind::kRename), version, path));
  return 0;
}

int64_t GameIo::make_link(const char* path, const char* target, bool is_hard) {
  const int64_t error =
      change(ReadingKind::kMakeLink, path, fmt::format("{}/{}", path, target), is_hard ? 1 : 0,
             [&] { return machine_->make_link(path, target, is_hard); });
  if (error < 0) return error;
  changes_->note_link(path);
  if (is_hard) changes_->note_link(target);
  return 0;
}

int64_t GameIo::change_folder(const char* path) {
  // An engine's load() sets its process up again. No room has logged that, and a re-run never
  // moves.
  if (!is_live_ && ingame::exchange().call == ingame::Call::kResume) return 0;
  const int64_t error = look_up(ReadingKind::kChangeFolder, path, 0, [&] {
                          return machine_->change_folder(path);
                        }).error;
  if (error < 0) return error;
  changes_->note_working_folder(path);
  if (usual_) own_files_.note_working_folder(path);
  progress_.seen_paths.clear();
  return 0;
}

int64_t GameIo::set_mask(const char* subject, unsigned mask) {
  if (!clock_) return umask(mask);  // As in tell().
  const Answer& before = find(
      {ReadingKind::kSetMask, subject, mask, progress_.masks_set++},
      [&] {
        Bytes bytes;
        ByteWriter(bytes).varint(umask(mask));
        return MachineFiles::Result{0, bytes};
      },
      IfUnrecorded::kStop);
  return before.error < 0 ? before.error
                          : static_cast<int64_t>(ByteReader(before.bytes).varint() & ACCESSPERMS);
}

// To FileChanges, a variable is a file with its value in it.
int64_t GameIo::set(const char* variable, const char* value, bool replaces) {
  const int64_t error =
      find(
          {ReadingKind::kSetVariable, variable, changes_->version_of(variable), 0},
          [&] { return set_variable(variable, value, replaces); }, IfUnrecorded::kSucceed)
          .error;
  if (error < 0) return error;
  held_facts_.forget(variable);
  changes_->note_write(variable, replaces ? 0 : 1,
                       value != nullptr ? fmt::format("={};", value) : ";");
  return 0;
}

std::string GameIo::take_over_from(const std::vector<std::string>& folders,
                                   const std::string& launch) {
  return machine_->former_folders().take_over_from(folders, launch);
}

int64_t GameIo::restore_folder(const char* path) {
  return -MachineFiles::outcome(chdir(machine_->former_folders().to_return_to(path).c_str())).error;
}

int64_t GameIo::restore_variable(const char* variable, const char* value, bool replaces) {
  if (value != nullptr) machine_->former_folders().add_value(value);
  return -set_variable(variable, value, replaces).error;
}

int64_t GameIo::log_state(const char* subject, BytesView state) {
  if (is_live_) log({ReadingKind::kFact, subject, kStateFact, 0, 0, state});
  return 0;
}

int64_t GameIo::recall_state(const char* subject, void* to, uint64_t size) const {
  const auto logged = answers_.find({ReadingKind::kFact, subject, 0, kStateFact});
  return logged != answers_.end() ? give(logged->second.bytes, to, size) : 0;
}

void GameIo::get_unfinished_results_from(ingame::PackResults* pack) {
  pack_results_ = pack;
  unfinished_results_.reserve(kMostUnfinishedResultBytes);
}

void GameIo::log_unfinished_results() {
  if (pack_results_ == nullptr || !log_.append || is_log_in_use_.test_and_set()) return;
  const auto [bytes, size] = pack_results_();
  if (size > 0 && size < kMostUnfinishedResultBytes / 2) {
    take_back_unfinished_results();
    append_reading(unfinished_results_, {ReadingKind::kFact, ingame::kResultsSubject, kStateFact, 0,
                                         0, BytesView(reinterpret_cast<const char*>(bytes), size)});
    log_.append(unfinished_results_);
  }
  is_log_in_use_.clear();
}

void GameIo::take_back_unfinished_results() {
  if (unfinished_results_.empty()) return;
  log_.take_back(unfinished_results_.size());
  unfinished_results_.clear();
}

void GameIo::log_failed_steps_results() {
  const auto [bytes, size] = pack_results_ != nullptr ? pack_results_() : ingame::PackedResults{};
  if (size > 0)
    answer(Request::kLogState, ingame::kResultsSubject, 0, const_cast<uint8_t*>(bytes), size,
           nullptr);
}

void GameIo::begin_results(ingame::ResultsStart& start) const {
  using enum ingame::ResultsStart::Source;
  if (is_live_) {
    start = {kProcessor, __builtin_ia32_rdtsc()};
  } else if (still_step_ == ingame::exchange().step) {
    start.source = kLogButStandStill;
  } else {
    start.source = invents_other_results_ ? kLogButInventOthers : kLog;
  }
}

// If the room opened the file in this step too, that is the likelier meaning.
bool GameIo::is_given_back(const char* path, const FileHandle& file) {
  if (!held_files_ || is_live_) return false;
  for (auto opened = answers_.lower_bound({ReadingKind::kOpen, path, 0, 0});
       opened != answers_.end() && opened->first.kind == ReadingKind::kOpen &&
       opened->first.path == path;
       ++opened) {
    if (opened->first.number == static_cast<uint64_t>(file.flags)) return false;
  }
  if (!held_files_->give_back(path, file)) return false;
  progress_.opened_versions.erase(file.slot);
  return true;
}

void GameIo::note_if_unknown(Request request, const char* path, const FileHandle& file) {
  if (!unknown_files_ || changes_->is_link(path)) return;
  if (request == Request::kOpen && (file.flags & O_CREAT) != 0) unknown_files_->note_creation(path);
  if (request == Request::kWrite || request == Request::kCopy || request == Request::kResize)
    unknown_files_->note_write(path);
}

int64_t GameIo::take_slot(const char* path, const FileHandle& file, unsigned permissions) {
  progress_.listings[file.slot].path.clear();
  if (is_given_back(path, file)) return 0;
  const int64_t error = open(path, file, permissions);
  progress_.opened_versions[file.slot] = changes_->version_of(path);
  if (error == 0) note_opened(path, file);
  return error;
}

void GameIo::note_opened(const char* path, const FileHandle& file) {
  if (held_files_) held_files_->note_open(path, file);
  if ((file.flags & O_TRUNC) != 0) changes_->note_write(path, UINT64_MAX, {});
  progress_.opened_versions[file.slot] = changes_->version_of(path);
}

// The slot may have had another file of that path in this step, whose answers are not this one's.
// An older room went on giving those, so the log says where it is to be asked again.
void GameIo::duplicate(const char* path, const FileHandle& file, int32_t original_slot) {
  if (acts()) machine_->duplicate(path, file, original_slot);
  progress_.opened_versions.erase(file.slot);
  own_files_.note_duplicate(file.slot, original_slot);
  const uint64_t version = version_of(path, &file);
  const auto has_answers = [&](ReadingKind kind) {
    const auto first = answers_.lower_bound({kind, path, version, 0});
    return first != answers_.end() && first->first.kind == kind && first->first.path == path &&
           first->first.version == version;
  };
  const Question asks_again{ReadingKind::kLock, path, version,
                            kFirstDuplicate + progress_.duplicates[file.slot]++};
  if (acts() && (has_answers(ReadingKind::kBytes) || has_answers(ReadingKind::kStatus))) {
    note_newer_feature();
    keep({asks_again.kind, path, asks_again.number, version});
  }
  if (answers_.contains(asks_again)) ++progress_.successors[file.slot];
}

void GameIo::follow(const char* path, const FileHandle& file) {
  if (acts()) machine_->follow(path, file);
  if (held_files_) held_files_->note_rename(path, file);
  note_newer_feature();
}

void GameIo::free_slot(const FileHandle& file, bool may_hold_lock) {
  settle_runs();  // In case the step crashes.
  if (!before_repeat_) machine_->close(file);
  if (held_files_) held_files_->note_close(file);
  own_files_.note_release(file.slot);
  if (may_hold_lock) changes_->note_write(kLocks, std::nullopt, fmt::format("{};", file.slot));
}

int64_t GameIo::answer(Request request, const char* path, uint64_t number, void* data,
                       uint64_t size, const FileHandle* file) {
  std::optional<LogInUse> in_use;
  if (pack_results_ != nullptr && request != Request::kSleep) {
    in_use.emplace(is_log_in_use_);
    take_back_unfinished_results();
  }
  if (request != Request::kRepeat) note_new_feature();
  if (usual_ && path != nullptr) add_usual_answers(path);
  int64_t result = answer_in_any_turn(request, path, number, data, size, file);
  has_just_drawn_ = request == Request::kReadDevice && file == nullptr;
  if (!known_files_) return result;
  if (result == ingame::kUnrecorded) {
    result = answer_from_known_files(request, path, number, data, size, file);
    if (result != ingame::kUnrecorded) unrecorded_.reset();
  } else {
    learn(request, path, number, data, size, file, result);
  }
  if (result == 0) note_done(request, path, number, data, size, file);
  return result;
}

int64_t GameIo::answer_in_any_turn(Request request, const char* path, uint64_t number, void* data,
                                   uint64_t size, const FileHandle* file) {
  int64_t result = answer_in_turn(request, path, number, data, size, file);
  if (result != ingame::kUnrecorded || !only_looks(request, file)) return result;
  // A patch may look on the other side of a lock. Nothing need have changed at that lock.
  const uint64_t now = changes_->others_turns();
  const std::optional<std::string> reason = unrecorded_;
  for (const uint64_t turns : other_turns_of(path)) {
    changes_->set_others_turns(turns);
    unrecorded_.reset();
    cursor_ = {};
    result = answer_in_turn(request, path, number, data, size, file);
    if (result != ingame::kUnrecorded) break;
  }
  changes_->set_others_turns(now);
  if (result == ingame::kUnrecorded) unrecorded_ = reason;
  return result;
}

// Those in which the room asked about the path: the earlier from the last, and then the later.
std::vector<uint64_t> GameIo::other_turns_of(const char* path) const {
  std::set<uint64_t> found;
  for (const auto& [question, answer] : answers_) {
    if (question.path != path) continue;
    if (const auto turns = changes_->turns_of(path, question.version)) found.insert(*turns);
  }
  const uint64_t now = changes_->others_turns();
  std::vector<uint64_t> turns(std::reverse_iterator(found.lower_bound(now)), found.rend());
  turns.insert(turns.end(), found.upper_bound(now), found.end());
  return turns;
}

int64_t GameIo::answer_in_turn(Request request, const char* path, uint64_t number, void* data,
                               uint64_t size, const FileHandle* file) {
  if (request == Request::kRead || request == Request::kReadLine)
    return read(path, *file, number, data, size, request == Request::kReadLine);
  cursor_ = {};
  if (names_a_file(request, number)) look_for_link(path);
  if (file != nullptr && names_a_file(request, number)) note_if_unknown(request, path, *file);
  switch (request) {
    case Request::kOpen:
      return take_slot(path, *file, number);
    case Request::kClose:
      free_slot(*file, number != 0);
      return 0;
    case Request::kStatus:
      return status(path, file, number, data, size);
    case Request::kAccess:
      return look_up(ReadingKind::kAccess, path, number,
                     [&] { return machine_->access(path, static_cast<int>(number)); })
          .error;
    case Request::kReadDevice:
      return read_device(path, file, data, size);
    case Request::kList:
      return list(path, *file, number, data, size);
    case Request::kReadShared:
      return read_shared(path, *file, number, data, size);
    case Request::kWrite:
    case Request::kWriteShared: {
      const BytesView bytes(static_cast<const char*>(data), size);
      if (acts() && request == Request::kWrite) machine_->write(path, *file, number, bytes);
      if (acts() && request != Request::kWrite) machine_->overwrite(path, *file, number, bytes);
      changes_->note_write(path, place_in(*file, number), bytes);
      return 0;
    }
    case Request::kCopy:
      copy(*static_cast<const ingame::CopySource*>(data), path, *file, number, size);
      return 0;
    case Request::kResize:
      if (acts()) machine_->resize(path, *file, number);
      changes_->note_write(path, UINT64_MAX, std::to_string(number));
      return 0;
    case Request::kDuplicate:
      duplicate(path, *file, static_cast<int32_t>(number));
      return 0;
    case Request::kLock:
    case Request::kLockRange:
      return lock(request, path, *file, number, static_cast<ingame::LockedRange*>(data));
    case Request::kMakeFolder:
      return change(ReadingKind::kMakeFolder, path, path, number,
                    [&] { return machine_->make_folder(path, number); });
    case Request::kRemove:
      return change(ReadingKind::kRemove, path, path, number,
                    [&] { return machine_->remove(path, static_cast<int>(number)); });
    case Request::kChangeMode:
      return change(ReadingKind::kChangeMode, path, path, number,
                    [&] { return machine_->change_mode(path, file, number); });
    case Request::kRename:
      return rename(path, static_cast<const char*>(data));
    case Request::kMakeLink:
      return make_link(path, static_cast<const char*>(data), number != 0);
    case Request::kChangeFolder:
      return change_folder(path);
    case Request::kSync:
      return sync(path, *file);
    case Request::kFollow:
      follow(path, *file);
      return 0;
    case Request::kWhereIs:
      return where_is(path, *file, data, size);
    case Request::kPlaceAfter:
      return place_after(path, *file, number, static_cast<const char*>(data));
    default:
      return answer_about_process(request, path, number, data, size);
  }
}

int64_t GameIo::answer_about_process(Request request, const char* path, uint64_t number, void* data,
                                     uint64_t size) {
  switch (request) {
    case Request::kClock:
      if (clock_) *static_cast<ingame::ClockReading*>(data) = {clock_->unix_us, clock_->age_us};
      return clock_ ? 0 : -ENODATA;
    case Request::kSetMask:
      return set_mask(path, number);
    case Request::kSetVariable:
      return set(path, static_cast<const char*>(data), number != 0);
    case Request::kFact:
      return tell(static_cast<ingame::Fact>(number), path, data, size);
    case Request::kRestoreSetting:
      if (!is_live_) return 0;
      return size == 0 ? restore_folder(path)
                       : restore_variable(path, static_cast<const char*>(data), number != 0);
    case Request::kLogState:
      return log_state(path, BytesView(static_cast<const char*>(data), size));
    case Request::kRecallState:
      return number != 0 && is_handled_by_game(static_cast<int>(number))
                 ? 0
                 : recall_state(path, data, size);
    case Request::kBeginResults:
      begin_results(*static_cast<ingame::ResultsStart*>(data));
      return 0;
    case Request::kReportResults:
      log({ReadingKind::kFact, path, number});
      return 0;
    case Request::kRepeat:
      repeat(number != 0);
      return 0;
    case Request::kSleep:
      return sleep_through_signals(static_cast<const timespec*>(data));
    default:
      return -ENOSYS;
  }
}

}  // namespace tickrec::game
