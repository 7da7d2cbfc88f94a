#include "uplink/packing/disk_packer.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <xxhash.h>

#include <array>

#include "base/container.hpp"
#include "base/files.hpp"
#include "base/limits.hpp"
#include "base/log.hpp"
#include "base/text.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// With more, the one thread that cuts and hashes would keep them waiting.
constexpr unsigned kMostWorkers = 8;
// The disk is the machine's, and rescue files and unsent marks need it more.
constexpr uint64_t kLeastFreeBytes = 512 * limits::kMiB;
// As much as a room keeps in memory of a set-up that has no packer.
constexpr uint64_t kMostSourcelessBytes = 32 * limits::kMiB;
// Far longer than a part takes to pack. Whoever has claimed it may be frozen.
constexpr auto kPatienceForClaim = 1s;
constexpr auto kClaimCheckInterval = 2ms;
// Small enough to be hashed while it is in the processor's cache.
constexpr size_t kReadBytes = 64 << 10;

std::string in_hex(XXH128_hash_t hash) {
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

// Of a part's name, its id and its object, so the file of another part fails it too.
class Checksum {
 public:
  Checksum(std::string_view name, const ObjectId& id) {
    XXH3_128bits_reset(&state_);
    add(name);
    add(id.view());
  }

  void add(BytesView bytes) { XXH3_128bits_update(&state_, bytes.data(), bytes.size()); }
  std::string text() const { return in_hex(XXH3_128bits_digest(&state_)); }

 private:
  XXH3_state_t state_;
};

// A file's time and size say nothing of rot, and only now are the part's bytes at hand to pack it
// again. So every use reads it whole.
std::optional<Part> read_if_sound(const Fd& file, const std::string& name) {
  Bytes head(Part::kHeadBytes, '\0');
  if (TEMP_FAILURE_RETRY(read(file.get(), head.data(), head.size())) != std::ssize(head))
    return std::nullopt;
  Part part{ObjectId(BytesView(head).substr(Part::kChecksumBytes)), 0, name};
  Checksum checksum(name, part.id);
  std::array<char, kReadBytes> block;
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), block.data(), block.size()))) {
    if (count < 0 || part.bytes + count > limits::kObjectBytes) return std::nullopt;
    checksum.add({block.data(), static_cast<size_t>(count)});
    part.bytes += count;
  }
  if (!head.starts_with(checksum.text())) return std::nullopt;
  return part;
}

}  // namespace

DiskPacker::DiskPacker(os::Path own_folder, os::Path machine_folder, uint64_t most_bytes_in_memory)
    : own_folder_(std::move(own_folder)),
      machine_folder_(own_folder_.empty() ? os::Path() : std::move(machine_folder)),
      most_bytes_in_memory_(most_bytes_in_memory),
      most_workers_(std::min(usable_processors(), kMostWorkers)) {
  if (machine_folder_.empty()) return;
  std::error_code failed;  // Then nothing is shared.
  std::filesystem::create_directories(machine_folder_.parent_path(), failed);
  mkdir(machine_folder_.c_str(), S_IRWXU);
}

template <typename Condition>
void DiskPacker::await(std::unique_lock<std::mutex>& lock, Condition condition) {
  changed_.wait(lock, [&] { return failure_ || condition(); });
  if (failure_) std::rethrow_exception(failure_);
}

size_t DiskPacker::add_sourceless(BytesView part) {
  sourceless_bytes_ += part.size();
  return add(part, sourceless_bytes_ <= kMostSourcelessBytes);
}

size_t DiskPacker::add(BytesView part, bool stays_in_memory) {
  const XXH128_hash_t hash = XXH3_128bits(part.data(), part.size());
  const auto [known, is_new] = numbers_.emplace(in_hex(hash), numbers_.size());
  const auto& [name, number] = *known;
  if (!is_new) return number;
  if (std::optional<Part> found =
          stays_in_memory ? std::nullopt : take_from_machine(name, part.size())) {
    const std::scoped_lock lock(mutex_);
    packed_.emplace_back(Packed{std::move(*found)});
    return number;
  }
  Job job{number, name, hash.low64 >> 2, Bytes(part), stays_in_memory};
  if (workers_.size() < most_workers_)
    workers_.emplace_back(std::bind_front(&DiskPacker::work, this));
  std::unique_lock lock(mutex_);
  packed_.emplace_back();
  await(lock, [this] { return jobs_.size() < most_workers_; });
  jobs_.push_back(std::move(job));
  changed_.notify_all();
  return number;
}

