#include "uplink/unsent_folder.hpp"

#include <algorithm>
#include <climits>

#include "base/log.hpp"
#include "base/text.hpp"
#include "sdk/shared_memory/rescue_log.hpp"
#include "uplink/parts_on_disk.hpp"
#include "uplink/rescue_files.hpp"
#include "uplink/unsent_file.hpp"

namespace tickrec::uplink {
namespace {

constexpr std::string_view kMarks = ".marks";
constexpr std::string_view kHistory = ".history";
constexpr std::string_view kRescue = shared_memory::kRescueLogEndings[0];
constexpr std::string_view kDraft = ".draft";
constexpr std::string_view kDamaged = ".damaged";
constexpr std::string_view kIndexed = ".folder";

// A network's file system locks only what is open for writing, which a read-only one refuses.
std::shared_ptr<os::File> open_to_lock(os::Disk& disk, const os::Path& path) try {
  return disk.open(path, os::Disk::IfMissing::kFail);
} catch (const Error&) {
  return disk.open_to_read(path);
}

// Null if another process has just removed it.
std::shared_ptr<os::File> open_if_there(os::Disk& disk, const os::Path& path) try {
  return open_to_lock(disk, path);
} catch (const Error& error) {
  if (error.cause() != Cause::kNotFound) throw;
  return nullptr;
}

}  // namespace

UnsentFolder::UnsentFolder(os::Disk& disk, const UplinkOptions& options)
    : disk_(disk),
      folders_(options.spare_unsent),
      volatile_folder_(options.volatile_unsent),
      index_(options.unsent_index),
      writer_(options.writer),
      cluster_(options.cluster),
      limit_bytes_(options.unsent_bytes) {
  if (!options.unsent.empty()) folders_.insert(folders_.begin(), options.unsent);
}

os::Task<UnsentFolder::Copy> UnsentFolder::keep(const LiveSession& session, Content content) {
  const std::vector<os::Path> earlier = copies_of(session.id());
  std::optional<Error> first_error;
  for (const os::Path& folder : folders_) {
    auto copy = co_await os::attempt(keep_in(folder, session, content));
    if (copy) {
      for (const os::Path& path : earlier) {
        if (folder != volatile_folder_ || path.parent_path() == folder) remove_copy(path);
      }
      co_return std::move(*copy);
    }
    if (!first_error) first_error = copy.error();
    if (copy.error().cause() == Cause::kDiskFull && content == Content::kHistory) break;
  }
  throw Error(first_error.value());
}

// The time comes first, so that names sort by age. Each copy has a name of its own, so that none
// replaces another before it is synced.
os::Task<UnsentFolder::Copy> UnsentFolder::keep_in(os::Path folder, const LiveSession& session,
                                                   Content content) {
  const uint64_t bytes = unsent_file_bytes(session);
  const os::Path draft =
      folder / fmt::format("{:013}-{}-{:016x}-{}{}", session.info.started_unix_ms(), session.id(),
                           session.host.random(), writer_, kDraft);
  disk_.make_folder(folder);
  Copy copy{os::Path(draft).replace_extension(content == Content::kHistory ? kHistory : kMarks),
            disk_.open(draft, os::Disk::IfMissing::kCreate)};
  copy.file->try_lock();
  try {
    // From here on it counts for other uplinks that are making room.
    copy.file->truncate(bytes);
    make_room(folder, bytes);
    write_unsent_file(session, *copy.file);
    disk_.rename(draft, copy.path);
  } catch (const Error&) {
    disk_.remove(draft);
    throw;
  }
  note_in_index(folder);
  co_await copy.file->sync();
  co_await disk_.sync_folder(folder);
  const PartsOnDisk parts(session);
  co_await parts.sync();
  co_return copy;
}

void UnsentFolder::make_room(const os::Path& folder, uint64_t bytes) {
  uint64_t used = 0;
  for (const os::Path& path : files(folder, {kMarks, kHistory, kDraft, kDamaged})) {
    if (const auto file = open_if_there(disk_, path)) used += file->size();
  }
  // The disk is the machine's, so a copy never takes more than it leaves.
  const auto fits = [&] { return used <= limit_bytes_ && 2 * bytes <= disk_.free_bytes(folder); };
  for (const os::Path& path : files(folder, {kDraft, kDamaged, kHistory})) {
    if (fits() || bytes > limit_bytes_) break;
    const std::shared_ptr<os::File> file = claim(path);
    if (!file) continue;
    used -= std::min(used, file->size());
    disk_.remove(path);
    log::warning("unsent history was dropped to make room", "file", path.string());
  }
  if (fits()) return;
  fail(Cause::kDiskFull, "{} more do not fit in {}, which may hold {}, or on its disk",
       format_size(bytes), printable(folder.string()), format_size(limit_bytes_));
}

// Senders with this uplink's settings find the folder without it.
void UnsentFolder::note_in_index(const os::Path& folder) try {
  if (index_.empty()) return;
  const std::string digest = format::object_id(folder.native()).hex().substr(0, 16);
  const os::Path note = index_ / fmt::format("{}-{}-{}{}", digest, cluster_, writer_, kIndexed);
  disk_.open(note, os::Disk::IfMissing::kCreate)->write(0, folder.native());
  disk_.open(sign(), os::Disk::IfMissing::kCreate);
} catch (const Error& error) {
  log::debug("unsent folder not noted", "error", error.what());
}

// One that stays is only sent again.
void UnsentFolder::remove_copy(const os::Path& path) try {
  disk_.remove(path);
} catch (const Error& error) {
  log::debug("unsent copy not removed", "error", error.what());
}

void UnsentFolder::remove(const LiveSession& session) {
  const std::vector<os::Path> copies = copies_of(session.id());
  for (const os::Path& path : copies) remove_copy(path);
  if (!copies.empty()) remove_sign_if_empty();
}

void UnsentFolder::disown(const SessionId& session, os::Random& random) {
  const std::string id = session.hex();
  for (const os::Path& path : copies_of(session)) {
    std::string name = path.filename();
    name.replace(name.find(id), id.size(), random.id<SessionId>().hex());
    try {
      disk_.rename(path, path.parent_path() / name);
    } catch (const Error& error) {
      log::warning("an unsaved mark's steps may be lost", "why", error.what());
    }
  }
}

os::Path UnsentFolder::sign() const { return fmt::format("{}.{}", index_.native(), cluster_); }

// It looks again afterwards, since another uplink may have kept a session in between.
void UnsentFolder::remove_sign_if_empty() try {
  if (index_.empty() || !all_sessions().empty() || !closed_folders().empty()) return;
  disk_.remove(sign());
  if (!all_sessions().empty()) disk_.open(sign(), os::Disk::IfMissing::kCreate);
} catch (const Error& error) {
  log::debug("sign of unsent sessions not removed", "error", error.what());
}

std::vector<os::Path> UnsentFolder::sessions() const {
  std::vector<os::Path> paths = all_sessions();
  std::erase_if(paths, [&](const os::Path& path) { return !is_ours(path); });
  return paths;
}

std::vector<os::Path> UnsentFolder::other_writers_sessions() const {
  std::vector<os::Path> paths = all_sessions();
  std::erase_if(paths, [&](const os::Path& path) { return is_ours(path); });
  return paths;
}

std::vector<os::Path> UnsentFolder::damaged_sessions() const {
  return files_of_all_folders({kDamaged});
}

std::vector<os::Path> UnsentFolder::forbidden_sessions() const {
  return files_of_all_folders({kMarks, kHistory}, /*forbidden=*/true);
}

std::vector<os::Path> UnsentFolder::files_of_all_folders(Extensions extensions,
                                                         bool forbidden) const {
  std::vector<os::Path> paths;
  for (const os::Path& folder : all_folders())
    std::ranges::move(files(folder, extensions, forbidden), std::back_inserter(paths));
  return paths;
}

std::shared_ptr<os::File> UnsentFolder::claim(const os::Path& path) const {
  const std::shared_ptr<os::File> file = open_if_there(disk_, path);
  return file && file->try_lock() ? file : nullptr;
}

bool UnsentFolder::needs_rescue(const os::Path& path) { return path.extension() == kRescue; }

void UnsentFolder::set_aside(os::Path path) {
  const os::Path from = path;
  disk_.rename(from, path.replace_extension(kDamaged));
}

// Those that are not this uplink's own, each with its note.
std::map<os::Path, os::Path> UnsentFolder::noted_folders() const {
  std::map<os::Path, os::Path> folders;
  if (index_.empty()) return folders;
  for (const os::Path& note : files(index_, {kIndexed})) {
    if (note.filename().native().find(fmt::format("-{}-", cluster_)) == std::string::npos) continue;
    const std::shared_ptr<os::File> file = open_if_there(disk_, note);
    const os::Path folder = file ? file->read(0, PATH_MAX) : "";
    if (!folder.empty() && std::ranges::count(folders_, folder) == 0) folders.emplace(folder, note);
  }
  return folders;
}

bool UnsentFolder::can_list(const os::Path& folder) const try {
  files(folder, {});
  return true;
} catch (const Error&) {
  return false;
}

std::map<os::Path, os::Path> UnsentFolder::closed_folders() const {
  std::map<os::Path, os::Path> folders = noted_folders();
  std::erase_if(folders, [&](const auto& noted) { return can_list(noted.first); });
  return folders;
}

std::vector<os::Path> UnsentFolder::all_folders() const {
  std::vector<os::Path> folders = folders_;
  for (const auto& [folder, note] : noted_folders()) {
    if (can_list(folder)) folders.push_back(folder);
  }
  return folders;
}

std::vector<os::Path> UnsentFolder::all_sessions() const {
  std::vector<os::Path> paths = files_of_all_folders({kRescue, kMarks, kHistory});
  std::erase_if(paths, [](const os::Path& path) {
    return needs_rescue(path) && !RescueFiles::named_by(path).are_abandoned();
  });
  std::ranges::stable_partition(paths,
                                [](const auto& path) { return path.extension() != kHistory; });
  return paths;
}

// A folder that cannot be read must not keep a session out of the others.
std::vector<os::Path> UnsentFolder::copies_of(const SessionId& session) const try {
  std::vector<os::Path> paths = sessions();
  std::erase_if(paths, [id = session.hex()](const os::Path& path) {
    return needs_rescue(path) || path.filename().native().find(id) == std::string::npos;
  });
  return paths;
} catch (const Error& error) {
  log::debug("earlier unsent copies not looked for", "error", error.what());
  return {};
}

// In the order of `extensions`, and then oldest first.
std::vector<os::Path> UnsentFolder::files(const os::Path& folder, Extensions extensions,
                                          bool forbidden) const try {
  const std::vector<std::string> names = disk_.list(folder);
  std::vector<os::Path> paths;
  for (const std::string_view extension : extensions) {
    for (const std::string& name : names) {
      if (name.ends_with(extension) && disk_.is_forbidden(folder / name) == forbidden)
        paths.push_back(folder / name);
    }
  }
  return paths;
} catch (const Error& error) {
  if (error.cause() != Cause::kNotFound) throw;
  return {};
}

}  // namespace tickrec::uplink
