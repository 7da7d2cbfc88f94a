#include "rerun/backup/bucket_backup.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <boost/algorithm/string/predicate.hpp>
#include <condition_variable>
#include <fstream>
#include <mutex>
#include <unordered_map>

#include "base/files.hpp"
#include "base/text.hpp"
#include "cold/note.hpp"
#include "cold/pack.hpp"
#include "cold/sealed_files.hpp"
#include "format/archive_name.hpp"
#include "rerun/backup/backup_file.pb.h"
#include "rerun/backup/bucket_lines.hpp"
#include "rerun/source/object_folder.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;
using cold::PackEntry;
using Objects = cold::PackStore::Objects;

constexpr size_t kLeastSecretBytes = 20;
constexpr size_t kBatchObjects = 64;
constexpr size_t kPacksAtOnce = 4;  // Of one mark.
constexpr uint64_t kMostCachedBytes = 256 * limits::kMiB;

// A backup gives up a mark's claims only all together.
cold::Claimant claimant_of(const MarkId& mark) {
  return {mark, Bytes(cold::Claimant::kTagBytes, '\0')};
}

// It is locked while in use, so that the next one can remove what a killed command has left.
class TemporaryFolder {
 public:
  TemporaryFolder() : path_(fs::temp_directory_path() / fmt::format("{}XXXXXX", kPrefix)) {
    remove_abandoned();
    if (::mkdtemp(path_.data()) == nullptr) fail_errno("make a temporary folder");
    lock_ = open_folder(path_);
    if (lock_ && ::flock(lock_.get(), LOCK_EX) == 0) write_file(path() / kWasLocked, "");
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }
  fs::path path() const { return path_; }

 private:
  static constexpr std::string_view kPrefix = "tickrec-backup-";
  static constexpr std::string_view kWasLocked = ".temporary";  // No user's backup has this file.

  static Fd open_folder(const fs::path& path) {
    return Fd(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  }

  static void remove_abandoned() {
    std::error_code ignored;
    for (const fs::path& path : fs::directory_iterator(fs::temp_directory_path(), ignored)) {
      if (!path.filename().native().starts_with(kPrefix)) continue;
      const Fd folder = open_folder(path);
      struct stat status{};
      if (!folder || ::fstat(folder.get(), &status) != 0 || status.st_uid != ::geteuid()) continue;
      if (fs::exists(path / kWasLocked, ignored) && ::flock(folder.get(), LOCK_EX | LOCK_NB) == 0)
        fs::remove_all(path, ignored);
    }
  }

  std::string path_;
  Fd lock_;
};

// Reads one mark's objects, a few packs at a time.
class MarkReader {
 public:
  MarkReader(BucketLines& lines, std::vector<PackEntry> packs)
      : lines_(lines), packs_(std::move(packs)) {
    for (size_t pack = 0; pack < packs_.size(); ++pack) {
      for (const ObjectId& id : cold::ids_of(packs_[pack])) places_.emplace(id, pack);
    }
  }

  // Empty if its packs are damaged.
  Bytes read(const ObjectId& id) {
    for (auto [place, end] = places_.equal_range(id); place != end && !cached_.contains(id);
         ++place) {
      if (!tried_.contains(place->second)) load(place->second);
    }
    return cached_.contains(id) ? cached_.at(id).content() : "";
  }

 private:
  void load(size_t first) {
    if (cached_bytes_ > kMostCachedBytes) {
      cached_.clear();
      tried_.clear();
      cached_bytes_ = 0;
    }
    std::vector<size_t> chosen;
    for (size_t pack = first; pack < std::min(first + kPacksAtOnce, packs_.size()); ++pack) {
      if (!tried_.contains(pack)) chosen.push_back(pack);
    }
    lines_.for_each<Objects>(
        chosen.size(),
        [&](BucketLine& line, size_t i) { return line.packs.read(packs_[chosen[i]]); },
        [&](size_t i, std::optional<Objects> objects) {
          tried_.insert(chosen[i]);
          for (const format::Object& object : objects.value_or(Objects())) {
            cached_bytes_ += object.size();
            cached_.emplace(object.id(), object);
          }
        });
  }

