// Calls that open a file, or that use an open one for anything but reading.
#include <fmt/format.h>

#include "game/io/calls.hpp"

namespace tickrec::game::calls {
namespace {

using ingame::FileHandle;
using ingame::Request;

// To FileChanges, this is a file in which the game lists what it does to locks.
constexpr const char* kLocks = "its locks";
// The numbers of a kLock reading from here on are about duplicates: see duplicate().
constexpr uint64_t kFirstDuplicate = 2;

// If the room opened the file in this step too, that is the likelier meaning.
bool is_given_back(IoSource& io, const char* path, const FileHandle& file) {
  IoState& state = io.state;
  if (!state.held_files || io.is_live()) return false;
  for (auto opened = state.answers.lower_bound({ReadingKind::kOpen, path, 0, 0});
       opened != state.answers.end() && opened->first.kind == ReadingKind::kOpen &&
       opened->first.path == path;
       ++opened) {
    if (opened->first.number == static_cast<uint64_t>(file.flags)) return false;
  }
  return state.held_files->give_back(path, file);
}

// A live room needs a descriptor each time, though it logs only the first.
int64_t take_slot(IoSource& io, const IoCall& call, uint64_t version, IoSource::Asked asked) {
  IoState& state = io.state;
  const FileHandle& file = *call.file;
  state.progress.listings[file.slot].path.clear();
  if (is_given_back(io, call.path, file)) {
    state.progress.opened_versions.erase(file.slot);
    return 0;
  }
  const auto open_it = [&] { return state.machine.open(call.path, file, call.number); };
  const auto opened = io.machine() != nullptr ? std::optional(open_it()) : std::nullopt;
  state.progress.opened_versions[file.slot] = state.changes.version_of(call.path);
  return io
      .ask(
          {ReadingKind::kOpen, call.path, version, static_cast<uint64_t>(file.flags)},
          [&] { return opened ? *opened : open_it(); }, asked)
      .error;
}

}  // namespace

// A path may have been given to another file since this one was opened, by the game or between
// steps. So an open file shares answers with its path only if nothing can have happened since.
uint64_t version_of(const IoState& state, const char* path, const FileHandle* file) {
  const IoState::Progress& progress = state.progress;
  const uint64_t version = state.changes.version_of(path);
  if (file == nullptr) return version;
  const auto opened = progress.opened_versions.find(file->slot);
  if (opened != progress.opened_versions.end() && opened->second == version) return version;
  constexpr uint64_t kApart = 2;  // A file's making adds 1 to its version.
  const auto successors = progress.successors.find(file->slot);
  const uint64_t earlier = successors != progress.successors.end() ? successors->second : 0;
  const int32_t slot = state.held_files ? state.held_files->live_slot_of(*file) : file->slot;
  return version + kApart * (earlier * FileHandle::kCount + slot + 1);
}

int64_t open(IoSource& io, const IoCall& call) {
  return take_slot(io, call, io.state.changes.version_of(call.path), IoSource::Asked::kLook);
}

int64_t inherit(IoSource& io, const IoCall& call) {
  if (MachineFiles* const machine = io.machine()) machine->inherit(call.path, *call.file);
  return 0;
}

int64_t make_file(IoSource& io, const IoCall& call) {
  if ((call.file->flags & O_EXCL) != 0) {
    log_names_beside(io, call.path);
    return open(io, call);
  }
  // Only its folder matters, or a log that is opened for each line would be recorded as often.
  const std::string_view path(call.path);
  return take_slot(io, call, io.state.changes.version_of(path.substr(0, path.rfind('/') + 1)),
                   IoSource::Asked::kChange);
}

void note_open(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  const FileHandle& file = *call.file;
  if (!state.progress.opened_versions.contains(file.slot)) return;  // It was only given back.
  if ((file.flags & O_CREAT) != 0) state.changes.note_name(call.path);
  if (state.held_files) state.held_files->note_open(call.path, file);
  if ((file.flags & O_TRUNC) != 0) state.changes.note_write(call.path, UINT64_MAX, {});
  if ((file.flags & (O_CREAT | O_TRUNC)) != 0)
    state.progress.opened_versions[file.slot] = state.changes.version_of(call.path);
}

int64_t close(IoSource& io, const IoCall& call) {
  io.settle_runs();  // In case the step crashes.
  if (MachineFiles* const machine = io.machine()) machine->close(*call.file);
  if (io.state.held_files) io.state.held_files->note_close(*call.file);
  const bool may_hold_lock = call.number != 0;
  if (may_hold_lock)
    io.state.changes.note_write(kLocks, std::nullopt, fmt::format("{};", call.file->slot));
  return 0;
}

// The slot may have had another file of that path in this step, whose answers are not this one's.
// An older room went on giving those, so the log says where it is to be asked again.
int64_t duplicate(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  const FileHandle& file = *call.file;
  MachineFiles* const machine = io.machine();
  if (machine != nullptr) machine->duplicate(call.path, file, static_cast<int32_t>(call.number));
  state.progress.opened_versions.erase(file.slot);
  const uint64_t version = version_of(state, call.path, &file);
  const auto has_answers = [&](ReadingKind kind) {
    const auto first = state.answers.lower_bound({kind, call.path, version, 0});
    return first != state.answers.end() && first->first.kind == kind &&
           first->first.path == call.path && first->first.version == version;
  };
  const IoQuestion asks_again{ReadingKind::kLock, call.path, version,
                              kFirstDuplicate + state.progress.duplicates[file.slot]++};
  if (machine != nullptr &&
      (has_answers(ReadingKind::kBytes) || has_answers(ReadingKind::kStatus))) {
    io.note_newer_feature();
    io.keep({asks_again.kind, call.path, asks_again.number, version});
  }
  if (state.answers.contains(asks_again)) ++state.progress.successors[file.slot];
  return 0;
}

int64_t follow(IoSource& io, const IoCall& call) {
  if (MachineFiles* const machine = io.machine()) machine->follow(call.path, *call.file);
  if (io.state.held_files) io.state.held_files->note_rename(call.path, *call.file);
  io.note_newer_feature();
  return 0;
}

int64_t status(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  const FileHandle* const file = call.file;
  IoQuestion question{ReadingKind::kStatus, call.path, version_of(state, call.path, file),
                      call.number};
  const bool is_of_append = file != nullptr && call.number >= ingame::kStatusOfAppend;
  if (!io.is_live() && !state.answers.contains(question)) {
    if (is_of_append) question.number = 0;  // As an older build asked.
    const auto held =
        state.held_files && file != nullptr ? state.held_files->status_of(*file) : std::nullopt;
    if (held && !state.answers.contains(question) && state.changes.own_version_of(call.path) == 0)
      return std::min<int64_t>(call.give(*held), 0);
  }
  const IoAnswer& answer = io.ask(question, [&] {
    return is_of_append ? state.machine.status_after_append(call.path, *file)
                        : state.machine.status(call.path, file, call.number == 0);
  });
  call.give(answer.bytes);
  return answer.error;
}

int64_t write(IoSource& io, const IoCall& call) {
  if (MachineFiles* const machine = io.machine()) {
    call.request == Request::kWrite
        ? machine->write(call.path, *call.file, call.number, call.bytes())
        : machine->overwrite(call.path, *call.file, call.number, call.bytes());
  }
  io.state.changes.note_write(call.path, call.offset(), call.bytes());
  return 0;
}

// The game has just asked for the source's status, so a re-run that gets here has the same source.
int64_t copy(IoSource& io, const IoCall& call) {
  const auto& source = *static_cast<const ingame::CopySource*>(call.data);
  FileChanges& changes = io.state.changes;
  if (MachineFiles* const machine = io.machine())
    machine->copy(source, call.path, *call.file, call.number, call.size);
  changes.note_write(call.path, call.offset(),
                     fmt::format("{} bytes at {} of {} in version {}", call.size, source.offset,
                                 source.path, changes.version_of(source.path)));
  return 0;
}

int64_t resize(IoSource& io, const IoCall& call) {
  if (MachineFiles* const machine = io.machine())
    machine->resize(call.path, *call.file, call.number);
  io.state.changes.note_write(call.path, UINT64_MAX, std::to_string(call.number));
  return 0;
}

// Only a failure is logged, so that a patch may sync where the room did not.
int64_t sync(IoSource& io, const IoCall& call) {
  const IoQuestion question{ReadingKind::kSync, call.path, 0, io.state.progress.syncs[call.path]++};
  MachineFiles* const machine = io.machine();
  if (const int error =
          machine != nullptr ? machine->prepare_sync(call.path, *call.file)().error : 0) {
    io.note_newer_feature();
    io.keep({question.kind, call.path, question.number, 0, error});
  }
  const auto failure = io.state.answers.find(question);
  return failure != io.state.answers.end() ? failure->second.error : 0;
}

// An answer holds only for a game that has taken and dropped the same locks before.
int64_t lock(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  auto* const range = static_cast<ingame::LockedRange*>(call.data);
  const auto operation = static_cast<int>(call.number);
  const uint64_t details =
      range != nullptr ? XXH64(range, sizeof *range, call.number) : call.number;
  state.changes.note_write(kLocks, std::nullopt,
                           fmt::format("{} {} {};", details, call.file->slot, call.path));
  const IoAnswer& answer =
      io.ask({ReadingKind::kLock, kLocks, state.changes.version_of(kLocks), 0}, [&] {
        return call.request == Request::kLock
                   ? state.machine.lock(call.path, *call.file, operation)
                   : state.machine.lock_range(call.path, *call.file, operation, *range);
      });
  if (range != nullptr && answer.bytes.empty() && answer.error != ingame::kUnrecorded)
    range->type = F_UNLCK;  // Nobody else has it.
  if (range != nullptr) IoCall{.data = range, .size = sizeof *range}.give(answer.bytes);
  // What the step read before may be stale now. An older room went on giving that.
  const IoQuestion asks_again{ReadingKind::kLock, kLocks, 0, 1};
  if (io.machine() != nullptr && !state.answers.contains(asks_again)) {
    io.note_newer_feature();
    io.keep({asks_again.kind, asks_again.path, asks_again.number});
  }
  if (state.answers.contains(asks_again)) state.changes.note_others_turn();
  return answer.error;
}

}  // namespace tickrec::game::calls
