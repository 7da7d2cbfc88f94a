// How a game's requests reach KnownFiles, in steps that no room has played.
#include <cerrno>
#include <cstring>

#include "game/io/game_io.hpp"
#include "game/io/known_files.hpp"
#include "game/io/requests.hpp"

namespace tickrec::game {

using ingame::FileHandle;
using ingame::Request;

// Of a change that the room did not make just so. A guard that the game holds is in its way.
std::optional<int> GameIo::foreseen_error(const Question& change, const char* path) {
  if (change.kind == ReadingKind::kRemove)
    return known_files_->error_of_removal(path, static_cast<int>(change.number));
  if (change.kind == ReadingKind::kRename)
    return known_files_->error_of_rename(path, change.path.substr(std::strlen(path) + 1));
  if (change.kind != ReadingKind::kMakeFolder && change.kind != ReadingKind::kMakeLink)
    return std::nullopt;
  if (known_files_->has_folder_for(path) == false) return ENOENT;
  if (known_files_->first().may_be_removed_by_others(path)) return std::nullopt;
  std::optional<bool> exists = known_files_->exists(path);
  if (!exists) exists = own_files_.has_left_there(path);
  return exists ? std::optional(*exists ? EEXIST : 0) : std::nullopt;
}

int64_t GameIo::answer_from_known_files(Request request, const char* path, uint64_t number,
                                        void* data, uint64_t size, const FileHandle* file) {
  std::optional<int> error;
  if (request == Request::kOpen) {
    error = known_files_->error_of_open(path, file->flags);
    if (error == 0) note_opened(path, *file);
  } else if (request == Request::kAccess) {
    error = known_files_->error_of_access(path, static_cast<int>(number));
  } else if (request == Request::kStatus) {
    if (const auto status = known_files_->status(path, file))
      give(status->bytes, data, size), error = status->error;
  } else if (request == Request::kRead || request == Request::kReadLine) {
    const auto last = request == Request::kReadLine ? std::optional('\n') : std::nullopt;
    cursor_ = {};
    if (const auto bytes = known_files_->read(path, *file, number, size, last))
      return give(*bytes, data, size);
  }
  return error ? -*error : ingame::kUnrecorded;
}

void GameIo::learn(Request request, const char* path, uint64_t number, const void* data,
                   uint64_t size, const FileHandle* file, int64_t result) {
  const auto error = static_cast<int32_t>(std::max<int64_t>(-result, 0));
  const auto bytes = [&](uint64_t count) {
    return BytesView(static_cast<const char*>(data), error == 0 ? count : 0);
  };
  if (request == Request::kOpen && (file->flags & O_CREAT) == 0) {
    known_files_->learn({ReadingKind::kOpen, path, static_cast<uint64_t>(file->flags), 0, error});
  } else if (request == Request::kAccess) {
    known_files_->learn({ReadingKind::kAccess, path, number, 0, error});
  } else if (request == Request::kStatus && (file == nullptr || number == 0)) {
    known_files_->learn({ReadingKind::kStatus, path, number, 0, error, bytes(size)}, file);
  } else if (request == Request::kRead || request == Request::kReadLine) {
    known_files_->learn({ReadingKind::kBytes, path, number, 0, error, bytes(result)}, file);
  }
}

void GameIo::note_done(Request request, const char* path, uint64_t number, const void* data,
                       uint64_t size, const FileHandle* file) {
  constexpr int64_t kMicrosecondNs = 1000;
  KnownFiles& known = *known_files_;
  if (clock_) known.set_time(clock_->unix_us * kMicrosecondNs);
  const auto* const text = static_cast<const char*>(data);
  switch (request) {
    case Request::kOpen:
      return known.note_open(path, *file, number);
    case Request::kDuplicate:
      return known.note_duplicate(path, *file, static_cast<int32_t>(number));
    case Request::kClose:
      return known.note_close(*file);
    case Request::kWrite:
      return known.note_write(path, *file, place_in(*file, number), BytesView(text, size));
    case Request::kWriteShared:
      return known.note_overwrite(path, *file, number, BytesView(text, size));
    case Request::kCopy:
      return known.note_write(path, *file, place_in(*file, number), std::nullopt);
    case Request::kResize:
      return known.note_size(path, *file, number);
    case Request::kChangeMode:
      return known.note_mode(path, file, number);
    case Request::kRemove:
      return known.note_removal(path);
    case Request::kRename:
      return known.note_rename(path, text);
    case Request::kMakeLink:
      return known.note_link();
    case Request::kChangeFolder:
      if (ingame::exchange().call != ingame::Call::kResume) known.note_working_folder(path);
      return;
    default:
      return;
  }
}

}  // namespace tickrec::game