  BucketLines& lines_;
  const std::vector<PackEntry> packs_;
  std::unordered_multimap<ObjectId, size_t> places_;
  std::set<size_t> tried_;
  std::unordered_map<ObjectId, format::Object> cached_;
  uint64_t cached_bytes_ = 0;
};

os::Task<std::vector<Bytes>> read_objects(std::shared_ptr<MarkReader> reader,
                                          std::vector<ObjectId> ids) {
  std::vector<Bytes> contents;
  contents.reserve(ids.size());
  for (const ObjectId& id : ids) contents.push_back(reader->read(id));
  co_return contents;
}

os::Task<bool> is_sound(BucketLine& line, PackEntry pack, BackupContents::Check check) {
  if (check == BackupContents::Check::kUsual) co_return co_await line.packs.has(pack);
  co_await line.packs.read(std::move(pack));
  co_return true;
}

os::Task<bool> delete_mark(BucketLine& line, MarkId mark) {
  co_await line.packs.remove(mark);
  co_await cold::SealedFiles::remove(*line.bucket, mark.hex());
  co_return true;
}

class BucketContents : public BackupContents {
 public:
  BucketContents(const std::string& place, const protocol::Settings& settings, bool writes)
      : lines_(place, settings.backup_store_key),
        files_(lines_.run<cold::SealedFiles>([&](BucketLine& line) {
          using IfNone = cold::SealedFiles::IfNone;
          return cold::SealedFiles::open(line.real.host(), *line.bucket, settings.backup_secret,
                                         writes ? IfNone::kBegin : IfNone::kFail);
        })) {
    for (const char* shelf : {"marks", "released"}) fs::create_directory(folder() / shelf);
    const auto names = lines_.run<std::vector<std::string>>(
        [](BucketLine& line) { return cold::SealedFiles::list(*line.bucket); });
    lines_.for_each<std::optional<Bytes>>(
        names.size(),
        [&](BucketLine& line, size_t i) { return files_.get(*line.bucket, names[i]); },
        [&](size_t i, const std::optional<std::optional<Bytes>>& content) {
          // A damaged one is laid out empty, and is then dealt with as in a folder.
          if (!content || *content) lay_out(names[i], content ? **content : "");
        });
  }

  fs::path folder() const { return folder_.path(); }

  size_t check(Check check) override {
    std::vector<const PackEntry*> all;
    std::set<std::string_view> names;
    for (const auto& [mark, packs] : packs_) {
      for (const PackEntry& pack : packs) {
        if (names.insert(pack.name()).second) all.push_back(&pack);
      }
    }
    lines_.for_each<bool>(
        all.size(), [&](BucketLine& line, size_t i) { return is_sound(line, *all[i], check); },
        [&](size_t i, std::optional<bool> is) {
          if (!is.value_or(false)) damaged_.insert(all[i]->name());
        });
    return damaged_.size();
  }

  bool has_all(const MarkId& mark, const std::vector<ObjectId>& ids) override {
    const std::unordered_set<ObjectId> there = objects_of(mark);
    return std::ranges::all_of(ids, [&](const ObjectId& id) { return there.contains(id); });
  }

  uint64_t copy(Recording& recording, const format::Hold& hold) override {
    const MarkId mark(hold.mark().id());
    cold::Note note;
    *note.add_holds() = hold;
    std::vector<Objects> ready;
    uint64_t all_bytes = 0;
    for (const std::vector<ObjectId>& run : cold::runs_of(note, objects_of(mark))) {
      cold::PackCutter cutter(run.size());
      for (size_t next = 0; next < run.size();) {
        std::vector<protocol::Wanted> batch;
        while (batch.size() < kBatchObjects && next < run.size()) batch.push_back({run[next++]});
        for (format::Object& object : fetch_for_backup(recording, hold, std::move(batch))) {
          all_bytes += object.size();
          if (auto pack = cutter.add(std::move(object))) ready.push_back(std::move(*pack));
        }
        if (ready.size() >= kPacksAtOnce) add(mark, std::exchange(ready, {}));
      }
    }
    add(mark, std::move(ready));
    return all_bytes;
  }

  protocol::ObjectSource source_of(const MarkId& mark) override {
    const std::lock_guard lock(mutex_);
    return std::bind_front(read_objects, std::make_shared<MarkReader>(lines_, packs_[mark]));
  }

  void keep(const fs::path& file) override {
    BackupFile stored;
    stored.set_content(read_file(file));
    const std::optional<MarkId> mark = id_in_name<MarkId>(file.stem());
    if (mark) {
      stored.set_is_released(file.parent_path().filename() == "released");
      const std::unordered_set<ObjectId> there = objects_of(*mark);
      const std::lock_guard lock(mutex_);
      for (const PackEntry& pack : packs_[*mark]) {
        const auto is_there = [&](const Bytes& id) { return there.contains(ObjectId(id)); };
        if (!damaged_.contains(pack.name()) || !std::ranges::all_of(pack.objects(), is_there))
          *stored.add_packs() = pack;
      }
    }
    const std::string name = mark ? mark->hex() : file.filename().native();
    lines_.run<void>([&](BucketLine& line) {
      return files_.put(line.real.host(), *line.bucket, name, stored.SerializeAsString());
    });
  }

