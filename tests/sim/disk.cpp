// os::Disk on top of a Storage.
#include <algorithm>

#include "os/signal.hpp"
#include "sim/storage.hpp"

namespace tickrec::sim {
namespace {

struct Device {
  os::Task<> sync_delay() const {
    co_await os::sleep(loop, storage.added_to_syncs + random.up_to(storage.longest_sync));
    while (storage.syncs_hang) co_await os::sleep(loop, std::chrono::seconds(1));
  }
  void require_writable() const {
    if (storage.read_only) fail(Cause::kSystem, "could not write: Read-only file system");
  }
  uint64_t free_bytes() const {
    return storage.capacity_bytes - std::min(storage.capacity_bytes, storage.used_bytes());
  }

  Storage& storage;
  os::Loop& loop;
  os::Random& random;
};

class File : public os::File {
 public:
  File(Device device, std::shared_ptr<Inode> inode) : device_(device), inode_(std::move(inode)) {}
  ~File() override {
    if (inode_->locked_by == this) inode_->locked_by = nullptr;
  }

  uint64_t size() override { return inode_->cached.size; }
  Bytes read(uint64_t offset, size_t size) override {
    const std::optional<uint64_t> bad = inode_->bad_sector;
    if (device_.storage.reads_fail || (bad && *bad >= offset && *bad < offset + size))
      fail(Cause::kDamaged, "could not read: Input/output error");
    return inode_->cached.read(offset, size);
  }
  void write(uint64_t offset, BytesView bytes) override {
    allocate(offset, bytes.size());
    inode_->cached.write(offset, bytes);
  }
  void truncate(uint64_t size) override {
    device_.require_writable();
    if (inode_->bad_sector >= size) inode_->bad_sector.reset();
    inode_->cached.resize(size);
    Storage& storage = device_.storage;
    constexpr uint64_t kBlock = Content::kPageBytes;
    uint64_t blocks = 0;
    for (const auto& [path, inode] : storage.names)
      blocks += (inode->cached.size + kBlock - 1) / kBlock;
    storage.peak_bytes = std::max(storage.peak_bytes, blocks * kBlock);
  }
  void allocate(uint64_t offset, uint64_t count) override {
    device_.require_writable();
    if (offset + count <= size()) return;
    if (offset + count - size() > device_.free_bytes()) fail(Cause::kDiskFull, "the disk is full");
    truncate(offset + count);
  }
  void discard(uint64_t offset, uint64_t size) override { inode_->cached.zero(offset, size); }
  void start_writeback(uint64_t /*offset*/, uint64_t /*size*/) override {}
  void forget_cached(uint64_t /*offset*/, uint64_t /*size*/) override {}
  os::Task<> sync() override { return sync(device_, inode_); }
  bool try_lock() override {
    if (inode_->locked_by == nullptr) inode_->locked_by = this;
    return inode_->locked_by == this;
  }
  bool is_removed() override {
    return std::ranges::none_of(device_.storage.names,
                                [this](const auto& name) { return name.second == inode_; });
  }

 private:
  // Only what was written before it began becomes durable.
  static os::Task<> sync(Device device, std::shared_ptr<Inode> inode) {
    const Content written = inode->cached;
    const uint64_t number = ++inode->syncs_begun;
    co_await device.sync_delay();
    if (device.storage.syncs_to_fail > 0) {
      --device.storage.syncs_to_fail;
      const uint64_t size = inode->cached.size;
      inode->cached = inode->durable;
      inode->cached.resize(size);
      fail(Cause::kSystem, "could not sync: Input/output error");
    }
    if (number < inode->newest_durable_sync) co_return;
    inode->newest_durable_sync = number;
    inode->durable = written;
  }

  Device device_;
  std::shared_ptr<Inode> inode_;
};

class Disk : public os::Disk {
 public:
  explicit Disk(Device device) : device_(device), names_(device.storage.names) {}

  std::shared_ptr<os::File> open(const os::Path& path, IfMissing if_missing) override {
    device_.require_writable();
    if (if_missing == IfMissing::kCreate && !names_.contains(path) &&
        names_.size() >= device_.storage.most_files)
      fail(Cause::kDiskFull, "no space left on the device");
    if (if_missing == IfMissing::kCreate) names_.try_emplace(path, std::make_shared<Inode>());
    return open_to_read(path);
  }
  std::shared_ptr<os::File> open_to_read(const os::Path& path) override {
    return std::make_shared<File>(device_, find(path));
  }
  std::vector<std::string> list(const os::Path& folder) override {
    std::vector<std::string> found;
    for (const auto& [path, inode] : names_) {
      if (path.parent_path() == folder) found.push_back(path.filename());
    }
    return found;
  }
  void make_folder(const os::Path& /*folder*/) override {}
  void remove(const os::Path& path) override {
    if (path.parent_path() == device_.storage.frozen_folder)
      fail(Cause::kSystem, "could not change {}: Read-only file system", path.string());
    names_.erase(path);
  }
  void rename(const os::Path& from, const os::Path& to) override {
    const auto inode = find(from);
    remove(from);
    names_[to] = inode;
  }
  os::Task<> sync_folder(os::Path folder) override {
    co_await device_.sync_delay();
    if (device_.storage.folder_syncs_fail)
      fail(Cause::kSystem, "could not sync: Input/output error");
    Storage::Names& durable = device_.storage.durable_names;
    std::erase_if(durable, [&](const auto& name) { return name.first.parent_path() == folder; });
    for (const std::string& name : list(folder)) durable[folder / name] = names_[folder / name];
  }
  uint64_t free_bytes(const os::Path& /*folder*/) override {
    return device_.storage.claimed_free_bytes.value_or(device_.free_bytes());
  }

 private:
  std::shared_ptr<Inode> find(const os::Path& path) const {
    if (!names_.contains(path)) fail(Cause::kNotFound, "{} does not exist", path.native());
    return names_.at(path);
  }

  Device device_;
  Storage::Names& names_;
};

}  // namespace

std::unique_ptr<os::Disk> make_disk(Storage& storage, os::Loop& loop, os::Random& random) {
  return std::make_unique<Disk>(Device{storage, loop, random});
}

}  // namespace tickrec::sim
