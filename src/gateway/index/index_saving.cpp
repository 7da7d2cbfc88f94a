// The part of Index by which it outlasts its process.
#include "base/log.hpp"
#include "gateway/index/index.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {

SavedLedger Index::recall() {
  SavedIndex saved;
  if (auto row = database_.query("SELECT saved FROM progress"); row.next()) {
    const BytesView bytes = row.bytes(0);
    saved.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  }
  recalled_listings_ = listings_ = saved.listings();
  for (const SavedRecorder& known : saved.recorders()) {
    Recorder& recorder = fleet_.expect(known.info());
    fleet_.update(recorder, [&] { recorder.fenced = known.fenced(); });
    recorder.is_recalled = true;
    recorder.boot = known.boot();
    recorder.sequence = known.sequence();
    recorder.listing = known.listing();
    recorder.oldest_listing = known.oldest_listing();
  }
  sessions_.load(saved.sessions());
  marks_.recall(saved.run() + 1, saved.snapshots());
  settle();
  revise(Marks::was_restless, &Marks::revive);
  if (saved.has_untimed_since_unix_ms()) {
    untimed_since_ = time_before(
        loop_.now(), std::max<int64_t>(loop_.unix_ms() - saved.untimed_since_unix_ms(), 0));
  }
  if (saved.run() > 0)
    log::info("recalled the index", "marks", marks_.size(), "sessions", sessions_.size());
  return std::move(*saved.mutable_ledger());
}

bool Index::work_ahead() {
  constexpr size_t kMarks = 100;
  // In a full listing or a snapshot, whatever is written or read soon changes again.
  if (filled_at_ > loop_.now() - kHeartbeat) return false;
  const bool has_more_to_write = marks_.write_some(kMarks);
  database_.write_behind();
  return marks_.read_ahead() || has_more_to_write;
}

std::optional<os::Time> Index::oldest_unvouched() const {
  // There are more only while the ledger takes none.
  constexpr size_t kMostRead = 500;
  const std::vector<MarkId> ids = marks_.unvouched(kMostRead);
  if (ids.empty()) return std::nullopt;
  if (ids.size() == kMostRead) return loop_.now() - kForget;
  os::Time oldest = loop_.now();
  for (const MarkId& id : ids) {
    Mark spare;
    const Mark* const mark = marks_.peek(id, spare);
    if (mark == nullptr) continue;
    for (const KnownHold& hold : mark->holds)
      oldest = std::min({oldest, hold.first_seen, hold.made.value_or(oldest)});
  }
  return oldest;
}

void Index::write_all(SavedLedger ledger) {
  while (write_some(SIZE_MAX)) continue;
  marks_.write_groups();
  SavedIndex saved;
  saved.set_run(marks_.run().number);
  saved.set_listings(listings_);
  saved.set_snapshots(marks_.snapshot());
  saved.set_sessions(sessions_.size());
  if (const std::optional<os::Time> oldest = oldest_unvouched())
    saved.set_untimed_since_unix_ms(loop_.unix_ms() - (loop_.now() - *oldest) / 1ms);
  for (const auto& [id, recorder] : fleet_.all()) {
    if (recorder.listing == 0) continue;
    SavedRecorder& known = *saved.add_recorders();
    *known.mutable_info() = recorder.info;
    known.set_boot(recorder.boot);
    known.set_sequence(recorder.sequence);
    known.set_listing(recorder.listing);
    known.set_oldest_listing(recorder.oldest_listing);
    known.set_fenced(recorder.fenced);
  }
  *saved.mutable_ledger() = std::move(ledger);
  database_.run("REPLACE INTO progress VALUES (1, ?)", saved.SerializeAsString());
}

void Index::start_afresh() {
  ++fresh_starts_;
  database_.clear(loop_.now());
  marks_.clear();
  sessions_.clear();
  untidy_ = {};
  std::vector<RecorderId> unheard;
  for (auto& entry : fleet_.all()) {
    Recorder& recorder = entry.second;
    if (recorder.is_recalled) unheard.push_back(recorder.id);
    if (recorder.up()) fleet_.update(recorder, [&] { recorder.presence = Presence::kSilent; });
    recorder.listing = recorder.oldest_listing = 0;
    recorder.listed = false;
    recorder.closed_at = kReportsToClose;
    recorder.current_at = recorder.reports = 0;
    recorder.unaware.clear();
    recorder.streams.clear();
  }
  for (const RecorderId& id : unheard) {
    unasked_.erase(id);
    fleet_.erase(id);
  }
  settle();
}

void Index::require_sound_since(uint64_t fresh_starts) const {
  if (!is_sound() || fresh_starts != fresh_starts_)
    fail(Cause::kUnavailable, "this gateway is building its index again; try again");
}

}  // namespace tickrec::gateway
