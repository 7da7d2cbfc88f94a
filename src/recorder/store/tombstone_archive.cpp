#include "recorder/store/tombstone_archive.hpp"

#include <charconv>

#include "base/log.hpp"
#include "os/offload.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kWholeSuffix = "tombstones";
constexpr std::string_view kUnfinishedSuffix = "tombstones-new";
constexpr uint64_t kFileOverheadBytes = 256;  // Its entry in the folder.
// Every hold looks in every file, so files are few: each is this many times the one before.
constexpr uint64_t kSizeRatio = 8;
// A merge needs its size again in free space, for which it evicts history. Offsets have 32 bits.
constexpr uint64_t kMergedPartOfBudget = 16;
constexpr uint64_t kMostMergedBytes = 1024 * limits::kMiB;
constexpr uint64_t kChunkBytes = 256 * limits::kKiB;  // Read or written at one time.
// Space is reclaimed in the background, at most a few rests of the reclaimer later.
constexpr os::Duration kRoomPause = 250ms;
constexpr int kMostRoomPauses = 20;

}  // namespace

void TombstoneArchive::open() {
  for (const std::string& name : host_.disk.list(folder_)) {
    if (!name.ends_with(kWholeSuffix) && !name.ends_with(kUnfinishedSuffix)) continue;
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number, 16);
    const SegmentId id{number};
    const os::Path path = folder_ / name;
    if (path != path_of(id, kWholeSuffix) && path != path_of(id, kUnfinishedSuffix)) continue;
    TombstoneFile file{id, host_.disk.open(path, os::Disk::IfMissing::kFail)};
    file.pages = (file.file->size() + kTombstonePageBytes - 1) / kTombstonePageBytes;
    volume_.count_other_file(file.bytes() + kFileOverheadBytes);
    (path == path_of(id, kWholeSuffix) ? files_ : unwanted_).push_back(std::move(file));
  }
  generation_ = files_.size();
}

os::Path TombstoneArchive::path_of(SegmentId id, std::string_view suffix) const {
  return folder_ / fmt::format("{:016x}.{}", static_cast<uint64_t>(id), suffix);
}

os::Task<> TombstoneArchive::add(std::vector<TombstoneRow> rows) {
  TICKREC_ASSERT(std::ranges::is_sorted(rows, {}, &TombstoneRow::mark));
  co_await write({}, std::move(rows));
  ++generation_;
}

os::Task<> TombstoneArchive::tidy() {
  co_await remove_unwanted();
  for (const TombstoneFile& file : files_) {
    if (file.file->is_removed()) damaged_.insert(file.id);
  }
  std::vector<TombstoneFile> inputs = files_to_merge();
  if (inputs.empty()) co_return;
  co_await write(inputs, {});
  for (TombstoneFile& input : inputs) {
    std::erase_if(files_, [&](const TombstoneFile& file) { return file.id == input.id; });
    damaged_.erase(input.id);
    unwanted_.push_back(std::move(input));
  }
  co_await remove_unwanted();
}

// The smallest, for as long as the next is not much larger than those together.
std::vector<TombstoneFile> TombstoneArchive::files_to_merge() const {
  const uint64_t most_bytes =
      std::min(volume_.capacity().bytes() / kMergedPartOfBudget, kMostMergedBytes);
  std::vector<TombstoneFile> files = files_;
  std::ranges::stable_sort(files, {}, &TombstoneFile::pages);
  size_t count = 0;
  uint64_t sum = 0;
  for (size_t i = 0; i < files.size() && sum + files[i].bytes() <= most_bytes; ++i) {
    if (files[i].bytes() <= kSizeRatio * sum) count = i + 1;
    sum += files[i].bytes();
  }
  if (count == 0) {
    std::erase_if(files, [&](const TombstoneFile& file) { return !damaged_.contains(file.id); });
    count = std::min<size_t>(files.size(), 1);
  }
  files.resize(count);
  return files;
}

// A file gets its name only once it is synced, so every file that has one is whole.
os::Task<> TombstoneArchive::write(std::vector<TombstoneFile> inputs,
                                   std::vector<TombstoneRow> rows) {
  co_await take_room(kFileOverheadBytes);
  TombstoneFile file{SegmentId{host_.random()}};
  const auto packer = std::make_shared<std::optional<TombstonePacker>>();
  auto start = [packer, id = file.id, inputs = std::move(inputs),
                rows = std::move(rows)]() mutable {
    packer->emplace(id, TombstoneMerger(inputs, std::move(rows), MarkId()));
  };
  try {
    co_await os::offload(host_.loop, std::move(start));
    file.file = host_.disk.open(path_of(file.id, kUnfinishedSuffix), os::Disk::IfMissing::kCreate);
    co_await fill(file, packer);
    co_await file.file->sync();
    host_.disk.rename(path_of(file.id, kUnfinishedSuffix), path_of(file.id, kWholeSuffix));
    co_await host_.disk.sync_folder(folder_);
  } catch (const Error&) {
    unwanted_.push_back(file);
    throw;
  }
  if ((*packer)->skipped()) ++lost_pages_;
  (file.pages > 0 ? files_ : unwanted_).push_back(std::move(file));
}

