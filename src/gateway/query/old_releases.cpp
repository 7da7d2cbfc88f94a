#include "gateway/query/old_releases.hpp"

#include "base/prefix.hpp"
#include "gateway/index/timing.hpp"
#include "gateway/query/search.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::ListTombstones;
using protocol::MarkSummary;
using protocol::SearchMarks;

constexpr auto kRoundPause = 100ms;  // Doubts that arise meanwhile share one call to each recorder.
// Each asks every recorder.
constexpr size_t kScansAtOnce = 2;
constexpr size_t kScansWaiting = 16;
// A large fleet always has a few machines down, and cannot wait for all of them.
constexpr size_t kRecordersForEachUnheard = 10;
constexpr std::string_view kOldPage =
    "old.";  // In a cursor, before the id that the page starts at.

// Nothing but an id is known of an old release, so no other condition can hold.
bool wants_old_releases(protocol::MarkFilter filter) {
  if (std::ranges::count(filter.states(), MarkSummary::RELEASED) == 0) return false;
  filter.clear_states();
  filter.clear_mark();
  return filter.ByteSizeLong() == 0;
}

}  // namespace

OldReleases::OldReleases(os::Host& host, Index& index, const Readiness& readiness)
    : host_(host),
      index_(index),
      readiness_(readiness),
      scans_(host.loop, "the gateway is too busy looking for old releases; try again", kScansAtOnce,
             kScansWaiting),
      tasks_(host.loop) {
  tasks_.spawn(settle_doubts());
}

void OldReleases::qualify(protocol::Inventory::Reply& reply) const {
  const Marks::Log& doubts = index_.marks().doubts();
  if (index_.has_old_tombstones() && asked_ < doubts.end()) reply.set_caught_up(false);
  reply.set_in_touch(reply.caught_up() && doubts.ids.empty() &&
                     index_.fleet().silent() <= most_unheard());
}

os::Task<> OldReleases::settle_doubts() {
  const Marks::Log& doubts = index_.marks().doubts();
  for (;;) {
    co_await os::sleep(host_.loop, kRoundPause);
    if (!readiness_.caught_up() || (index_.marks().heard_enough() && doubts.ids.empty())) continue;
    co_await ask_all();
    if (index_.fleet().silent() <= most_unheard()) index_.set_heard_enough();
    index_.settle_doubts(std::min(answered_by_enough(), asked_));
    if (doubts.first < asked_) co_await os::sleep(host_.loop, kHeartbeat);
  }
}

// A tombstone that is recent on a recorder has reached the index, unless that has since forgotten
// it.
bool OldReleases::must_answer(const Recorder& recorder) const {
  return recorder.reports == 0 || recorder.usage.archive().bytes() > 0 ||
         (recorder.usage.has_archive() && index_.marks().has_forgotten());
}

os::Task<> OldReleases::ask_all() {
  const Marks::Log& doubts = index_.marks().doubts();
  const uint64_t end = doubts.end();
  std::erase_if(answered_,
                [&](const auto& entry) { return index_.fleet().find(entry.first) == nullptr; });
  std::vector<RecorderId> due;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (recorder.up() && !must_answer(recorder)) answered_[id] = end;
    if (recorder.up() && answered_by(id) < end) due.push_back(id);
  }
  os::Group<RecorderId> calls(host_.loop);
  for (const RecorderId& id : due) {
    if (calls.pending() == kArchivesAskedAtOnce) co_await calls.next();
    calls.add(id, ask(id, end));
  }
  while (calls.pending() > 0) co_await calls.next();
  asked_ = end;
}

