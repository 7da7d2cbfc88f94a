#include "game/io/machine_files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <cstring>
#include <filesystem>
#include <map>
#include <memory>

#include "game/io/folder_names.hpp"

namespace tickrec::game {
namespace {

using enum FormerFolders::Content;

MachineFiles::Result take(uint64_t size, const auto& read) {
  Bytes bytes(size, '\0');
  const ssize_t count = TEMP_FAILURE_RETRY(read(bytes.data()));
  if (count < 0) return {errno};
  bytes.resize(count);
  return {0, std::move(bytes)};
}

bool leads_to(const std::string& path, const Fd& file) {
  struct stat named{}, opened{};
  return file && stat(path.c_str(), &named) == 0 && fstat(file.get(), &opened) == 0 &&
         named.st_dev == opened.st_dev && named.st_ino == opened.st_ino;
}

std::string path_of(const Fd& file) {
  std::error_code unknown;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file.get()), unknown);
}

bool is_plain_file(const std::string& path) {
  struct stat found{};
  return lstat(path.c_str(), &found) == 0 && S_ISREG(found.st_mode);
}

bool is_folder(const std::string& path) {
  struct stat found{};
  return lstat(path.c_str(), &found) == 0 && S_ISDIR(found.st_mode);
}

}  // namespace

MachineFiles::Result MachineFiles::outcome(int64_t returned) { return {returned < 0 ? errno : 0}; }

bool MachineFiles::is_link(const char* path) const {
  const std::string place = former_.to_read(path);
  struct stat found{};
  if (lstat(place.c_str(), &found) != 0) return false;
  if (!S_ISLNK(found.st_mode)) return S_ISREG(found.st_mode) && found.st_nlink > 1;
  return stat(place.c_str(), &found) != 0 || S_ISREG(found.st_mode) || S_ISDIR(found.st_mode);
}

std::string MachineFiles::names_behind_link(const char* path) const {
  constexpr size_t kMostBytes = 1024;
  std::vector<std::filesystem::path> ways{former_.to_read(path)};
  struct stat found{};
  if (stat(ways.front().c_str(), &found) != 0 || !S_ISREG(found.st_mode) || found.st_nlink > 1)
    return "";
  std::string names;
  for (size_t next = 0; next < ways.size() && names.size() <= kMostBytes; ++next) {
    std::filesystem::path reached;
    for (const std::filesystem::path& part : std::filesystem::path(ways[next])) {
      std::error_code no_link;
      const std::filesystem::path target = read_symlink(reached / part, no_link);
      if (!no_link) ways.push_back(reached / target), names += target.native() + "//";
      reached /= part;
    }
  }
  return names.size() <= kMostBytes ? names : "";
}

