#include "uplink/packing/room_packing.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/reading_stream.hpp"
#include "base/text.hpp"
#include "base/trim_folder.hpp"
#include "format/stored_readings.hpp"
#include "uplink/packing/disk_packer.hpp"

namespace tickrec::uplink {
namespace {

// The largest build and set-up, and room for the next ones to differ.
constexpr uint64_t kMostBytesOfMachine = 16'000'000'000;
// With their list, they must fit where the room leaves its readings.
constexpr uint64_t kMostSetUpBytesInMemory = limits::kReadingBytesAtOnce - 16 * limits::kMiB;

// Reads a build once, and shows that it is the one that the room loaded.
class CheckedBuild {
 public:
  CheckedBuild(const shared_memory::SharedFeed& room, int file) : room_(room), file_(file) {
    XXH3_64bits_reset(&state_);
  }

  uint64_t size() const {
    struct stat status{};
    if (fstat(file_, &status) != 0) fail_errno("measure the game's library");
    return status.st_size;
  }

  BytesView read(uint64_t offset, size_t size) {
    buffer_.resize(size);
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(file_, buffer_.data(), size, static_cast<off_t>(offset)));
    if (count < 0) fail_errno("read the game's library");
    require(std::cmp_equal(count, size));
    XXH3_64bits_update(&state_, buffer_.data(), size);
    return buffer_;
  }

  void finish() const { require(XXH3_64bits_digest(&state_) == room_.game_digest()); }

 private:
  void require(bool is_the_same) const {
    if (is_the_same) return;
    fail(Cause::kUnavailable, "{} was overwritten while its room opened; open the room again",
         printable(room_.start().game_path));
  }

  XXH3_state_t state_;
  const shared_memory::SharedFeed& room_;
  const int file_;
  Bytes buffer_;
};

void add_parts(PackedStart& start, PackedParts parts) {
  std::ranges::move(parts.in_memory, std::back_inserter(start.build.objects));
  std::ranges::move(start.on_disk.parts, std::back_inserter(parts.on_disk.parts));
  start.on_disk = std::move(parts.on_disk);
}

}  // namespace

RoomPacking::RoomPacking(std::vector<os::Path> sessions_folders, const os::Path& cache)
    : sessions_folders_(std::move(sessions_folders)),
      machine_folder_(cache.empty() ? cache : absolute(cache) / "parts-1") {}

RoomPacking::~RoomPacking() {
  if (std::exchange(own_folder_, std::nullopt)) remove_unused_part_folders(sessions_folders_);
}

void RoomPacking::pack_set_up(shared_memory::SetUpReader& room, int64_t started_unix_ms) {
  DiskPacker packer(own_folder(started_unix_ms), machine_folder_, kMostSetUpBytesInMemory);
  format::ReadingsWriter writer(packer, format::kReadingBytesInSession);
  ReadingStream stream([&](const Reading& reading) { writer.add(reading); });
  while (room.read([&](BytesView block) { stream.add(block); })) continue;
  if (!stream.is_whole()) fail(Cause::kDamaged, "the room's readings end too soon");
  PackedSetUp packed{std::move(writer).finish()};
  if (packer.compressed_parts() > 0) trim_machine_folder();
  packed.parts = std::move(packer).finish();
  room.finish(packed.encode());
}

PackedStart RoomPacking::pack_start(const shared_memory::SharedFeed& room, int game_file) {
  std::optional<PackedSetUp> set_up;
  if (const BytesView packed = room.packed_set_up(); !packed.empty())
    keep(set_up.emplace(PackedSetUp::decode(packed)).parts.on_disk);

  CheckedBuild file(room, game_file);
  PackedStart start = format::PackedBuild();
  if (const uint64_t size = file.size(); size < SharedBytes::kLargeBytes) {
    const BytesView library = file.read(0, size);
    file.finish();
    start.build = format::pack_build(library);
  } else {
    DiskPacker packer(own_folder(room.start().started_unix_ms), machine_folder_, UINT64_MAX);
    const SharedBytes library =
        SharedBytes::map({fcntl(game_file, F_DUPFD_CLOEXEC, 0), "take the game's library"});
    start.build = format::pack_build(library, std::bind_front(&CheckedBuild::read, &file), packer);
    file.finish();
    if (packer.compressed_parts() > 0) trim_machine_folder();
    add_parts(start, std::move(packer).finish());
  }
  if (set_up) {
    start.set_up_readings = std::move(set_up->readings);
    if (own_folder_) set_up->parts.on_disk.own_folder = own_folder_->path();
    add_parts(start, std::move(set_up->parts));
  }
  return start;
}

void RoomPacking::keep(const PartList& parts) {
  if (!own_folder_ && !parts.own_folder.empty()) own_folder_ = PartFolder::open(parts.own_folder);
}

os::Path RoomPacking::own_folder(int64_t started_unix_ms) {
  if (!own_folder_) own_folder_ = PartFolder::make(sessions_folders_, started_unix_ms);
  return own_folder_ ? own_folder_->path() : os::Path();
}

// The disk is the machine's, so the folder never keeps more than it leaves.
void RoomPacking::trim_machine_folder() const try {
  if (machine_folder_.empty()) return;
  trim_folder(machine_folder_,
              std::min<uint64_t>(kMostBytesOfMachine, space(machine_folder_).available));
} catch (const std::filesystem::filesystem_error& error) {
  log::debug("the machine's parts were not trimmed", "error", error.what());
}

}  // namespace tickrec::uplink
