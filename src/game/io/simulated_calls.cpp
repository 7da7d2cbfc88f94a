#include "game/io/simulated_calls.hpp"

#include <fmt/format.h>
#include <sys/file.h>

#include <cerrno>
#include <cstring>

#include "base/text.hpp"
#include "game/io/calls.hpp"

namespace tickrec::game::simulated {
namespace {

using ingame::Request;
using Outcome = std::optional<int64_t>;

Outcome outcome_of(std::optional<int> error) { return error ? Outcome(-*error) : std::nullopt; }

Outcome refuse_to_make(SimulatedIo& io, const IoCall& call, const char* why) {
  io.state.unrecorded = fmt::format("makes {}{}", printable(call.path), why);
  return std::nullopt;
}

std::optional<bool> has_folder_for(SimulatedIo& io, const char* path) {
  if (KnownFiles* const disk = io.disk()) return disk->has_folder_for(path);
  return io.unknown_files()->has_folder_for(path) ? std::optional(true) : std::nullopt;
}

// Tells the disk of other plays what the game has just been told, in `bytes` of its data.
void learn(SimulatedIo& io, ReadingKind kind, const IoCall& call, int64_t result,
           uint64_t bytes = 0) {
  if (io.disk() == nullptr) return;
  const auto error = static_cast<int32_t>(std::max<int64_t>(-result, 0));
  io.disk()->learn(
      {kind, call.path, call.number, 0, error, BytesView(call.text(), error == 0 ? bytes : 0)},
      call.file);
}

}  // namespace

Outcome open(SimulatedIo& io, const IoCall& call) {
  if (io.disk() == nullptr) return std::nullopt;
  return outcome_of(io.disk()->error_of_open(call.path, call.file->flags));
}

// It works whether or not the file is there, so only its folder has to be known.
Outcome make_file(SimulatedIo& io, const IoCall& call) {
  if (io.disk() != nullptr && io.disk()->error_of_open(call.path, O_WRONLY) == EISDIR)
    return -EISDIR;
  const std::optional<bool> has_folder = has_folder_for(io, call.path);
  if (!has_folder)
    return refuse_to_make(io, call, " in a folder that the live room may not have had");
  return *has_folder ? 0 : -ENOENT;
}

// Of anything whose name must be free.
Outcome make_name(SimulatedIo& io, const IoCall& call) {
  KnownFiles* const disk = io.disk();
  std::optional<bool> exists;
  if (disk != nullptr) exists = disk->exists(call.path);
  if (disk == nullptr && io.unknown_files()->is_there(call.path)) exists = true;
  if (exists == true) return -EEXIST;
  if (const Outcome in_folder = make_file(io, call); in_folder != 0) return in_folder;
  // A random name that is taken is only drawn again.
  if (exists == false || (disk != nullptr && io.has_just_drawn())) return 0;
  return refuse_to_make(io, call, ", and the recording does not show whether that name is free");
}

Outcome make_new_file(SimulatedIo& io, const IoCall& call) {
  return io.disk() != nullptr ? make_name(io, call) : std::nullopt;
}

Outcome make_link(SimulatedIo& io, const IoCall& call) {
  const bool is_hard = call.number != 0;
  if (io.disk() == nullptr || (is_hard && io.disk()->exists(call.text()) != true))
    return std::nullopt;
  return make_name(io, call);
}

Outcome status(SimulatedIo& io, const IoCall& call) {
  const auto known = io.disk() != nullptr ? io.disk()->status(call.path, call.file) : std::nullopt;
  if (!known) return std::nullopt;
  call.give(known->bytes);
  return -known->error;
}

Outcome access(SimulatedIo& io, const IoCall& call) {
  if (io.disk() == nullptr) return std::nullopt;
  return outcome_of(io.disk()->error_of_access(call.path, static_cast<int>(call.number)));
}

Outcome read(SimulatedIo& io, const IoCall& call) {
  if (io.disk() == nullptr) return std::nullopt;
  io.state.cursor = {};
  const auto last = call.request == Request::kReadLine ? std::optional('\n') : std::nullopt;
  const auto bytes = io.disk()->read(call.path, *call.file, call.number, call.size, last);
  return bytes ? Outcome(call.give(*bytes)) : std::nullopt;
}

Outcome list(SimulatedIo& io, const IoCall& call) {
  auto known = io.disk() != nullptr ? io.disk()->list(call.path) : std::nullopt;
  if (!known) return std::nullopt;
  IoState::Listing& listing = io.state.progress.listings[call.file->slot];
  listing.entries = &listing.simulated.keep({0, std::move(known->bytes)});
  listing.is_fresh = false;
  return call.request == Request::kList
             ? call.give(calls::entry_at(listing.entries->bytes, call.number))
             : calls::place_in(listing.entries->bytes, call.text());
}

Outcome remove(SimulatedIo& io, const IoCall& call) {
  if (io.disk() == nullptr) return std::nullopt;
  return outcome_of(io.disk()->error_of_removal(call.path, static_cast<int>(call.number)));
}

Outcome rename(SimulatedIo& io, const IoCall& call) {
  if (io.disk() == nullptr) return std::nullopt;
  return outcome_of(io.disk()->error_of_rename(call.path, call.text()));
}

Outcome change_mode(SimulatedIo& io, const IoCall& call) {
  if (io.disk() == nullptr) return std::nullopt;
  return call.file != nullptr ? 0 : outcome_of(io.disk()->error_of_access(call.path, F_OK));
}

Outcome lock(SimulatedIo& io, const IoCall& call) {
  if (io.disk() == nullptr || io.disk()->may_be_locked(call.path, *call.file)) return std::nullopt;
  if (call.request == Request::kLockRange && (call.number == F_GETLK || call.number == F_OFD_GETLK))
    static_cast<ingame::LockedRange*>(call.data)->type = F_UNLCK;
  return 0;
}

// As setenv(). The path is a dollar sign and the name.
Outcome set_variable(SimulatedIo& /*io*/, const IoCall& call) {
  return call.path[1] == '\0' || std::strchr(call.path, '=') != nullptr ? -EINVAL : 0;
}

void model_open(SimulatedIo& io, const IoCall& call, int64_t result) {
  if (io.unknown_files() != nullptr && (call.file->flags & O_CREAT) != 0 &&
      !io.state.changes.is_link(call.path))
    io.unknown_files()->note_creation(call.path);
  learn(io, ReadingKind::kOpen,
        {.path = call.path, .number = static_cast<uint64_t>(call.file->flags)}, result);
  if (io.disk() != nullptr && result == 0) io.disk()->note_open(call.path, *call.file, call.number);
}

void model_close(SimulatedIo& io, const IoCall& call, int64_t /*result*/) {
  if (io.disk() != nullptr) io.disk()->note_close(*call.file);
}

void model_duplicate(SimulatedIo& io, const IoCall& call, int64_t /*result*/) {
  if (io.disk() != nullptr)
    io.disk()->note_duplicate(call.path, *call.file, static_cast<int32_t>(call.number));
}

void model_status(SimulatedIo& io, const IoCall& call, int64_t result) {
  if (call.file == nullptr || call.number == 0)
    learn(io, ReadingKind::kStatus, call, result, call.size);
}

void model_access(SimulatedIo& io, const IoCall& call, int64_t result) {
  learn(io, ReadingKind::kAccess, call, result);
}

void model_read(SimulatedIo& io, const IoCall& call, int64_t result) {
  learn(io, ReadingKind::kBytes, call, result, result);
}

void model_list(SimulatedIo& io, const IoCall& call, int64_t result) {
  IoState::Listing& listing = io.state.progress.listings[call.file->slot];
  if (io.disk() == nullptr || !std::exchange(listing.is_fresh, false) || result < 0) return;
  io.disk()->learn(
      {.kind = ReadingKind::kFolder, .path = call.path, .answer = listing.entries->bytes});
}

void model_fact(SimulatedIo& io, const IoCall& call, int64_t result) {
  if (std::cmp_less_equal(result, call.size)) learn(io, ReadingKind::kFact, call, result, result);
}

void model_write(SimulatedIo& io, const IoCall& call, int64_t /*result*/) {
  if (io.unknown_files() != nullptr && call.request != Request::kWriteShared &&
      !io.state.changes.is_link(call.path))
    io.unknown_files()->note_write(call.path);
  KnownFiles* const disk = io.disk();
  if (disk == nullptr) return;
  if (call.request == Request::kResize) {
    disk->note_size(call.path, *call.file, call.number);
  } else if (call.request == Request::kWriteShared) {
    disk->note_overwrite(call.path, *call.file, call.number, call.bytes());
  } else {
    disk->note_write(call.path, *call.file, call.offset(),
                     call.request == Request::kCopy ? std::nullopt : std::optional(call.bytes()));
  }
}

void model_make_folder(SimulatedIo& io, const IoCall& call, int64_t result) {
  learn(io, ReadingKind::kMakeFolder, call, result);
  if (result != 0) return;
  if (io.unknown_files() != nullptr) io.unknown_files()->note_folder(call.path);
  if (io.disk() != nullptr) io.disk()->note_folder(call.path, call.number);
}

void model_make_link(SimulatedIo& io, const IoCall& call, int64_t result) {
  if (result == 0) io.note_link(call.path, {});
}

void model_remove(SimulatedIo& io, const IoCall& call, int64_t result) {
  learn(io, ReadingKind::kRemove, call, result);
  if (result != 0) return;
  if (io.unknown_files() != nullptr) io.unknown_files()->forget_folder(call.path);
  if (io.disk() != nullptr) io.disk()->note_removal(call.path);
}

void model_rename(SimulatedIo& io, const IoCall& call, int64_t result) {
  if (result != 0) return;
  if (io.unknown_files() != nullptr) io.unknown_files()->forget_folder(call.path);
  if (io.disk() != nullptr) io.disk()->note_rename(call.path, call.text());
}

void model_change_mode(SimulatedIo& io, const IoCall& call, int64_t result) {
  if (io.disk() != nullptr && result == 0) io.disk()->note_mode(call.path, call.file, call.number);
}

void model_change_folder(SimulatedIo& io, const IoCall& call, int64_t result) {
  if (io.disk() != nullptr && result == 0 && ingame::exchange().call != ingame::Call::kResume)
    io.disk()->note_working_folder(call.path);
}

void model_lock(SimulatedIo& io, const IoCall& call, int64_t result) {
  const auto* const range = static_cast<const ingame::LockedRange*>(call.data);
  const bool only_asks = range != nullptr && (call.number == F_GETLK || call.number == F_OFD_GETLK);
  if (io.disk() == nullptr || result != 0 || only_asks) return;
  const bool releases = range != nullptr ? range->type == F_UNLCK && range->length == 0
                                         : (call.number & LOCK_UN) != 0;
  io.disk()->note_lock(call.path, *call.file, !releases);
}

}  // namespace tickrec::game::simulated
