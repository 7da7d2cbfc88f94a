#include "os/real_disk.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

#include "base/container.hpp"
#include "base/fd.hpp"
#include "base/files.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"
#include "os/offload.hpp"
#include "os/thread_pool.hpp"

namespace tickrec::os {
namespace {

// Throws if a system call's result is negative.
template <typename Result>
Result checked(Result result, std::string_view verb, const Path& path) {
  if (result >= 0) return result;
  const int code = errno;
  const std::string doing = fmt::format("{} {}", verb, printable(path.native()));
  if (code == ENOENT) fail(Cause::kNotFound, "could not {}: it does not exist", doing);
  errno = code;
  fail_errno(doing);
}

// These errors are about the bytes. Others, such as a lack of descriptors or rights, are not.
template <typename Result>
Result checked_reading(Result result, std::string_view verb, const Path& path) {
  const int code = errno;
  if (result >= 0 || (code != EIO && code != EUCLEAN && code != EBADMSG && code != ENODATA))
    return checked(result, verb, path);
  fail(Cause::kDamaged, "could not {} {}: {}", verb, printable(path.native()),
       std::generic_category().message(code));
}

void check(const std::error_code& error, std::string_view verb, const Path& path) {
  errno = error.value();
  checked(error ? -1 : 0, verb, path);
}

// For how long this thread has been ready to run without a core. 0 if the kernel does not say.
Duration wait_for_a_core() {
  thread_local const Fd kStatistics(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 80> text{};
  if (::pread(kStatistics.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  char* after_time_run = nullptr;
  std::ignore = std::strtoull(text.data(), &after_time_run, 10);
  return std::chrono::nanoseconds(std::strtoull(after_time_run, nullptr, 10));
}

// Starting writeback takes a tenth of a second for each gigabyte, and blocks while the device's
// queue is full. So it has a thread, and not one that a sync may need.
class Writeback {
 public:
  // Does it on the spot if there is no core to spare. Any thread may call it.
  void start(std::function<void()> work) {
    static const bool kHasCoreToSpare = usable_cores() >= 2;
    if (!kHasCoreToSpare) return work();
    const std::scoped_lock lock(mutex_);
    if (!thread_) thread_.emplace(1);
    thread_->run(std::move(work));
  }

 private:
  std::mutex mutex_;
  std::optional<ThreadPool> thread_;
};

class RealFile : public File, public std::enable_shared_from_this<RealFile> {
 public:
  RealFile(Loop& loop, Path path, int flags, std::weak_ptr<Writeback> writeback = {})
      : loop_(loop),
        writeback_(std::move(writeback)),
        path_(std::move(path)),
        fd_(checked_reading(::open(path_.c_str(), flags | O_CLOEXEC, 0600), "open", path_)) {}
  RealFile(Loop& loop, Path path, Fd fd)
      : loop_(loop), path_(std::move(path)), fd_(std::move(fd)) {}

  uint64_t size() override { return status().st_size; }
  bool is_removed() override { return status().st_nlink == 0; }

  Bytes read(uint64_t offset, size_t size) override {
    Bytes bytes(size, '\0');
    size_t done = 0;
    while (done < size) {
      const ssize_t count = checked_reading(
          TEMP_FAILURE_RETRY(::pread(fd(), &bytes[done], size - done, offset + done)), "read",
          path_);
      if (count == 0) break;
      done += count;
    }
    bytes.resize(done);
    return bytes;
  }

  void write(uint64_t offset, BytesView bytes) override {
    for (size_t done = 0; done < bytes.size();) {
      done += checked(
          TEMP_FAILURE_RETRY(::pwrite(fd(), &bytes[done], bytes.size() - done, offset + done)),
          "write", path_);
    }
  }

  void truncate(uint64_t size) override { checked(::ftruncate(fd(), size), "resize", path_); }

  void allocate(uint64_t offset, uint64_t size) override {
    const int error = ::posix_fallocate(fd(), offset, size);
    check({error, std::generic_category()}, "reserve space in", path_);
  }

  void discard(uint64_t offset, uint64_t size) override {
    checked(::fallocate(fd(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size),
            "free space in", path_);
  }

  // Without a wait flag this consumes no write error, so sync() still reports each one.
  void start_writeback(uint64_t offset, uint64_t size) override {
    constexpr uint64_t kWorthAThreadBytes = 256 * limits::kKiB;
    // A file that is removed meanwhile must give its space back at once.
    const auto work = [file = weak_from_this(), offset, size] {
      if (const auto open = file.lock())
        ::sync_file_range(open->fd(), offset, size, SYNC_FILE_RANGE_WRITE);
    };
    const std::shared_ptr<Writeback> writeback = writeback_.lock();
    if (writeback == nullptr || size < kWorthAThreadBytes) return work();
    writeback->start(work);
  }

  // The kernel forgets only whole folios, so the range is widened to the largest that there are.
  void forget_cached(uint64_t offset, uint64_t size) override {
    constexpr uint64_t kFolioBytes = 2 << 20;
    const uint64_t first = offset / kFolioBytes * kFolioBytes;
    const uint64_t end = (offset + size + kFolioBytes - 1) / kFolioBytes * kFolioBytes;
    ::posix_fadvise(fd(), first, size == 0 ? 0 : end - first, POSIX_FADV_DONTNEED);
  }

  Task<> sync() override { return sync_with(::fdatasync); }

  Task<> sync_with(int (*system_call)(int)) {
    return offload(loop_, [self = shared_from_this(), system_call] {
      const Time began = std::chrono::steady_clock::now();
      const Duration waited_before = wait_for_a_core();
      checked(system_call(self->fd()), "sync", self->path_);
      const Duration took = std::chrono::steady_clock::now() - began;
      self->time_of_last_sync_ = std::max(took - (wait_for_a_core() - waited_before), Duration());
    });
  }
  std::optional<Duration> time_of_last_sync() const override { return time_of_last_sync_; }

  bool try_lock() override { return ::flock(fd(), LOCK_EX | LOCK_NB) == 0; }

 private:
  int fd() const { return fd_.get(); }

  struct stat status() const {
    struct stat status{};
    checked(::fstat(fd(), &status), "measure", path_);
    return status;
  }

  Loop& loop_;
  const std::weak_ptr<Writeback> writeback_;
  const Path path_;
  const Fd fd_;
  std::atomic<Duration> time_of_last_sync_{};
};

class RealDisk : public Disk {
 public:
  explicit RealDisk(Loop& loop) : loop_(loop) {}

  std::shared_ptr<File> open(const Path& path, IfMissing if_missing) override {
    const int flags = O_RDWR | (if_missing == IfMissing::kCreate ? O_CREAT : 0);
    return std::make_shared<RealFile>(loop_, path, flags, writeback_);
  }

  std::shared_ptr<File> open_to_read(const Path& path) override {
    return std::make_shared<RealFile>(loop_, path, O_RDONLY | O_NONBLOCK);  // It may be a pipe.
  }

  bool is_forbidden(const Path& path) override {
    return faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0 && errno == EACCES;
  }

  // A large recorder's folder has 240,000 files, and to make a path of each takes half a second.
  std::vector<std::string> list(const Path& folder) override {
    const std::unique_ptr<DIR, int (*)(DIR*)> open(::opendir(folder.c_str()), ::closedir);
    checked(open ? 0 : -1, "list", folder);
    std::vector<std::string> names;
    while (const dirent* entry = (errno = 0, ::readdir(open.get()))) {
      if (entry->d_type == DT_REG ||
          (entry->d_type != DT_DIR && std::filesystem::is_regular_file(folder / entry->d_name)))
        names.emplace_back(entry->d_name);
    }
    checked(errno == 0 ? 0 : -1, "list", folder);
    std::ranges::sort(names);
    return names;
  }

  // A new folder's name is in its parent, which must be synced too, or a power loss takes it all.
  void make_folder(const Path& folder) override {
    if (std::error_code ignored; std::filesystem::is_directory(folder, ignored)) return;
    make_folder(std::filesystem::absolute(folder).parent_path());
    if (::mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) checked(-1, "create", folder);
    sync_name(folder);
  }

  void remove(const Path& path) override {
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) checked(-1, "remove", path);
  }

  void rename(const Path& from, const Path& to) override {
    checked(::rename(from.c_str(), to.c_str()), "rename", from);
  }

  Task<> sync_folder(Path folder) override {
    return std::make_shared<RealFile>(loop_, folder, O_RDONLY | O_DIRECTORY)->sync_with(::fsync);
  }

  uint64_t free_bytes(const Path& folder) override {
    struct statvfs status{};
    checked(::statvfs(folder.c_str(), &status), "measure the disk of", folder);
    return uint64_t{status.f_bavail} * status.f_frsize;
  }

 private:
  Loop& loop_;
  const std::shared_ptr<Writeback> writeback_ = std::make_shared<Writeback>();
};

}  // namespace

std::unique_ptr<Disk> make_real_disk(Loop& loop) { return std::make_unique<RealDisk>(loop); }

std::shared_ptr<File> adopt_file(Loop& loop, Path path, Fd fd) {
  return std::make_shared<RealFile>(loop, std::move(path), std::move(fd));
}

}  // namespace tickrec::os
