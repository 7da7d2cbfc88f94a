#include "ledger/keeper/replica.hpp"

#include "base/log.hpp"
#include "ledger/keepers.hpp"
#include "ledger/row_value.hpp"
#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::ledger {
namespace {

using namespace std::chrono_literals;

constexpr int kMostRowsRead = 10'000;
constexpr std::chrono::milliseconds kLongestWait = 10s;

// The first key from `key` on that the asker wants, if there is one.
std::optional<BytesView> next_wanted(const Pull& request, BytesView key) {
  if (request.prefixes().empty()) return key;
  std::optional<BytesView> next;
  for (const Bytes& prefix : request.prefixes()) {
    if (key.starts_with(prefix)) return key;
    if (key < prefix && (!next || prefix < *next)) next = prefix;
  }
  return next;
}

}  // namespace

void seal(Entry& entry) {
  entry.mutable_head()->clear_hash();
  entry.mutable_head()->set_hash(format::object_id(entry.SerializeAsString()).bytes());
}

Replica::Replica(os::Host& host, const Options& options, Storage& storage, Client& client)
    : host_(host),
      options_(options),
      storage_(storage),
      client_(client),
      head_made_(host.loop.now()),
      changed_(host.loop),
      tasks_(host.loop) {}

bool Replica::is_superseded() const {
  return head().has_keepers() && head().keepers().lineage() != client_.keepers().lineage();
}

protocol::LedgerClock Replica::clock() const {
  protocol::LedgerClock clock = head().clock();
  const int64_t passed_ms = (host_.loop.now() - head_made_) / 1ms;
  clock.set_time_ms(clock.time_ms() + passed_ms);
  clock.set_unix_ms(clock.unix_ms() + passed_ms);
  return clock;
}

void Replica::append(const Entry& chosen, os::Time made) {
  TICKREC_ASSERT(chosen.head().previous() == head().hash());  // Rule 25.
  TICKREC_ASSERT(chosen.head().clock().entry() == entry() + 1);
  const bool was_whole = storage_.is_whole();
  const Vote* vote = storage_.vote();
  Stored record;
  if (was_whole && vote != nullptr && vote->entry().head().hash() == chosen.head().hash()) {
    record.set_vote_chosen(true);
  } else {
    *record.mutable_rows() = chosen.rows();
    *record.mutable_head() = chosen.head();
  }
  storage_.write(record);
  head_made_ = made;
  if (head().keepers().since() == entry()) seats_known_since_ = host_.loop.now();
  client_.learn(head().keepers());
  changed_.notify();
  // The entries that come with a snapshot may lack rows.
  if (!was_whole || !storage_.is_whole()) {
    recent_.clear();
    recent_bytes_ = 0;
    return;
  }
  recent_.push_back(chosen);
  recent_bytes_ += chosen.ByteSizeLong();
  for (; recent_bytes_ > options_.recent_bytes && recent_.size() > 1; recent_.pop_front())
    recent_bytes_ -= recent_.front().ByteSizeLong();
  on_entry(chosen);
}

void Replica::hear_of(const Head& chosen) {
  const Vote* vote = storage_.vote();
  if (storage_.is_whole() && vote != nullptr && vote->entry().head().hash() == chosen.hash())
    append(Entry(vote->entry()), host_.loop.now());
}

// Nobody may hear of it until it is synced, since it has no other keeper.
os::Task<> Replica::start_lineage(Head first) {
  Stored record;
  *record.mutable_head() = first;
  start_over(record);
  tasks_.cancel();
  is_catching_up_ = true;  // So that no snapshot takes its place meanwhile.
  for (;;) {
    const os::Outcome<> synced = co_await os::attempt(storage_.sync());
    if (synced) break;
    co_await os::sleep(host_.loop, kHeartbeat);
  }
  is_catching_up_ = false;
  client_.learn(first.keepers());
  changed_.notify();
}

void Replica::drop_rows() {
  Stored record;
  record.set_clear(true);
  start_over(record);
}

void Replica::start_over(const Stored& record) {
  on_break();
  next_key_.reset();
  storage_.write(record);
  recent_.clear();
  recent_bytes_ = 0;
  seats_known_since_ = head_made_ = host_.loop.now();
  changed_.notify();
}

void Replica::catch_up(const os::Address& source) {
  if (!std::exchange(is_catching_up_, true)) tasks_.spawn(run_catch_up(source));
}

os::Task<> Replica::run_catch_up(os::Address source) {
  const os::Outcome<> done = co_await os::attempt(pull_from(source));
  if (!done) log::debug("could not catch up with the ledger", "why", done.error().what());
  is_catching_up_ = false;
  changed_.notify();
}