MachineFiles::Places MachineFiles::places_to_open(const char* path, int flags) {
  const bool follows_links = (flags & (O_NOFOLLOW | O_EXCL)) == 0;
  const std::string target = follows_links ? former_.followed(path) : path;
  const std::string before = former_.to_read(target.c_str());
  const bool starts_empty = (flags & (O_CREAT | O_TRUNC | O_EXCL)) == (O_CREAT | O_TRUNC) &&
                            former_.is_in_use() && is_plain_file(before) &&
                            !is_link(target.c_str());
  if ((flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY) return {before, before};
  return {before, former_.to_write(target.c_str(), starts_empty ? kNotNeeded : kNeeded)};
}

int MachineFiles::open_for_process(const char* path, int flags, unsigned permissions) {
  const auto [before, place] = places_to_open(path, flags);
  if (place.empty() && !before.empty()) return -EBUSY;
  const auto fd = static_cast<int>(TEMP_FAILURE_RETRY(::open(place.c_str(), flags, permissions)));
  if (fd < 0) return -errno;
  move_readers(before, place);
  return fd;
}

MachineFiles::Result MachineFiles::open(const char* path, const Handle& file,
                                        unsigned permissions) {
  const auto [before, place] = places_to_open(path, file.flags);
  if (place.empty() && !before.empty()) {
    opened_.at(file.slot) = {};
    return {EBUSY};
  }
  // A pipe's reader waits for its writer in read_device(), where it can look first.
  const int flags =
      file.flags | O_CLOEXEC | ((file.flags & O_ACCMODE) == O_RDONLY ? O_NONBLOCK : 0);
  const auto fd = static_cast<int>(TEMP_FAILURE_RETRY(::open(place.c_str(), flags, permissions)));
  Result result = outcome(fd);
  opened_.at(file.slot) = {path, file.flags, Fd(fd), ++opened_count_};
  opened_.at(file.slot).awaits_writer = (file.flags & O_NONBLOCK) == 0;
  // For status_after_append().
  opened_.at(file.slot).starts_at_end =
      fd >= 0 && (flags & O_APPEND) != 0 && lseek(fd, 0, SEEK_END) >= 0;
  if (fd >= 0) move_readers(before, place);
  return result;
}

void MachineFiles::inherit(const char* path, const Handle& file) {
  if (Opened& opened = opened_.at(file.slot); !opened.fd)
    opened = {.flags = file.flags, .inherited_path = path};
}

void MachineFiles::open_inherited_at(const char* path) {
  for (int32_t slot = 0; slot < Handle::kCount; ++slot) {
    const std::string inherited = opened_.at(slot).inherited_path;
    if (std::error_code missing;
        !inherited.empty() && std::filesystem::equivalent(former_.to_read(inherited.c_str()),
                                                          former_.to_read(path), missing))
      descriptor(inherited.c_str(), {slot, opened_.at(slot).flags});
  }
}

void MachineFiles::move_readers(const std::string& original, const std::string& copy) {
  if (copy == original) return;
  std::map<uint64_t, int> moved;  // Duplicates stay duplicates.
  for (Opened& opened : opened_) {
    if ((opened.flags & (O_ACCMODE | O_CREAT)) != O_RDONLY || !leads_to(original, opened.fd) ||
        leads_to(copy, opened.fd))
      continue;
    const auto first = moved.find(opened.number);
    opened.fd = Fd(first != moved.end() ? fcntl(first->second, F_DUPFD_CLOEXEC, 0)
                                        : ::open(copy.c_str(), opened.flags | O_CLOEXEC));
    moved.emplace(opened.number, opened.fd.get());
  }
}

// A lock on the original would hold up the recorded room, and not this one's writers.
int MachineFiles::own_descriptor(const char* path, const Handle& file) {
  if (descriptor(path, file) < 0) return -1;
  if (former_.is_in_use() && !std::exchange(opened_.at(file.slot).is_own, true)) {
    const std::string target = former_.followed(path);
    const std::string before = former_.to_read(target.c_str());
    const std::string copy = leads_to(before, opened_.at(file.slot).fd)
                                 ? former_.to_write(target.c_str(), kNeeded)
                                 : before;
    opened_.at(file.slot).is_own = !copy.empty();
    if (copy.empty()) return -1;
    move_readers(before, copy);
  }
  return opened_.at(file.slot).fd.get();
}

int MachineFiles::descriptor(const char* path, const Handle& file) {
  constexpr unsigned kUsualPermissions = 0666;
  Opened& opened = opened_.at(file.slot);
  // A folder's path changes when it is renamed. To open it again would drop its locks.
  if (opened.path != path && leads_to(former_.to_read(path), opened.fd)) opened.path = path;
  if (opened.path != path)
    open(path, {file.slot, file.flags & ~(O_TRUNC | O_EXCL)}, kUsualPermissions);
  if (std::exchange(opened.flags, file.flags) != file.flags) sets_flags_ = true;
  if (sets_flags_) fcntl(opened.fd.get(), F_SETFL, file.flags);
  return opened.fd.get();
}

void MachineFiles::duplicate(const char* path, const Handle& file, int32_t original_slot) {
  const int original = descriptor(path, {original_slot, file.flags});
  opened_.at(file.slot) = {path, file.flags, Fd(fcntl(original, F_DUPFD_CLOEXEC, 0)),
                           opened_.at(original_slot).number};
}

void MachineFiles::write(const char* path, const Handle& file, uint64_t offset, BytesView bytes) {
  const int fd = descriptor(path, file);
  // Nothing but an append moves the descriptor. See status_after_append().
  const bool appends = (file.flags & O_APPEND) != 0;
  while (!bytes.empty()) {
    ssize_t count = appends ? -1
                            : TEMP_FAILURE_RETRY(pwrite(fd, bytes.data(), bytes.size(),
                                                        static_cast<off_t>(offset)));
    if (appends || (count < 0 && errno == ESPIPE))
      count = TEMP_FAILURE_RETRY(::write(fd, bytes.data(), bytes.size()));
    if (count <= 0) {
      opened_.at(file.slot).write_error = count < 0 ? errno : EIO;
      return;
    }
    bytes.remove_prefix(count);
    offset += count;
  }
}

void MachineFiles::overwrite(const char* path, const Handle& file, uint64_t offset,
                             BytesView bytes) {
  struct stat found{};
  if (fstat(descriptor(path, file), &found) == 0 && offset < static_cast<uint64_t>(found.st_size))
    write(path, file, offset, bytes.substr(0, found.st_size - offset));
}

void MachineFiles::copy(const ingame::CopySource& source, const char* path, const Handle& file,
                        uint64_t offset, uint64_t size) {
  constexpr uint64_t kPartBytes = 64 << 10;  // It stays in the processor's cache.
  for (uint64_t done = 0; done < size; done += kPartBytes) {
    const uint64_t part = std::min(kPartBytes, size - done);
    write(path, file, offset + done,
          read(source.path, source.file, source.offset + done, part).bytes);
  }
}

void MachineFiles::resize(const char* path, const Handle& file, uint64_t size) {
  if (TEMP_FAILURE_RETRY(ftruncate(descriptor(path, file), static_cast<off_t>(size))) != 0)
    opened_.at(file.slot).write_error = errno;
}

std::function<MachineFiles::Result()> MachineFiles::prepare_sync(const char* path,
                                                                 const Handle& file) {
  const int fd = descriptor(path, file);
  return [fd, write_error = std::exchange(opened_.at(file.slot).write_error, 0)] {
    const Result synced = outcome(TEMP_FAILURE_RETRY(fsync(fd)));
    return write_error != 0 ? Result{write_error} : synced;
  };
}

void MachineFiles::follow(const char* path, const Handle& file) {
  if (Opened& opened = opened_.at(file.slot); opened.fd) opened.path = path;
  identified_.erase(file.slot);
}

std::optional<std::string> MachineFiles::new_path_of(const char* path, const Handle& folder) {
  const Fd& fd = opened_.at(folder.slot).fd;
  if (!fd || leads_to(former_.to_read(path), fd)) return std::nullopt;
  const std::string found = path_of(fd);
  return leads_to(found, fd) ? std::optional(found) : std::nullopt;
}

MachineFiles::Result MachineFiles::change_mode(const char* path, const Handle* file,
                                               unsigned permissions) {
  return outcome(
      file != nullptr
          ? fchmod(own_descriptor(path, *file), permissions)
          : chmod(former_.to_write(former_.followed(path).c_str(), kNeeded).c_str(), permissions));
}

MachineFiles::Result MachineFiles::access(const char* path, int wanted) const {
  return outcome(::access(former_.to_read(former_.followed(path).c_str()).c_str(), wanted));
}

MachineFiles::Result MachineFiles::make_folder(const char* path, unsigned permissions) {
  return outcome(mkdir(former_.to_write(path, kNeeded).c_str(), permissions));
}

MachineFiles::Result MachineFiles::remove(const char* path, int flags) {
  if ((flags & AT_REMOVEDIR) != 0 && !former_.former_entries(path).empty()) return {ENOTEMPTY};
  open_inherited_at(path);
  Result result = outcome(unlinkat(AT_FDCWD, former_.to_write(path, kNeeded).c_str(), flags));
  if (result.error == 0) former_.note_gone(path);
  return result;
}

MachineFiles::Result MachineFiles::rename(const char* path, const char* new_path) {
  if (!former_.former_entries(new_path).empty()) return {ENOTEMPTY};
  open_inherited_at(path);
  open_inherited_at(new_path);
  // Any file that is open may lie below it, and so get a copy now.
  std::map<std::string, std::string> originals{{path, former_.to_read(path)}};
  for (const Opened& opened : opened_) {
    if (!opened.fd || !former_.is_in_use()) continue;
    originals.emplace(opened.path, former_.to_read(opened.path.c_str()));
    // The working folder may have changed since it was opened.
    const std::string whole = path_of(opened.fd);
    originals.emplace(whole, former_.to_read(whole.c_str()));
  }
  const std::string from = former_.to_write(path, kAllBelow);
  for (const auto& [name, before] : originals) {
    if (is_plain_file(before)) move_readers(before, former_.to_read(name.c_str()));
  }
  // Only a folder may replace a folder, and the kernel must see both to say so.
  const bool differ = is_folder(from) != is_folder(former_.to_read(new_path));
  const std::string to = former_.to_write(new_path, differ ? kNeeded : kNotNeeded);
  Result result = outcome(::rename(from.c_str(), to.c_str()));
  if (result.error == 0) former_.note_gone(path), former_.note_gone(new_path);
  return result;
}

MachineFiles::Result MachineFiles::make_link(const char* path, const char* target, bool is_hard) {
  const std::string place = former_.to_write(path, kNeeded);
  return outcome(is_hard ? link(former_.to_write(target, kNeeded).c_str(), place.c_str())
                         : symlink(target, place.c_str()));
}

MachineFiles::Result MachineFiles::change_folder(const char* path) {
  return outcome(chdir(former_.to_enter(path).c_str()));
}

MachineFiles::Result MachineFiles::lock(const char* path, const Handle& file, int operation) {
  return outcome(TEMP_FAILURE_RETRY(flock(own_descriptor(path, file), operation)));
}

MachineFiles::Result MachineFiles::lock_range(const char* path, const Handle& file, int command,
                                              ingame::LockedRange range) {
  struct flock lock{.l_type = static_cast<int16_t>(range.type),
                    .l_whence = static_cast<int16_t>(range.whence),
                    .l_start = range.start,
                    .l_len = range.length};
  // A reader could not undo half a change in its copy, so it waits for the original's writer.
  struct flock other = lock;
  const bool must_wait =
      former_.is_in_use() && !opened_.at(file.slot).is_own && command == F_SETLK &&
      lock.l_type == F_RDLCK && (file.flags & O_ACCMODE) == O_RDONLY &&
      fcntl(descriptor(path, file), F_GETLK, &other) == 0 && other.l_type != F_UNLCK;
  const int own = must_wait ? -1 : own_descriptor(path, file);
  Result result = own < 0 && former_.is_in_use()
                      ? Result{EAGAIN}
                      : outcome(TEMP_FAILURE_RETRY(fcntl(own, command, &lock)));
  ByteWriter(result.bytes)
      .fixed(ingame::LockedRange{lock.l_type, lock.l_whence, lock.l_start, lock.l_len, lock.l_pid});
  return result;
}

MachineFiles::Result MachineFiles::read(const char* path, const Handle& file, uint64_t offset,
                                        uint64_t size) {
  const int fd = descriptor(path, file);
  return take(size, [&](char* to) -> ssize_t {
    // The kernel's own files come a page at a time.
    uint64_t done = 0;
    for (ssize_t count = 1; count > 0 && done < size; done += count) {
      count = pread(fd, to + done, size - done, static_cast<off_t>(offset + done));
      if (count < 0) return count;
    }
    return static_cast<ssize_t>(done);
  });
}

MachineFiles::Result MachineFiles::read_open(const Handle& file, uint64_t offset, uint64_t size) {
  const Opened& opened = opened_.at(file.slot);
  return read(std::string(opened.path).c_str(), {file.slot, opened.flags}, offset, size);
}

MachineFiles::Result MachineFiles::read_device(const char* path, const Handle* file,
                                               uint64_t size) {
  if (file == nullptr) return take(size, [&](char* to) { return getrandom(to, size, 0); });
  const int fd = descriptor(path, *file);
  pollfd input{fd, POLLIN};
  const bool waits = size > 0 && (file->flags & O_NONBLOCK) == 0 && fd >= 0;
  TEMP_FAILURE_RETRY(poll(&input, 1, waits ? -1 : 0));
  if (size == 0) return {input.revents == 0 ? EAGAIN : input.revents == POLLHUP ? EPIPE : 0};
  // To have no writer yet is not the end.
  if (fd >= 0 && input.revents == 0 && opened_.at(file->slot).awaits_writer) return {EAGAIN};
  return take(size, [&](char* to) { return ::read(fd, to, size); });
}

MachineFiles::Result MachineFiles::list(const char* path, const Handle& folder) {
  Fd again(openat(descriptor(path, folder), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(again ? fdopendir(again.get()) : nullptr,
                                                   closedir);
  if (!stream) return {errno};
  again.release();
  FormerFolders::Entries types;
  while (const dirent* entry = readdir(stream.get())) types[entry->d_name] = entry->d_type;
  if (auto all = former_.all_entries(path)) types = *std::move(all);
  Result result;
  for (const auto& [name, type] : types) result.bytes += static_cast<char>(type) + name + '\0';
  return result;
}

MachineFiles::Result MachineFiles::names_in(const char* folder) const {
  constexpr size_t kMostNames = 512;
  Result result;
  ByteWriter out(result.bytes);
  const auto is_full = [&] {
    return result.bytes.size() > kMostNames * sizeof(folder_names::Entry);
  };
  if (const auto all = former_.all_entries(folder)) {
    for (const auto& [name, type] : *all) out.fixed(folder_names::entry_of(name, type));
  } else {
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(former_.to_read(folder).c_str()),
                                                     closedir);
    if (!stream) return {errno};
    errno = 0;
    for (const dirent* entry = nullptr; !is_full() && (entry = readdir(stream.get())) != nullptr;)
      out.fixed(folder_names::entry_of(entry->d_name, entry->d_type));
    if (errno != 0) return {errno};
  }
  return is_full() ? Result{E2BIG} : result;
}

MachineFiles::Result MachineFiles::status(const char* path, const Handle* file,
                                          bool follows_links) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  const auto place = [&] {
    return former_.to_read(follows_links ? former_.followed(path).c_str() : path);
  };
  struct stat found{};
  Result result = outcome(file != nullptr ? fstat(descriptor(path, *file), &found)
                                          : fstatat(AT_FDCWD, place().c_str(), &found,
                                                    follows_links ? 0 : AT_SYMLINK_NOFOLLOW));
  if (result.error != 0) return result;
  const auto [device, inode] = former_.identity_of({found.st_dev, found.st_ino});
  if (file != nullptr && (file->flags & O_ACCMODE) == O_RDWR && *path == '/') {
    ByteWriter identity((identified_[file->slot] = {path}).identity);
    identity.fixed(device);
    identity.fixed(inode);
  }
  ByteWriter(result.bytes)
      .fixed(ingame::FileStatus{found.st_mode, static_cast<uint64_t>(found.st_size),
                                found.st_mtim.tv_sec * kSecondNs + found.st_mtim.tv_nsec, device,
                                inode, found.st_nlink});
  return result;
}

void MachineFiles::take_over_identity(const Reading& any) {
  if (any.kind != ReadingKind::kFact || any.number != kIdentityFact ||
      any.version >= Handle::kCount)
    return;
  const Identified& file =
      identified_[static_cast<int32_t>(any.version)] = {std::string(any.path), Bytes(any.answer)};
  ByteReader in(file.identity);
  former_.give_identity(file.path.c_str(), {in.fixed<uint64_t>(), in.fixed<uint64_t>()});
}

MachineFiles::Result MachineFiles::status_of_open(const Handle& file) {
  const Opened& opened = opened_.at(file.slot);
  const Handle as_it_is{file.slot, opened.flags};
  return status(std::string(opened.path).c_str(), &as_it_is, true);
}

// Duplicates share one position, which the descriptor that wrote last has left.
MachineFiles::Result MachineFiles::status_after_append(const char* path, const Handle& file) {
  Result result = status(path, &file, true);
  const off_t end = lseek(descriptor(path, file), 0, SEEK_CUR);
  if (result.error == 0 && (end > 0 || (end == 0 && opened_.at(file.slot).starts_at_end)))
    std::memcpy(&result.bytes[offsetof(ingame::FileStatus, size)], &end, sizeof end);
  return result;
}

}  // namespace tickrec::game
