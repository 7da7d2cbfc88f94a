#include "rerun/source/file_recording.hpp"

#include <fcntl.h>

#include <set>

#include "base/log.hpp"
#include "base/text.hpp"
#include "format/missing_log.hpp"

namespace tickrec::rerun {
namespace {

Fd open_regular_file(const std::filesystem::path& path) {
  if (!std::filesystem::is_regular_file(path)) {
    fail(Cause::kNotFound, "there is no file {}", printable(path.string()));
  }
  return {open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + printable(path.string())};
}

format::Archive read_archive(int fd, const std::filesystem::path& path) {
  const auto read_at = [fd](uint64_t offset, size_t size) {
    Bytes bytes(size, '\0');
    const ssize_t count = pread(fd, bytes.data(), size, static_cast<off_t>(offset));
    if (count < 0) fail_errno("read the archive");
    if (count != std::ssize(bytes)) fail(Cause::kDamaged, "the archive shrank while it was read");
    return bytes;
  };
  try {
    return {read_at, static_cast<uint64_t>(lseek(fd, 0, SEEK_END))};
  } catch (const Error& error) {
    fail(error.cause(), "{}: {}", printable(path.string()), error.what());
  }
}

// Not that of the last hold, which may be of what followed an earlier mark.
Bytes last_mark_of(const format::Archive& archive) {
  const auto last = std::ranges::max_element(archive.holds(), {}, [](const format::Hold& hold) {
    const format::MarkInfo& mark = hold.mark();
    return std::pair(mark.step(), mark.made_unix_ms());
  });
  return last == archive.holds().end() ? "" : last->mark().id();
}

Bytes mark_named(const format::Archive& archive, const std::string& prefix) {
  if (prefix.empty()) return last_mark_of(archive);
  std::set<Bytes> all, matching;
  for (const format::Hold& hold : archive.holds()) {
    all.insert(to_hex(hold.mark().id()));
    if (to_hex(hold.mark().id()).starts_with(prefix)) matching.insert(hold.mark().id());
  }
  if (matching.size() != 1) {
    fail(Cause::kNotFound, "{} of the file's marks start with {}; it has [{}]", matching.size(),
         printable(prefix), fmt::join(all, ", "));
  }
  return *matching.begin();
}

// Nothing is evicted from a file, but an export starts where its mark does.
Step first_logged_step(const format::Archive& archive) {
  Step first(UINT64_MAX);
  for (const format::Piece& piece : archive.pieces()) {
    if (piece.kind() == format::Piece::LOG) first = std::min(first, Step(piece.steps().first()));
  }
  return first;
}

// Damage counts as a loss, so that a re-run can do without a checkpoint that has a hole.
std::optional<format::Object> intact_object(const FileRecording& file, const ObjectId& id) {
  try {
    return file.object(id);
  } catch (const Error& error) {
    if (error.cause() != Cause::kDamaged) throw;
    log::warning("an object is left out", "why", error.what());
    return std::nullopt;
  }
}

}  // namespace

FileRecording::FileRecording(const std::filesystem::path& path, const std::string& mark)
    : file_(open_regular_file(path)), archive_(read_archive(file_.get(), path)) {
  if (const std::optional<uint64_t> offset = archive_.first_damage()) {
    log::warning("part of the recording is damaged, as by a power cut, and is left out", "file",
                 printable(path.string()), "from_byte", *offset);
  }
  if (archive_.kind() == format::ArchiveKind::kBackup)
    backup_.emplace(canonical(path).parent_path().parent_path());
  const Bytes id = mark_named(archive_, mark);
  std::vector<format::Hold> holds = archive_.holds();
  std::vector<format::Fact> facts = archive_.facts();
  std::erase_if(holds, [&](const format::Hold& hold) { return hold.mark().id() != id; });
  std::erase_if(facts, [&](const format::Fact& fact) { return fact.mark() != id; });
  choose_mark(std::move(holds), std::move(facts));
  session_ = archive_.session();
  log_account_ = format::account_from(first_logged_step(archive_));
  // A file is cheap to ask, and may have a nearer checkpoint than the holds do.
  pieces_around({Step(0), Step(UINT64_MAX)});
}

std::optional<format::Object> FileRecording::object(const ObjectId& id) const {
  return backup_ ? backup_->find(id) : archive_.object(id);
}

bool FileRecording::is_an_excerpt() const {
  return archive_.kind() != format::ArchiveKind::kRecording &&
         first_logged_step(archive_) > Step(0);
}

std::vector<ObjectId> FileRecording::fetch(std::vector<protocol::Wanted> wanted,
                                           const protocol::Fetcher::Take& take,
                                           os::Duration /*patience*/) {
  std::set<ObjectId> seen;
  std::vector<ObjectId> missing;
  for (const protocol::Wanted& object : wanted) {
    if (!seen.insert(object.id).second) continue;
    if (std::optional<format::Object> found = intact_object(*this, object.id)) {
      take(std::move(*found));
    } else {
      missing.push_back(object.id);
    }
  }
  return missing;
}

}  // namespace tickrec::rerun