os::Task<> OldReleases::ask(RecorderId id, uint64_t until) {
  const Marks::Log& doubts = index_.marks().doubts();
  for (bool first = true; answered_by(id) < until; first = false) {
    const Recorder* recorder = index_.fleet().find(id);
    if (recorder == nullptr) co_return;
    const uint64_t from = answered_by(id);
    // When a whole cluster starts, every mark is in doubt, and most archives are shorter than that.
    const bool whole = first &&
                       recorder->usage.archive().bytes() < (until - from) * MarkId::kSize &&
                       until - from > protocol::kMostMarksAsked;
    const uint64_t end = whole ? until : std::min(until, from + protocol::kMostMarksAsked);
    ListTombstones request;
    if (whole) {
      request.set_first(MarkId().bytes());
      request.set_last(last_mark_id().bytes());
      request.set_limit(protocol::kMostMarksAsked);
    } else {
      for (uint64_t at = from; at < end; ++at) request.add_marks(doubts.at(at).bytes());
    }
    auto found = co_await protocol::call(host_, recorder->info.address(), request,
                                         kArchiveAnswerTime, os::Lane::kUpkeep);
    std::vector<format::Tombstone> news;
    for (const format::Tombstone& tombstone : found.tombstones()) {
      if (index_.marks().find(MarkId(tombstone.mark())) != nullptr) news.push_back(tombstone);
    }
    index_.learn_archived(news);
    if (found.recorder().id() != id.view() || found.damaged())
      fail(Cause::kUnavailable, "recorder {} cannot say which marks are released", id);
    if (found.next().empty()) answered_[id] = end;
  }
}

uint64_t OldReleases::answered_by(const RecorderId& id) const {
  const auto found = answered_.find(id);
  return std::max(index_.marks().doubts().first, found == answered_.end() ? 0 : found->second);
}

// A release is on `copies` machines, so fewer than that cannot hide one.
uint64_t OldReleases::answered_by_enough() const {
  std::map<std::string_view, uint64_t> by_machine;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (!must_answer(recorder)) continue;
    uint64_t& least = by_machine.try_emplace(recorder.info.machine(), UINT64_MAX).first->second;
    least = std::min(least, answered_by(id));
  }
  if (by_machine.size() <= most_unheard()) return UINT64_MAX;
  std::vector<uint64_t> positions;
  for (const auto& [machine, position] : by_machine) positions.push_back(position);
  std::ranges::sort(positions);
  return positions[most_unheard()];
}

size_t OldReleases::most_unheard() const {
  return std::max<size_t>(index_.copies(), index_.fleet().all().size() / kRecordersForEachUnheard) -
         1;
}

os::Task<Bytes> OldReleases::search(SearchMarks request, AgreedTime now) {
  const Prefix<MarkId> prefix(request.filter().mark());
  const size_t limit = std::min<size_t>(request.limit(), kLongestPage);
  std::optional<MarkId> first;
  if (request.after().starts_with(kOldPage)) {
    first = MarkId::parse(request.after().substr(kOldPage.size()));
    request.clear_after();
    request.set_limit(0);
  }
  if (!index_.has_old_tombstones() || !wants_old_releases(request.filter()))
    co_return search_serialised(index_, request, now);
  SearchMarks::Reply reply = gateway::search(index_, request, now);
  const uint64_t recent = reply.marks_size();
  if (reply.next().empty() && limit > 0) {
    const MarkId from = std::max(prefix.lowest(), first.value_or(MarkId()));
    co_await scans_.pass(add_page(from, prefix.highest(), limit, reply));
  }
  const uint64_t listed = reply.marks_size() - recent;
  const uint64_t counted = prefix.hex().empty() ? index_.marks().forgotten_releases() : 0;
  reply.set_total(reply.total() + std::max(listed, counted));
  co_return reply.SerializeAsString();
}

os::Task<> OldReleases::add_page(MarkId first, MarkId last, size_t limit,
                                 SearchMarks::Reply& reply) {
  const os::Time deadline = host_.loop.now() + kRequestTime - kArchiveAnswerTime;
  TombstoneScan scan(host_, index_, first, last);
  std::optional<MarkId> next = first;
  for (bool full = false; next && !full && host_.loop.now() < deadline;) {
    const std::vector<TombstoneScan::Entry> entries = co_await scan.next();
    next = scan.position();
    for (const TombstoneScan::Entry& entry : entries) {
      const MarkId id(entry.tombstone.mark());
      const Mark* known = index_.marks().find(id);
      if (!entry.is_release() || (known != nullptr && known->release() != nullptr)) continue;
      full = static_cast<size_t>(reply.marks_size()) == limit;
      if (full) {
        next = id;
        break;
      }
      MarkSummary& summary = *reply.add_marks();
      summary.mutable_mark()->set_id(id.bytes());
      summary.set_state(MarkSummary::RELEASED);
      *summary.mutable_release() = entry.tombstone;
    }
  }
  if (next) reply.set_next(fmt::format("{}{}", kOldPage, *next));
  reply.set_silent_recorders(std::max(reply.silent_recorders(), scan.unheard()));
}

}  // namespace tickrec::gateway
