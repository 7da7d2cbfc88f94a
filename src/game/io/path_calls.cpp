// Calls that go by a path alone, and open nothing.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.hpp"
#include "game/io/calls.hpp"
#include "game/io/folder_names.hpp"

namespace tickrec::game::calls {
namespace {

using ingame::Request;

// In a step. Each costs three system calls.
constexpr uint64_t kMostFoldersNamed = 4;

// Its path is the call's, or both of them.
IoQuestion question_of_change(const IoState& state, const IoCall& call) {
  const auto question = [&](ReadingKind kind, std::string subject, uint64_t number) {
    const uint64_t version = state.changes.version_of(subject);
    return IoQuestion{kind, std::move(subject), version, number};
  };
  const auto both_paths = [&] { return fmt::format("{}/{}", call.path, call.text()); };
  switch (call.request) {
    case Request::kMakeFolder:
      return question(ReadingKind::kMakeFolder, call.path, call.number);
    case Request::kRemove:
      return question(ReadingKind::kRemove, call.path, call.number);
    case Request::kRename:
      return question(ReadingKind::kRename, both_paths(), 0);
    case Request::kMakeLink:
      return question(ReadingKind::kMakeLink, both_paths(), call.number != 0 ? 1 : 0);
    default:
      TICKREC_ASSERT(call.request == Request::kChangeMode);
      return question(ReadingKind::kChangeMode, call.path, call.number);
  }
}

int64_t change(IoSource& io, const IoCall& call, const auto& act,
               IoSource::Asked asked = IoSource::Asked::kLook) {
  return io.ask(question_of_change(io.state, call), act, asked).error;
}

std::string words_for(const IoQuestion& change) {
  return fmt::format("{} {}", static_cast<int>(change.kind), change.version);
}

// The game gets a file in memory, with whatever it could read of the real one.
int64_t pretend_to_open(const char* path, int flags) {
  struct stat found{};
  if (stat(path, &found) == 0 && !S_ISREG(found.st_mode)) return -ENOSYS;
  Fd copy(memfd_create("tickrec-unkept", MFD_CLOEXEC));
  if (!copy) return -errno;
  if ((flags & O_ACCMODE) != O_WRONLY && (flags & O_TRUNC) == 0) {
    const Fd original(::open(path, O_RDONLY | O_CLOEXEC));
    while (original && sendfile(copy.get(), original.get(), nullptr, found.st_size) > 0) {
    }
    lseek(copy.get(), 0, SEEK_SET);
  }
  return copy.release();
}

}  // namespace

int64_t constructors_change(IoSource& io, const IoCall& call) {
  const auto request = static_cast<Request>(call.size);
  MachineFiles& machine = io.state.machine;
  if (io.state.is_served)
    return request == Request::kOpen ? pretend_to_open(call.path, call.file->flags) : 0;
  if (!machine.former_folders().is_in_use()) return -ENOSYS;
  switch (request) {
    case Request::kOpen:
      return machine.open_for_process(call.path, call.file->flags, call.number);
    case Request::kMakeFolder:
      return -machine.make_folder(call.path, call.number).error;
    case Request::kRemove:
      return -machine.remove(call.path, static_cast<int>(call.number)).error;
    case Request::kRename:
      return -machine.rename(call.path, call.text()).error;
    case Request::kMakeLink:
      return -machine.make_link(call.path, call.text(), call.number != 0).error;
    case Request::kChangeMode:
      return -machine.change_mode(call.path, nullptr, call.number).error;
    default:
      return -EINVAL;
  }
}

void look_for_link(IoSource& io, const char* path) {
  IoState& state = io.state;
  if (state.progress.seen_paths.contains(path)) return;
  const std::string& whole = *state.progress.seen_paths.emplace(path).first;
  if (const size_t slash = whole.rfind('/'); slash != whole.npos && slash > 0)
    look_for_link(io, whole.substr(0, slash).c_str());
  // It may have been something else in the step's earlier working folders.
  const uint64_t folder = state.changes.version_of_working_folder();
  const MachineFiles* const machine = io.machine();
  if (machine != nullptr && machine->is_link(path)) {
    if (folder != 0) io.note_newer_feature();
    io.keep({ReadingKind::kLink, path, 0, folder, 0, machine->names_behind_link(path)});
  }
  // An older log has 0 for every folder.
  auto link = state.answers.find({ReadingKind::kLink, path, folder, 0});
  if (link == state.answers.end() && !io.is_live())
    link = state.answers.find({ReadingKind::kLink, path, 0, 0});
  if (link == state.answers.end()) return;
  state.changes.note_link(path, link->second.bytes);
  io.note_link(path, link->second.bytes);
}

void log_names_beside(IoSource& io, const char* path) {
  IoState& state = io.state;
  const MachineFiles* const machine = io.machine();
  if (machine == nullptr || state.progress.folders_named == kMostFoldersNamed) return;
  std::string_view name = path;
  while (name.size() > 1 && name.ends_with('/')) name.remove_suffix(1);
  const size_t slash = name.rfind('/');
  const std::string folder(slash == name.npos ? "." : name.substr(0, std::max<size_t>(slash, 1)));
  if (state.changes.own_version_of(folder) != 0 ||
      state.answers.contains({ReadingKind::kFact, folder, 0, folder_names::kFact}))
    return;
  ++state.progress.folders_named;
  const MachineFiles::Result names = machine->names_in(folder.c_str());
  io.keep({ReadingKind::kFact, folder, folder_names::kFact, 0, names.error, names.bytes});
}

int64_t access(IoSource& io, const IoCall& call) {
  const auto ask = [&] {
    return io.state.machine.access(call.path, static_cast<int>(call.number));
  };
  return io.look_up(ReadingKind::kAccess, call.path, call.number, ask).error;
}

int64_t make_folder(IoSource& io, const IoCall& call) {
  // Many games make sure of a folder in every step, and then make nothing.
  if (MachineFiles* const machine = io.machine();
      machine != nullptr && machine->access(call.path, F_OK).error != 0)
    log_names_beside(io, call.path);
  return change(
      io, call, [&] { return io.state.machine.make_folder(call.path, call.number); },
      IoSource::Asked::kChange);
}

int64_t remove(IoSource& io, const IoCall& call) {
  return change(io, call,
                [&] { return io.state.machine.remove(call.path, static_cast<int>(call.number)); });
}

int64_t change_mode(IoSource& io, const IoCall& call) {
  return change(io, call,
                [&] { return io.state.machine.change_mode(call.path, call.file, call.number); });
}

void note_change(IoSource& io, const IoCall& call) {
  io.state.changes.note_change(call.path, words_for(question_of_change(io.state, call)));
}

int64_t rename(IoSource& io, const IoCall& call) {
  look_for_link(io, call.text());
  if (io.state.changes.is_link(call.path)) io.state.changes.note_link(call.text());
  log_names_beside(io, call.text());
  return change(io, call, [&] { return io.state.machine.rename(call.path, call.text()); });
}

void note_rename(IoSource& io, const IoCall& call) {
  const std::string words = words_for(question_of_change(io.state, call));
  io.state.changes.note_change(call.path, words);
  io.state.changes.note_change(call.text(), words + call.path);
}

int64_t make_link(IoSource& io, const IoCall& call) {
  log_names_beside(io, call.path);
  return change(io, call, [&] {
    return io.state.machine.make_link(call.path, call.text(), call.number != 0);
  });
}

void note_link(IoSource& io, const IoCall& call) {
  note_change(io, call);
  io.state.changes.note_link(call.path);
  const bool is_hard = call.number != 0;
  if (is_hard) io.state.changes.note_link(call.text());
}

int64_t change_folder(IoSource& io, const IoCall& call) {
  // An engine's load() sets its process up again. No room has logged that, and a re-run never
  // moves.
  if (!io.is_live() && ingame::exchange().call == ingame::Call::kResume) return 0;
  const auto enter = [&] { return io.state.machine.change_folder(call.path); };
  const int64_t error = io.look_up(ReadingKind::kChangeFolder, call.path, 0, enter).error;
  if (error < 0) return error;
  io.state.changes.note_working_folder(call.path);
  io.state.progress.seen_paths.clear();
  return 0;
}

}  // namespace tickrec::game::calls