os::Task<> TombstoneArchive::fill(TombstoneFile& file,
                                  std::shared_ptr<std::optional<TombstonePacker>> packer) {
  const uint64_t chunk_bytes = std::min(kChunkBytes, volume_.capacity().segment_bytes());
  const auto pack = [packer, chunk_bytes] { return (*packer)->next_pages(chunk_bytes); };
  for (;;) {
    const Bytes pages = co_await os::offload(host_.loop, pack);
    if (pages.empty()) co_return;
    co_await take_room(pages.size());
    const uint64_t offset = file.bytes();
    file.pages += pages.size() / kTombstonePageBytes;
    file.file->write(offset, pages);
    file.file->start_writeback(offset, pages.size());
  }
}

os::Task<> TombstoneArchive::take_room(uint64_t bytes) {
  for (int pauses = 0; !volume_.has_room_for_other_file(bytes); ++pauses) {
    if (pauses == kMostRoomPauses) fail(Cause::kDiskFull, "{}", volume_.why_full());
    co_await os::sleep(host_.loop, kRoomPause);
  }
  volume_.count_other_file(bytes);
}

os::Task<> TombstoneArchive::remove_unwanted() {
  if (unwanted_.empty()) co_return;
  for (const TombstoneFile& file : unwanted_) {
    for (const std::string_view suffix : {kWholeSuffix, kUnfinishedSuffix})
      host_.disk.remove(path_of(file.id, suffix));
  }
  co_await host_.disk.sync_folder(folder_);
  for (const TombstoneFile& file : std::exchange(unwanted_, {}))
    volume_.uncount_other_file(file.bytes() + kFileOverheadBytes);
}

os::Task<uint64_t> TombstoneArchive::scrub() {
  std::ranges::sort(files_, {}, &TombstoneFile::id);
  const auto next = std::ranges::find_if(files_, [&](const TombstoneFile& file) {
    return std::pair(file.id, file.pages) > next_scrubbed_ && file.pages > 0;
  });
  if (next == files_.end()) {
    next_scrubbed_ = {};
    co_return 0;
  }
  const TombstoneFile& file = *next;
  const SegmentId id = file.id;  // The file may be merged away while it is read.
  const uint32_t first = file.id == next_scrubbed_.first ? next_scrubbed_.second : 0;
  const uint32_t end = std::min<uint32_t>(first + kChunkBytes / kTombstonePageBytes, file.pages);
  const uint64_t bytes = uint64_t{end - first} * kTombstonePageBytes;
  next_scrubbed_ = {file.id, end};
  const auto count_damage = [file, first, end, bytes] {
    file.file->forget_cached(uint64_t{first} * kTombstonePageBytes, bytes);
    uint64_t damaged = 0;
    for (uint32_t page = first; page < end; ++page) damaged += file.read(page) ? 0 : 1;
    return damaged;
  };
  if (const uint64_t damaged = co_await os::offload(host_.loop, count_damage)) {
    log::warning("damage found", "in", path_of(id, kWholeSuffix).string(), "pages", damaged);
    lost_pages_ += damaged;
    damaged_.insert(id);
  }
  co_return bytes;
}

os::Task<TombstoneArchive::Found> TombstoneArchive::find(std::vector<MarkId> marks) const {
  if (files_.empty() || marks.empty()) co_return Found();
  auto work = [files = files_, marks = std::move(marks)]() mutable {
    std::ranges::sort(marks);
    Found found;
    for (const TombstoneFile& file : files) {
      TombstoneCursor cursor(file);
      for (const MarkId& mark : marks) {
        for (cursor.seek(mark); cursor.row() != nullptr && cursor.row()->mark == mark;
             cursor.advance())
          *found.add_tombstones() = cursor.row()->tombstone();
      }
      if (cursor.skipped()) found.set_damaged(true);
    }
    return found;
  };
  co_return co_await os::offload(host_.loop, std::move(work));
}

os::Task<TombstoneArchive::Found> TombstoneArchive::list(MarkId first, MarkId last, size_t limit,
                                                         std::vector<TombstoneRow> recent) const {
  auto work = [files = files_, first, last, limit, recent = std::move(recent)]() mutable {
    TombstoneMerger rows(files, std::move(recent), first);
    Found found;
    std::optional<MarkId> previous;
    for (auto row = rows.next(); row && row->mark <= last; row = rows.next()) {
      if (std::exchange(previous, row->mark) != row->mark && limit-- == 0) {
        found.set_next(row->mark.bytes());
        break;
      }
      *found.add_tombstones() = row->tombstone();
    }
    found.set_damaged(rows.skipped());
    return found;
  };
  co_return co_await os::offload(host_.loop, std::move(work));
}

uint64_t TombstoneArchive::bytes() const {
  uint64_t bytes = 0;
  for (const TombstoneFile& file : files_) bytes += file.bytes();
  return bytes;
}

}  // namespace tickrec::recorder
