#include "cache/page_file.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/log.hpp"
#include "os/offload.hpp"

namespace tickrec::cache {
namespace {

constexpr const char* kPagesName = "index-pages";
constexpr const char* kMapName = "index-map";
constexpr const char* kDraftName = "index-map.new";
constexpr BytesView kMagic = "TRIX";
constexpr uint32_t kVersion = 1;
constexpr size_t kHeaderBytes = kMagic.size() + sizeof kVersion + sizeof(XXH64_hash_t);
constexpr uint64_t kMostMapBytes = 1U << 30U;  // Enough for 256 GiB of pages.

uint64_t hash_of(BytesView page) { return XXH3_64bits(page.data(), page.size()); }

}  // namespace

PageFile::PageFile(Place place) : place_(std::move(place)) {
  open();
  if (!file_) return;
  try {
    load_map();
  } catch (const Error& error) {
    if (error.cause() != Cause::kNotFound)
      log::warning("a saved cache is ignored", "folder", place_.folder.native(), "why",
                   error.what());
    if (error.cause() != Cause::kNotFound || file_->size() > 0) clear();
  }
}

void PageFile::open() {
  file_.reset();
  if (place_.folder.empty()) return;
  try {
    place_.disk->make_folder(place_.folder);
    auto file = place_.disk->open(place_.folder / kPagesName, os::Disk::IfMissing::kCreate);
    if (!file->try_lock()) fail(Cause::kRefused, "another process uses {}", place_.folder.native());
    file_ = std::move(file);
  } catch (const Error& error) {
    give_up_disk(error.what());
  }
}

void PageFile::give_up_disk(std::string why) {
  if (place_.folder.empty()) return;
  log::warning("a cache is kept in memory", "why", why);
  file_.reset();
  place_.folder.clear();
  trouble_ = std::move(why);
}

Bytes PageFile::header_of(BytesView entries) const {
  Bytes header(kMagic);
  ByteWriter out(header);
  out.fixed(kVersion);
  out.fixed(XXH3_64bits_withSeed(entries.data(), entries.size(), place_.seed));
  return header;
}

void PageFile::load_map() {
  const std::shared_ptr<os::File> file = place_.disk->open_to_read(place_.folder / kMapName);
  const Bytes entries = file->read(kHeaderBytes, std::min(file->size(), kMostMapBytes));
  if (file->read(0, kHeaderBytes) != header_of(entries))
    fail(Cause::kDamaged, "it is damaged, or of another cluster, address or version");
  map_.resize(entries.size() / sizeof(Entry));
  std::ranges::copy_n(entries.data(), static_cast<ptrdiff_t>(map_.size() * sizeof(Entry)),
                      reinterpret_cast<char*>(map_.data()));
  slots_ = file_->size() / kPageBytes;
  std::vector<bool> is_taken(slots_);
  for (const Entry& entry : map_) {
    if (entry.slot == kNowhere) continue;
    if (entry.slot >= slots_) fail(Cause::kDamaged, "pages are missing");
    is_taken[entry.slot] = true;
    generation_ = std::max(generation_, entry.generation + 1);
  }
  for (uint32_t slot = slots_; slot-- > 0;) {
    if (!is_taken[slot]) free_.push_back(slot);
  }
}

void PageFile::clear() {
  map_ = {};
  in_memory_.clear();
  free_ = {};
  vacated_ = {};
  slots_ = 0;
  if (!file_) return;
  try {
    for (const char* name : {kMapName, kPagesName}) place_.disk->remove(place_.folder / name);
    open();
  } catch (const Error& error) {
    give_up_disk(error.what());
  }
}

Bytes PageFile::read(size_t number) const {
  const Entry& entry = map_.at(number);
  if (entry.slot == kNowhere) {
    const auto kept = in_memory_.find(number);
    return kept != in_memory_.end() ? kept->second : Bytes(kPageBytes, '\0');
  }
  Bytes page = file_->read(uint64_t{entry.slot} * kPageBytes, kPageBytes);
  if (hash_of(page) != entry.hash)
    fail(Cause::kDamaged, "page {} is not as it was written", number);
  return page;
}

void PageFile::write(size_t number, BytesView page) {
  TICKREC_ASSERT(page.size() == kPageBytes);
  if (number >= map_.size()) map_.resize(number + 1);
  Entry& entry = map_[number];
  if (file_ && in_memory_.empty()) {
    try {
      write_to_disk(entry, page);
      return;
    } catch (const Error& error) {
      trouble_ = error.what();
    }
  }
  vacate(entry);
  in_memory_[number] = page;
}

void PageFile::write_to_disk(Entry& entry, BytesView page) {
  if (entry.slot == kNowhere || entry.generation != generation_) {
    vacate(entry);
    if (free_.empty()) free_.push_back(slots_++);
    entry.slot = free_.back();
    entry.generation = generation_;
    free_.pop_back();
  }
  entry.hash = hash_of(page);
  try {
    file_->write(uint64_t{entry.slot} * kPageBytes, page);
  } catch (const Error&) {
    vacate(entry);
    throw;
  }
}

void PageFile::vacate(Entry& entry) {
  if (entry.slot != kNowhere)
    (entry.generation == generation_ ? free_ : vacated_).push_back(entry.slot);
  entry = {};
}

void PageFile::resize(size_t pages) {
  for (size_t number = pages; number < map_.size(); ++number) vacate(map_[number]);
  in_memory_.erase(in_memory_.lower_bound(pages), in_memory_.end());
  map_.resize(pages);
}

os::Task<> PageFile::save(os::Loop& loop) {
  if (!file_) co_return;
  const std::shared_ptr<os::File> file = file_;
  try {
    for (; !in_memory_.empty(); in_memory_.erase(in_memory_.begin()))
      write_to_disk(map_[in_memory_.begin()->first], in_memory_.begin()->second);
    Bytes entries(reinterpret_cast<const char*>(map_.data()), map_.size() * sizeof(Entry));
    const auto unnamed = std::ssize(vacated_);
    ++generation_;
    co_await file->sync();
    if (file != file_) co_return;
    co_await write_map(loop, std::move(entries));
    if (file != file_) co_return;
    free_.insert(free_.end(), vacated_.begin(), vacated_.begin() + unnamed);
    vacated_.erase(vacated_.begin(), vacated_.begin() + unnamed);
    // Pages that are written one after another then lie side by side.
    std::ranges::sort(free_, std::greater<>());
    if (in_memory_.empty()) trouble_.clear();
  } catch (const Error& error) {
    trouble_ = error.what();
    throw;
  }
}

os::Task<> PageFile::write_map(os::Loop& loop, Bytes entries) {
  const os::Path folder = place_.folder;
  const std::shared_ptr<os::File> draft =
      place_.disk->open(folder / kDraftName, os::Disk::IfMissing::kCreate);
  Bytes header = header_of(entries);
  const auto fill = [draft, header = std::move(header), entries = std::move(entries)] {
    draft->truncate(0);
    draft->write(0, header);
    draft->write(header.size(), entries);
  };
  co_await os::offload(loop, fill);
  co_await draft->sync();
  place_.disk->rename(folder / kDraftName, folder / kMapName);
  co_await place_.disk->sync_folder(folder);
}

}  // namespace tickrec::cache