ObjectId DiskPacker::id_of(size_t number) {
  std::unique_lock lock(mutex_);
  await(lock, [&] { return packed_.at(number).has_value(); });
  return packed_[number].value().part.id;
}

PackedParts DiskPacker::finish() && {
  PackedParts all{{own_folder_, machine_folder_}};
  for (size_t number = 0; number < numbers_.size(); ++number) {
    id_of(number);
    Packed& packed = packed_[number].value();
    if (packed.content.empty()) {
      all.on_disk.parts.push_back(std::move(packed.part));
    } else {
      all.in_memory.push_back(std::move(packed.content));
    }
  }
  return all;
}

// The link comes first, so that the file which is looked at is the one that the session keeps.
std::optional<Part> DiskPacker::take_from_machine(const std::string& name,
                                                  uint64_t raw_bytes) const {
  const os::Path shared = machine_folder_ / name, own = own_folder_ / name;
  if (machine_folder_.empty() || (link(shared.c_str(), own.c_str()) != 0 && errno != EEXIST))
    return std::nullopt;
  const Fd file(open(own.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (std::optional<Part> part = read_if_sound(file, name)) {
    futimens(file.get(), nullptr);  // The least recently used go first.
    part->raw_bytes = raw_bytes;
    return part;
  }
  log::info("a damaged part is packed again", "file", shared.native());
  unlink(shared.c_str());
  unlink(own.c_str());
  return std::nullopt;
}

// Rooms that start together on something new then share the work. It ends when the result closes.
Fd DiskPacker::claim(const Job& job) {
  if (machine_folder_.empty()) return {};
  Fd claims(open((machine_folder_.native() + ".lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC,
                 S_IRUSR | S_IWUSR));
  const struct flock range{
      .l_type = F_WRLCK, .l_start = static_cast<off_t>(job.place_of_claim), .l_len = 1};
  const auto deadline = std::chrono::steady_clock::now() + kPatienceForClaim;
  while (fcntl(claims.get(), F_OFD_SETLK, &range) != 0 && errno == EAGAIN && waits_for_claims_) {
    std::this_thread::sleep_for(kClaimCheckInterval);
    if (std::chrono::steady_clock::now() > deadline) waits_for_claims_ = false;
  }
  return claims;
}

DiskPacker::Packed DiskPacker::pack(const Job& job) {
  if (job.stays_in_memory) {
    Bytes content = format::compress(job.raw);
    return {{format::object_id(content)}, std::move(content)};
  }
  const Fd claimed = claim(job);
  if (std::optional<Part> found = take_from_machine(job.name, job.raw.size()))
    return {std::move(*found)};
  Bytes content = format::compress(job.raw);
  ++compressed_parts_;
  Part part{format::object_id(content), content.size(), job.name, job.raw.size()};
  try {
    write(part, content);
    return {std::move(part)};
  } catch (const Error& error) {
    log::debug("a part stays in memory", "why", error.what());
    return {std::move(part), std::move(content)};
  }
}

void DiskPacker::write(const Part& part, BytesView content) const {
  struct statvfs disk{};
  if (statvfs(own_folder_.c_str(), &disk) != 0) fail_errno("measure the disk");
  if (uint64_t{disk.f_bavail} * disk.f_frsize < kLeastFreeBytes)
    fail(Cause::kDiskFull, "the disk is nearly full");
  const os::Path own = own_folder_ / part.name;
  const Fd file(open(own.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR),
                "make its file");
  Checksum checksum(part.name, part.id);
  checksum.add(content);
  write_all(file.get(), checksum.text() + part.id.bytes());
  write_all(file.get(), content);
  if (!machine_folder_.empty())
    std::ignore = link(own.c_str(), (machine_folder_ / part.name).c_str());
}

void DiskPacker::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !jobs_.empty(); }) && !failure_) {
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    changed_.notify_all();
    try {
      lock.unlock();
      Packed packed = pack(job);
      lock.lock();
      bytes_in_memory_ += packed.content.size();
      if (bytes_in_memory_ > most_bytes_in_memory_) {
        fail(Cause::kDiskFull,
             "over {} of what the game read does not fit on the disk; make room for it in the "
             "folder that the setting 'unsent' names",
             format_size(most_bytes_in_memory_));
      }
      packed_[job.number] = std::move(packed);
    } catch (const std::exception&) {
      if (!lock.owns_lock()) lock.lock();
      failure_ = std::current_exception();
    }
    changed_.notify_all();
  }
}

}  // namespace tickrec::uplink