os::Task<> Replica::pull_from(os::Address source) {
  for (bool is_done = false; !is_done;) {
    Pull request;
    if (storage_.is_whole() || next_key_) {
      *request.mutable_lineage() = head().keepers().lineage();
      request.set_entry(entry());
      request.set_hash(head().hash());
      if (next_key_ && !storage_.is_whole()) request.set_next_key(*next_key_);
    }
    const auto before = std::pair(head().hash(), rows().sum());
    Pull::Reply reply = co_await protocol::call(
        host_, source, request, storage_.is_whole() ? kAnswerTime : kSyncTime, os::Lane::kBulk);
    client_.learn(reply.known());
    if (before != std::pair(head().hash(), rows().sum())) continue;
    if (!reply.usable() || reply.known().keepers().lineage() != client_.keepers().lineage() ||
        (!is_superseded() && reply.clock().entry() < entry()))
      co_return;
    const uint64_t newest = reply.clock().entry();
    take(std::move(reply));
    is_done = !next_key_ && entry() == newest;
    if (!is_done) co_await storage_.sync();
  }
}

// If this throws halfway, the next pull starts a new snapshot.
void Replica::take(Pull::Reply reply) {
  next_key_.reset();
  if (reply.has_start_over()) {
    Stored record;
    record.set_clear(true);
    *record.mutable_head() = reply.start_over();
    start_over(record);
  }
  for (const Entry& chosen : reply.entries()) append(chosen, host_.loop.now());
  Stored page;
  page.mutable_rows()->Swap(reply.mutable_rows());
  if (!page.rows().empty()) storage_.write(page);
  if (reply.has_next_key()) next_key_ = reply.next_key();
}

os::Task<Pull::Reply> Replica::answer(Pull request) {
  const os::Time deadline =
      host_.loop.now() + std::min(std::chrono::milliseconds(request.wait_ms()), kLongestWait);
  while (request.hash() == head().hash() && !request.has_next_key() && is_usable() &&
         host_.loop.now() < deadline)
    co_await changed_.wait_until(deadline);
  Pull::Reply reply;
  if (!is_usable() ||
      (request.lineage() == head().keepers().lineage() && request.entry() > entry()))
    co_return reply;
  reply.set_usable(true);
  *reply.mutable_clock() = clock();
  if (!can_continue(request)) {
    *reply.mutable_start_over() = head();
    request.set_entry(entry());
    request.set_next_key("");
  }
  if (request.has_next_key()) reply.set_next_key(request.next_key());

  uint64_t bytes = 0;
  for (size_t next = recent_.size() - (entry() - request.entry()); next < recent_.size(); ++next) {
    if (bytes >= options_.page_bytes) co_return reply;
    Entry& added = *reply.add_entries();
    *added.mutable_head() = recent_[next].head();
    for (const protocol::LedgerRow& row : recent_[next].rows()) {
      if (next_wanted(request, row.key()) == row.key() &&
          (!request.has_next_key() || row.key() < request.next_key()))
        *added.add_rows() = row;
    }
    bytes += added.ByteSizeLong();
  }
  if (request.has_next_key()) add_page(request, reply);
  co_return reply;
}

bool Replica::can_continue(const Pull& request) const {
  if (request.entry() == entry()) return request.hash() == head().hash();
  const uint64_t missed = entry() - request.entry();
  return missed <= recent_.size() &&
         recent_[recent_.size() - missed].head().previous() == request.hash();
}

void Replica::add_page(const Pull& request, Pull::Reply& reply) const {
  const Rows::Cells& cells = rows().cells();
  auto row = cells.lower_bound(request.next_key());
  for (uint64_t bytes = 0; row != cells.end() && bytes < options_.page_bytes;) {
    if (const std::optional<BytesView> next = next_wanted(request, row->first);
        next != row->first) {
      row = next ? cells.lower_bound(*next) : cells.end();
      continue;
    }
    *reply.add_rows() = to_row(row->first, row->second.value);
    bytes += row->first.size() + row->second.value.size();
    ++row;
  }
  reply.clear_next_key();
  if (row != cells.end()) reply.set_next_key(row->first);
}

protocol::ReadLedger::Reply Replica::read(const protocol::ReadLedger& request) const {
  protocol::ReadLedger::Reply reply;
  *reply.mutable_clock() = clock();
  for (const protocol::ReadLedger::Range& range : request.ranges()) {
    const Bytes end = range.end().empty() ? range.first() + '\0' : range.end();
    uint32_t left = request.limit() == 0 ? kMostRowsRead : request.limit();
    for (auto row = rows().cells().lower_bound(range.first());
         row != rows().cells().end() && row->first < end && left > 0 &&
         reply.rows_size() < kMostRowsRead;
         ++row, --left)
      *reply.add_rows() = to_row(row->first, row->second.value);
  }
  return reply;
}

}  // namespace tickrec::ledger
