#include "gateway/repair/tombstone_scan.hpp"

#include <map>

#include "gateway/index/timing.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// A page from each recorder is in memory at once, so pages are smaller in a larger fleet.
constexpr size_t kMarksInAllPages = 32'768;
constexpr size_t kFewestMarksInPage = 32;
constexpr size_t kMostMarksInPage = 1024;
constexpr auto kFirstCallPause = 20ms;  // Some ten times what a handshake takes of a core.

}  // namespace

TombstoneScan::TombstoneScan(os::Host& host, const Index& index, const MarkId& first,
                             const MarkId& last, os::Duration patience)
    : host_(host), index_(index), last_(last), patience_(patience), position_(first) {
  for (const auto& [id, recorder] : index.fleet().all()) {
    if (recorder.reports == 0 || recorder.usage.has_archive()) sources_.push_back({id, first});
  }
}

os::Task<std::vector<TombstoneScan::Entry>> TombstoneScan::next() {
  const bool spread_out = !std::exchange(begun_, true) && patience_ > 0s;
  os::Group<RecorderId> calls(host_.loop);
  for (Source& source : sources_) {
    if (!source.unread || !source.read.empty()) continue;
    if (calls.pending() == kArchivesAskedAtOnce) co_await calls.next();
    calls.add(source.recorder, refill(source));
    if (spread_out) co_await os::sleep(host_.loop, kFirstCallPause);
  }
  while (calls.pending() > 0) co_await calls.next();

  position_.reset();
  for (const Source& source : sources_) {
    if (source.unread && (!position_ || *source.unread < *position_)) position_ = source.unread;
  }
  std::map<Bytes, Entry> merged;
  for (Source& source : sources_) {
    for (auto& read = source.read;
         !read.empty() && (!position_ || read.front().mark() < position_->view());
         read.pop_front()) {
      Entry& entry = merged[read.front().mark() + read.front().hold()];
      if (entry.holders.empty() || read.front().unix_ms() < entry.tombstone.unix_ms())
        entry.tombstone = std::move(read.front());
      entry.holders.push_back(source.recorder);
    }
  }
  std::vector<Entry> entries;
  entries.reserve(merged.size());
  for (auto& [key, entry] : merged) entries.push_back(std::move(entry));
  co_return entries;
}

os::Task<> TombstoneScan::refill(Source& source) {
  protocol::Backoff backoff(kSilence, kGrace / 2);
  for (const os::Time deadline = host_.loop.now() + patience_;;) {
    const Recorder* recorder = index_.fleet().find(source.recorder);
    if (recorder == nullptr) break;
    const os::Time gives_up = std::min(deadline, recorder->last_up + patience_);
    if (recorder->up() && !recorder->usage.has_archive()) {
      source.unread.reset();
      co_return;
    }
    if (recorder->up()) {
      const os::Outcome<> read = co_await os::attempt(read_page(source, recorder->info.address()));
      if (read) co_return;
    }
    if (host_.loop.now() >= gives_up) break;
    co_await backoff.wait(host_);
  }
  source.unread.reset();
  ++unheard_;
}

os::Task<> TombstoneScan::read_page(Source& source, os::Address address) {
  protocol::ListTombstones request;
  request.set_first(source.unread->bytes());
  request.set_last(last_.bytes());
  request.set_limit(
      std::clamp(kMarksInAllPages / sources_.size(), kFewestMarksInPage, kMostMarksInPage));
  auto page =
      co_await protocol::call(host_, address, request, kArchiveAnswerTime, os::Lane::kUpkeep);
  if (page.recorder().id() != source.recorder.view())
    fail(Cause::kUnavailable, "another recorder is now at {}", address);
  source.unread = page.next().empty() ? std::nullopt : std::optional(MarkId(page.next()));
  for (format::Tombstone& tombstone : *page.mutable_tombstones())
    source.read.push_back(std::move(tombstone));
  if (page.damaged()) ++unheard_;
}

}  // namespace tickrec::gateway
