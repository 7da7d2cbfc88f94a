#include "ledger/keeper/storage.hpp"

#include "base/log.hpp"
#include "ledger/row_value.hpp"
#include "os/offload.hpp"

namespace tickrec::ledger {
namespace {

using namespace std::chrono_literals;

// What nobody waits for is synced this soon.
constexpr os::Duration kChorePeriod = 1s;
constexpr uint64_t kBlockBytes = 4096;
constexpr uint64_t kRowOverheadBytes = 8;
// Between turns, calls are served.
constexpr size_t kRowsPerTurn = 5'000;
constexpr uint64_t kMostBytesPerTurn = 256'000;

}  // namespace

Storage::Storage(os::Host& host, os::Path folder, Space& space)
    : host_(host),
      folder_(std::move(folder)),
      space_(space),
      next_scrub_(host.loop.now()),
      flush_wanted_(host.loop),
      flushed_(host.loop),
      grew_(host.loop),
      tasks_(host.loop) {}

os::Task<> Storage::open() {
  for (const std::string& name : host_.disk.list(folder_)) {
    const std::optional<uint64_t> number = file_number(name);
    if (!number || *number == 0 || files_.contains(*number)) continue;
    const uint64_t bytes = host_.disk.open_to_read(folder_ / name)->size();
    files_[*number].bytes = bytes;
    all_bytes_ += bytes;
    space_.take(bytes);
  }
  for (auto file = files_.upper_bound(current_); file != files_.end(); ++file) {
    const FileContent content = co_await read(file->first);
    if (content.bytes == 0) continue;
    // A power loss may bring back only some of the files that were removed together.
    if (!files_.contains(file->first - 1)) {
      clear_rows();
      damaged_ = current_;
    }
    current_ = file->first;
    file->second.used_bytes = content.bytes;
    for (const Stored& record : content.records) apply(record, current_);
  }
  // A killed process may have left the last of that unsynced. A power loss may have left records
  // after a torn one, which must not come to life behind new ones.
  for (auto file = files_.lower_bound(current_); file != files_.end(); ++file)
    file->second.litter = file->second.used_bytes;
  if (current_ > 0) {
    File& last = files_.at(current_);
    last.unsynced =
        host_.disk.open_to_read(folder_ / file_name(current_))->read(0, last.used_bytes);
    if (last.unsynced.size() < last.used_bytes) fail(Cause::kSystem, "a file of the ledger shrank");
  }
  writes_ = files_.empty() ? 0 : 1;
  tasks_.spawn(keep_flushing());
  tasks_.spawn(keep_tidy());
}

os::Task<FileContent> Storage::read(uint64_t number) {
  auto work = [file = host_.disk.open_to_read(folder_ / file_name(number)), number] {
    try {
      file->forget_cached(0, 0);
      return parse_file(file->read(0, file->size()), number);
    } catch (const Error& error) {
      if (error.cause() != Cause::kDamaged) throw;
      return FileContent();
    }
  };
  co_return co_await os::offload(host_.loop, std::move(work));
}

void Storage::write(const Stored& record) {
  const uint64_t bytes = framed_bytes(record);
  if (current_ == damaged_ || files_.at(current_).used_bytes + bytes > files_.at(current_).bytes)
    start_next_file(bytes);
  append(record);
  apply(record, current_);
}

void Storage::apply(const Stored& record, uint64_t file) {
  if (record.clear()) clear_rows();
  for (const protocol::LedgerRow& row : record.rows()) rows_.write(row.key(), value_of(row), file);
  if (record.vote_chosen() && state_.has_vote()) {
    const Entry& entry = state_.vote().entry();
    for (const protocol::LedgerRow& row : entry.rows()) rows_.write(row.key(), value_of(row), file);
    *state_.mutable_head() = entry.head();
  }
  if (record.has_head()) *state_.mutable_head() = record.head();
  if (record.has_promise()) *state_.mutable_promise() = record.promise();
  if (record.has_vote()) *state_.mutable_vote() = record.vote();
  if (state_.vote().entry().head().previous() != head().hash()) state_.clear_vote();
}

// To free a million would hold up a press.
void Storage::clear_rows() {
  if (rows_.cells().empty()) return;
  const auto old = std::make_shared<Rows>(std::exchange(rows_, {}));
  host_.loop.run_elsewhere([old] { *old = {}; }, [] {});
}

void Storage::append(const Stored& record) {
  File& file = files_.at(current_);
  const Bytes framed = frame(record, current_, file.used_bytes);
  file.unsynced += framed;
  file.used_bytes += framed.size();
  TICKREC_ASSERT(file.used_bytes <= file.bytes);
  ++writes_;
}

void Storage::allocate(uint64_t number, uint64_t bytes) {
  bytes = (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
  const uint64_t had_bytes = files_.contains(number) ? files_.at(number).bytes : 0;
  if (had_bytes >= bytes) return;
  space_.require(bytes - had_bytes);
  host_.disk.open(folder_ / file_name(number), os::Disk::IfMissing::kCreate)->allocate(0, bytes);
  space_.take(bytes - had_bytes);
  all_bytes_ += bytes - had_bytes;
  files_[number].bytes = bytes;
}

void Storage::start_next_file(uint64_t record_bytes) {
  const uint64_t least_bytes = files_.contains(current_ + 1) ? 0 : space_.file_bytes();
  allocate(current_ + 1, std::max(least_bytes, framed_bytes(state_) + record_bytes));
  ++current_;
  append(state_);
  grew_.notify();
}

os::Task<> Storage::sync() {
  awaited_writes_ = writes_;
  for (const uint64_t wanted = writes_; synced_writes_ < wanted;) {
    flush_wanted_.notify();
    co_await flushed_.wait();
    if (failure_ && synced_writes_ < wanted) throw Error(*failure_);
  }
}

os::Task<> Storage::keep_flushing() {
  for (;;) {
    if (failure_ || awaited_writes_ <= synced_writes_)
      co_await flush_wanted_.wait_for(kChorePeriod);
    if (synced_writes_ == writes_) continue;
    const uint64_t writes = writes_;
    const os::Outcome<> flushed = co_await os::attempt(flush());
    failure_ = flushed ? std::nullopt : std::optional(flushed.error());
    if (flushed) synced_writes_ = writes;
    flushed_.notify();
  }
}

// One file after another, so that no record is durable before all earlier ones are.
os::Task<> Storage::flush() {
  const uint64_t last_to_flush = current_;
  std::vector<uint64_t> numbers;
  for (const auto& [number, file] : files_) {
    if (file.litter || !file.unsynced.empty()) numbers.push_back(number);
  }
  for (const uint64_t number : numbers) {
    File& file = files_.at(number);
    if (!file.handle) {
      auto handle = host_.disk.open(folder_ / file_name(number), os::Disk::IfMissing::kCreate);
      co_await host_.disk.sync_folder(folder_);
      file.handle = std::move(handle);
    }
    const uint64_t offset = file.used_bytes - file.unsynced.size();
    if (file.litter) {
      file.handle->write(*file.litter, Bytes(file.bytes - *file.litter, '\0'));
      co_await file.handle->sync();
      file.litter.reset();
    }
    const size_t bytes = file.unsynced.size();
    if (bytes == 0 || number > last_to_flush) continue;
    file.handle->write(offset, file.unsynced);
    co_await file.handle->sync();
    file.unsynced = file.unsynced.substr(bytes);
    if (number < current_ && file.unsynced.empty()) file.handle.reset();
  }
}

os::Task<> Storage::keep_tidy() {
  for (;;) {
    co_await grew_.wait_for(kChorePeriod);
    if (files_.empty()) continue;
    const os::Outcome<> done = co_await os::attempt(tidy());
    if (!done) log::debug("could not tidy the ledger's files", "why", done.error().what());
    found_no_room_ = !done && done.error().cause() == Cause::kDiskFull;
  }
}

os::Task<> Storage::tidy() {
  if (host_.loop.now() >= next_scrub_) co_await scrub_next();
  if (files_.begin()->first <= damaged_) co_await empty_files_through(damaged_);
  // Each walk through the rows empties an eighth of the files.
  for (const uint64_t end = current_; is_wasteful() && files_.begin()->first < end;)
    co_await empty_files_through(std::min(files_.begin()->first + files_.size() / 8, end - 1));
  // Whoever else fills the disk must leave room for a release.
  allocate(current_ + 1, space_.file_bytes());
}

bool Storage::is_wasteful() const {
  const uint64_t live_bytes = rows_.bytes() + kRowOverheadBytes * rows_.cells().size();
  return all_bytes_ > 2 * space_.file_bytes() + live_bytes * 3 / 2;
}

os::Task<> Storage::scrub_next() {
  next_scrub_ = host_.loop.now() + kChorePeriod;
  const auto next = files_.upper_bound(scrubbed_);
  const auto& [number, file] = next == files_.end() ? *files_.begin() : *next;
  scrubbed_ = number;
  const uint64_t synced_bytes = file.used_bytes - file.unsynced.size();
  if (synced_bytes == 0) co_return;
  os::Outcome<FileContent> content = co_await os::attempt(read(number));
  const bool is_gone = !content && content.error().cause() == Cause::kNotFound;
  if (!is_gone && content->bytes >= synced_bytes) co_return;
  log::warning("damage found in the ledger, which is written again", "file", file_name(scrubbed_));
  damaged_ = std::max(damaged_, scrubbed_);
}

os::Task<> Storage::empty_files_through(uint64_t last) {
  if (current_ == last) start_next_file(0);
  const uint64_t most_bytes = std::min(space_.file_bytes() / 8, kMostBytesPerTurn);
  for (std::optional<Bytes> next_key = ""; next_key;) {
    Stored moved;
    auto row = rows_.cells().lower_bound(*next_key);
    for (size_t rows = 0, bytes = 0;
         row != rows_.cells().end() && rows < kRowsPerTurn && bytes < most_bytes; ++rows, ++row) {
      if (row->second.file > last) continue;
      *moved.add_rows() = to_row(row->first, row->second.value);
      bytes += row->first.size() + row->second.value.size();
    }
    next_key = row == rows_.cells().end() ? std::nullopt : std::optional(row->first);
    if (moved.rows().empty()) {
      co_await os::yield(host_.loop);
      continue;
    }
    write(moved);
    co_await sync();
  }
  co_await sync();
  uint64_t freed_bytes = 0;
  for (auto file = files_.begin(); file->first <= last; ++file) {
    host_.disk.remove(folder_ / file_name(file->first));
    freed_bytes += file->second.bytes;
  }
  co_await host_.disk.sync_folder(folder_);
  files_.erase(files_.begin(), files_.upper_bound(last));
  all_bytes_ -= freed_bytes;
  space_.give_back(freed_bytes);
}

}  // namespace tickrec::ledger
