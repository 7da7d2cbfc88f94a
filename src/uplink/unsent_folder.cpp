#include "uplink/unsent_folder.hpp"

#include "base/log.hpp"
#include "base/text.hpp"
#include "uplink/unsent_file.hpp"

namespace tickrec::uplink {
namespace {

constexpr std::string_view kMarks = ".marks";
constexpr std::string_view kHistory = ".history";
constexpr std::string_view kDraft = ".draft";
constexpr std::string_view kDamaged = ".damaged";

// Null if another process has just removed it.
std::shared_ptr<os::File> open_if_there(os::Disk& disk, const os::Path& path) try {
  return disk.open(path, os::Disk::IfMissing::kFail);
} catch (const Error& error) {
  if (error.cause() != Cause::kNotFound) throw;
  return nullptr;
}

}  // namespace

UnsentFolder::UnsentFolder(os::Disk& disk, const UplinkOptions& options)
    : disk_(disk),
      folder_(options.unsent),
      writer_(options.writer),
      limit_bytes_(options.unsent_bytes) {}

os::Task<std::shared_ptr<os::File>> UnsentFolder::keep(const LiveSession& session, bool has_marks) {
  const uint64_t bytes = unsent_file_bytes(session);
  const os::Path draft = path_of(session, kDraft);
  disk_.make_folder(folder_);
  const std::shared_ptr<os::File> file = disk_.open(draft, os::Disk::IfMissing::kCreate);
  file->try_lock();
  try {
    // From here on it counts for other uplinks that are making room.
    file->truncate(bytes);
    make_room(bytes);
    write_unsent_file(session, *file);
    disk_.rename(draft, path_of(session, has_marks ? kMarks : kHistory));
  } catch (const Error&) {
    disk_.remove(draft);
    throw;
  }
  disk_.remove(path_of(session, has_marks ? kHistory : kMarks));
  co_await file->sync();
  co_await disk_.sync_folder(folder_);
  co_return file;
}

void UnsentFolder::make_room(uint64_t bytes) {
  uint64_t used = 0;
  for (const os::Path& path : files({kMarks, kHistory, kDraft, kDamaged})) {
    if (const auto file = open_if_there(disk_, path)) used += file->size();
  }
  // The disk is the machine's, so a copy never takes more than it leaves.
  const auto fits = [&] { return used <= limit_bytes_ && 2 * bytes <= disk_.free_bytes(folder_); };
  for (const os::Path& path : files({kDraft, kDamaged, kHistory})) {
    if (fits() || bytes > limit_bytes_) break;
    const std::shared_ptr<os::File> file = claim(path);
    if (!file) continue;
    used -= std::min(used, file->size());
    disk_.remove(path);
    log::warning("unsent history was dropped to make room", "file", path.string());
  }
  if (fits()) return;
  fail(Cause::kDiskFull, "{} more do not fit in {}, which may hold {}, or on its disk",
       format_size(bytes), printable(folder_.string()), format_size(limit_bytes_));
}

void UnsentFolder::remove(const LiveSession& session) {
  for (const std::string_view extension : {kMarks, kHistory})
    disk_.remove(path_of(session, extension));
}

std::vector<os::Path> UnsentFolder::sessions() const {
  std::vector<os::Path> paths = files({kMarks, kHistory});
  std::erase_if(paths,
                [&](const os::Path& path) { return !path.stem().string().ends_with(writer_); });
  return paths;
}

std::shared_ptr<os::File> UnsentFolder::claim(const os::Path& path) const {
  const std::shared_ptr<os::File> file = open_if_there(disk_, path);
  return file && file->try_lock() ? file : nullptr;
}

void UnsentFolder::set_aside(os::Path path) {
  const os::Path from = path;
  disk_.rename(from, path.replace_extension(kDamaged));
}

// The time comes first, so that names sort by age.
os::Path UnsentFolder::path_of(const LiveSession& session, std::string_view extension) const {
  return folder_ / fmt::format("{:013}-{}-{}{}", session.info.started_unix_ms(), session.id(),
                               writer_, extension);
}

// In the order of `extensions`, and then oldest first.
std::vector<os::Path> UnsentFolder::files(std::initializer_list<std::string_view> extensions) const
    try {
  const std::vector<std::string> names = disk_.list(folder_);
  std::vector<os::Path> paths;
  for (const std::string_view extension : extensions) {
    for (const std::string& name : names) {
      if (name.ends_with(extension)) paths.push_back(folder_ / name);
    }
  }
  return paths;
} catch (const Error& error) {
  if (error.cause() != Cause::kNotFound) throw;
  return {};
}

}  // namespace tickrec::uplink
