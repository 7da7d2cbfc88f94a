#include "cold/folder_bucket.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/files.hpp"
#include "os/signal.hpp"
#include "os/thread_pool.hpp"

namespace tickrec::cold {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr size_t kThreads = 8;
constexpr size_t kMostWaiting = 256;
constexpr os::Duration kLongestCall = 20s;
// Another machine removes a folder that it has emptied, perhaps just as this one makes it.
constexpr int kTriesToName = 8;

void require_root(const fs::path& root) {
  if (!fs::is_directory(root))
    fail(Cause::kUnavailable, "there is no such folder; mount or make it");
}

std::optional<Bytes> get_file(const fs::path& root, const std::string& name) {
  const int opened = ::open((root / name).c_str(), O_RDONLY | O_CLOEXEC);
  if (opened < 0 && errno == ENOENT) {
    require_root(root);
    return std::nullopt;
  }
  const Fd file(opened, "open a file in it");
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // Reading back must reach the device.
  return read_to_end(file.get());
}

bool give_name(const fs::path& draft, const fs::path& root, const fs::path& name,
               Bucket::IfThere if_there) {
  fs::path folder = root;
  for (const fs::path& part : name.parent_path()) {
    folder /= part;
    if (::mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) return false;
  }
  const fs::path path = root / name;
  if (if_there == Bucket::IfThere::kReplace) return ::rename(draft.c_str(), path.c_str()) == 0;
  return ::link(draft.c_str(), path.c_str()) == 0 || errno == EEXIST;
}

void put_file(const fs::path& root, const fs::path& name, BytesView content,
              Bucket::IfThere if_there) {
  require_root(root);
  struct Draft {
    std::string path;
    ~Draft() { ::unlink(path.c_str()); }
  } draft{root / "draft-XXXXXX"};
  const Fd file(::mkostemp(draft.path.data(), O_CLOEXEC), "make a file in it");
  write_all(file.get(), content);
  if (::fsync(file.get()) != 0) fail_errno("sync a file in it");
  for (int tries = 1; !give_name(draft.path, root, name, if_there); ++tries) {
    if (errno != ENOENT || tries == kTriesToName) fail_errno("name a file in it");
  }
  for (fs::path part = name; !part.empty(); part = part.parent_path()) {
    const int folder = ::open((root / part.parent_path()).c_str(), O_RDONLY | O_CLOEXEC);
    if (folder < 0 && errno == ENOENT) continue;  // The file has been removed again.
    if (::fsync(Fd(folder, "open a folder in it").get()) != 0) fail_errno("sync a folder in it");
  }
}

void remove_file(const fs::path& root, const fs::path& name) {
  require_root(root);
  fs::remove(root / name);
  fs::path folder = name.parent_path();
  while (!folder.empty() && (::rmdir((root / folder).c_str()) == 0 || errno == ENOENT))
    folder = folder.parent_path();
  const int left = ::open((root / folder).c_str(), O_RDONLY | O_CLOEXEC);
  if (left < 0 && errno == ENOENT) return;  // Whoever removed that folder syncs its parent.
  if (::fsync(Fd(left, "open a folder in it").get()) != 0) fail_errno("sync a folder in it");
}

std::vector<std::string> list_folder(const fs::path& root, const std::string& folder,
                                     const std::string& after, size_t limit) {
  require_root(root);
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(root / folder, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (std::string name = entry->path().filename(); name > after) names.push_back(std::move(name));
  }
  if (error && error != std::errc::no_such_file_or_directory)
    fail(Cause::kSystem, "could not list a folder in it: {}", error.message());
  std::ranges::sort(names);
  names.resize(std::min(names.size(), limit));
  return names;
}

}  // namespace

struct FolderBucket::Threads {
  std::atomic<size_t> waiting = 0;
  os::ThreadPool pool{kThreads};
};

FolderBucket::FolderBucket(os::RealHost& real, fs::path root)
    : real_(real), root_(std::move(root)), threads_(std::make_unique<Threads>()) {}
FolderBucket::~FolderBucket() = default;

template <typename Result>
os::Task<Result> FolderBucket::elsewhere(std::function<Result()> work) {
  if (threads_->waiting >= kMostWaiting) fail(Cause::kUnavailable, "it does not answer");
  using Outcome = std::optional<os::Outcome<Result>>;
  const auto finished = std::make_shared<os::Signal>(real_.loop());
  const auto outcome = std::make_shared<Outcome>();
  ++threads_->waiting;
  threads_->pool.run([work = std::move(work), outcome, waiter = std::weak_ptr(finished),
                      &io = real_.io(), &waiting = threads_->waiting] {
    try {
      if (!waiter.expired()) outcome->emplace(work());
    } catch (const Error& error) {
      outcome->emplace(Error(Cause::kUnavailable, error.what()));
    } catch (const fs::filesystem_error& error) {
      outcome->emplace(Error(Cause::kUnavailable, error.code().message()));
    }
    --waiting;
    boost::asio::post(io, [waiter] {
      if (const auto signal = waiter.lock()) signal->notify();
    });
  });
  const bool has_ended = co_await finished->wait_for(kLongestCall);
  if (!has_ended) fail(Cause::kUnavailable, "it does not answer");
  co_return std::move(***outcome);
}

os::Task<std::optional<Bytes>> FolderBucket::get(std::string name) {
  return elsewhere<std::optional<Bytes>>([root = root_, name] { return get_file(root, name); });
}

os::Task<bool> FolderBucket::has(std::string name) {
  return elsewhere<bool>([root = root_, name] {
    require_root(root);
    return fs::exists(root / name);
  });
}

os::Task<> FolderBucket::put(std::string name, Bytes content, IfThere if_there) {
  std::function<bool()> work = [root = root_, name, content = std::move(content), if_there] {
    put_file(root, name, content, if_there);
    return true;
  };
  co_await elsewhere(std::move(work));
}

os::Task<> FolderBucket::remove(std::string name) {
  std::function<bool()> work = [root = root_, name] {
    remove_file(root, name);
    return true;
  };
  co_await elsewhere(std::move(work));
}

os::Task<std::vector<std::string>> FolderBucket::list(std::string folder, std::string after,
                                                      size_t limit) {
  return elsewhere<std::vector<std::string>>(
      [root = root_, folder, after, limit] { return list_folder(root, folder, after, limit); });
}

}  // namespace tickrec::cold