  void prune(const std::set<MarkId>& gone, const std::unordered_set<ObjectId>& /*named*/) override {
    const std::vector<MarkId> marks(gone.begin(), gone.end());
    lines_.for_each<bool>(
        marks.size(), [&](BucketLine& line, size_t i) { return delete_mark(line, marks[i]); },
        [&](size_t i, std::optional<bool>) { packs_.erase(marks[i]); });
  }

 private:
  // Marks that share packs add them one after another.
  struct Turn {
    Turn(BucketContents& of, const std::vector<Objects>& packs) : of(of) {
      for (const Objects& pack : packs) groups.push_back(cold::group_of(pack));
      const auto is_taken = [&](const std::string& group) { return of.adding_.contains(group); };
      std::unique_lock lock(of.mutex_);
      of.added_.wait(lock, [&] { return std::ranges::none_of(groups, is_taken); });
      of.adding_.insert(groups.begin(), groups.end());
    }
    Turn(const Turn&) = delete;
    ~Turn() {
      const std::lock_guard lock(of.mutex_);
      for (const std::string& group : groups) of.adding_.erase(group);
      of.added_.notify_all();
    }

    BucketContents& of;
    std::vector<std::string> groups;
  };

  void lay_out(const std::string& name, const Bytes& content) {
    const auto stored = format::parse<BackupFile>(content, "a file of the backup");
    fs::path file = folder() / name;
    if (const std::optional<MarkId> mark = id_in_name<MarkId>(name)) {
      file = folder() / (stored.is_released() ? "released" : "marks") /
             fmt::format("{}{}", name, format::kArchiveExtension);
      packs_[*mark].assign(stored.packs().begin(), stored.packs().end());
    } else if (!name.ends_with(".json")) {
      return;
    }
    std::ofstream out(file, std::ios::binary);
    if (!(out << stored.content()).flush()) fail_errno("write " + printable(file.native()));
  }

  std::unordered_set<ObjectId> objects_of(const MarkId& mark) {
    const std::lock_guard lock(mutex_);
    std::unordered_set<ObjectId> ids;
    for (const PackEntry& pack : packs_[mark]) {
      if (damaged_.contains(pack.name())) continue;
      for (const Bytes& id : pack.objects()) ids.emplace(id);
    }
    return ids;
  }

  void add(const MarkId& mark, std::vector<Objects> packs) {
    const Turn turn(*this, packs);
    std::vector<PackEntry> added(packs.size());
    lines_.for_each<PackEntry>(
        packs.size(),
        [&](BucketLine& line, size_t i) {
          return line.packs.add(claimant_of(mark), std::move(packs[i]));
        },
        [&](size_t i, std::optional<PackEntry> pack) {
          if (!pack) fail(Cause::kUnavailable, "the bucket gave a new pack back damaged");
          added[i] = std::move(*pack);
        });
    const std::lock_guard lock(mutex_);
    for (PackEntry& pack : added) {
      damaged_.erase(pack.name());
      if (std::ranges::count(packs_[mark], pack.name(), &PackEntry::name) == 0)
        packs_[mark].push_back(std::move(pack));
    }
  }

  const TemporaryFolder folder_;
  BucketLines lines_;
  const cold::SealedFiles files_;
  std::mutex mutex_;
  std::map<MarkId, std::vector<PackEntry>> packs_;
  std::set<std::string> damaged_;  // Packs' names.
  std::set<std::string> adding_;   // Their groups.
  std::condition_variable added_;
};

}  // namespace

bool names_a_bucket(const std::string& place) { return boost::istarts_with(place, "s3://"); }

BucketBackup open_bucket_backup(const std::string& place, const protocol::Settings& settings,
                                bool writes) {
  if (settings.backup_secret.size() < kLeastSecretBytes) {
    fail(Cause::kInvalid,
         "a backup in a bucket is encrypted: set 'backup_secret' to {} characters or more, such as "
         "those of `openssl rand -hex 16`, and keep a copy of it elsewhere",
         kLeastSecretBytes);
  }
  auto contents = std::make_unique<BucketContents>(place, settings, writes);
  return {contents->folder(), std::move(contents)};
}

}  // namespace tickrec::rerun
