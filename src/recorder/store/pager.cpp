#include "recorder/store/pager.hpp"

#include <algorithm>
#include <ranges>

#include "base/log.hpp"
#include "recorder/store/listing.hpp"
#include "recorder/store/snapshot.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kPeriod = 1s;
// Sessions that are read or written side by side share their syncs.
constexpr size_t kSessionsAtOnce = 32;
constexpr size_t kMostDamagedCopies = 2000;
// What each takes in memory, by index-bench. An object's is with its part of a piece.
constexpr uint64_t kObjectBytes = 260;
constexpr uint64_t kCopyBytes = 2000;
constexpr uint64_t kSessionBytes = 1500;

// Throws the last failure, once all have ended.
os::Task<> finish(os::Group<size_t>& tasks) {
  std::optional<Error> failure;
  while (const auto finished = co_await tasks.next()) {
    if (!finished->outcome) failure = finished->outcome.error();
  }
  if (failure) throw Error(*failure);
}

Row::Entry append(Volume& volume, BytesView content, bool frees_room) {
  const Place place = volume.append_table(content, frees_room);
  return {place.segment->id(), place.offset, place.bytes};
}

using Payloads = std::vector<std::optional<Bytes>>;

// A few at a time, which leaves threads for a mark's syncs.
os::Task<Payloads> read_scattered(os::Loop& loop, Volume& volume, std::vector<Place> places) {
  constexpr size_t kReadsAtOnce = 3;
  const size_t each = (places.size() + kReadsAtOnce - 1) / kReadsAtOnce;
  os::Group<size_t, Payloads> reads(loop);
  for (size_t first = 0; first < places.size(); first += each) {
    const auto some = std::span(places).subspan(first, std::min(each, places.size() - first));
    reads.add(first, volume.read({some.begin(), some.end()}));
  }
  Payloads payloads(places.size());
  while (auto read = co_await reads.next())
    std::ranges::move(*read->outcome, payloads.begin() + static_cast<ptrdiff_t>(read->key));
  co_return payloads;
}

BytesView content_of(const Bytes& payload) {
  return BytesView(payload).substr(0, payload.size() - ObjectId::kSize);
}

}  // namespace

// ---- Paging in ----

Pager::Use& Pager::Use::operator=(Use&& other) noexcept {
  std::swap(pager_, other.pager_);
  std::swap(session_, other.session_);
  std::swap(is_for_a_caller_, other.is_for_a_caller_);
  return *this;
}

Pager::Use::~Use() {
  if (pager_ == nullptr) return;
  Interest& interest = pager_->interests_.at(session_);
  --interest.uses;
  if (is_for_a_caller_) interest.ended = pager_->loop_.now();
}

Pager::Use Pager::pin(const SessionId& session, bool is_for_a_caller) {
  ++interests_[session].uses;
  Use use;
  use.pager_ = this;
  use.session_ = session;
  use.is_for_a_caller_ = is_for_a_caller;
  return use;
}

os::Task<Pager::Use> Pager::use(SessionId session) {
  Use use = pin(session, true);
  if (store_.catalogue.find(session) != nullptr) co_await page_in(session);
  co_return use;
}

os::Task<Pager::Use> Pager::use(MarkId mark) {
  const std::optional<SessionId> session = store_.holds.session_of(mark);
  if (!session) co_return Use();
  co_return co_await use(*session);
}

os::Task<Pager::Use> Pager::use(HoldId hold) {
  const std::optional<Holds::Glance> glance = store_.holds.glance(hold);
  if (!glance) co_return Use();
  co_return co_await use(glance->session);
}

os::Task<Pager::Uses> Pager::use(std::vector<HoldId> holds) {
  Uses uses;
  for (const HoldId& hold : holds) uses.push_back(co_await use(hold));
  co_return uses;
}

os::Task<Pager::Uses> Pager::borrow(std::vector<SessionId> sessions) {
  Uses uses;
  for (const SessionId& session : sessions) uses.push_back(pin(session, false));
  os::Group<size_t> reads(loop_);
  for (const SessionId& session : sessions) {
    if (reads.pending() == kSessionsAtOnce) co_await finish(reads);
    if (store_.catalogue.find(session) != nullptr) reads.add(0, page_in(session));
  }
  co_await finish(reads);
  co_return uses;
}

os::Task<Pager::Uses> Pager::borrow_first(Order order, uint64_t bytes, uint64_t Row::Head::* part) {
  std::vector<SessionId> sessions;
  uint64_t found_bytes = 0;
  for (const Row* row : store_.catalogue.first_in(order, kSessionsAtOnce)) {
    sessions.push_back(row->session());
    found_bytes += row->head.*part;
    if (found_bytes >= bytes) break;
  }
  return borrow(std::move(sessions));
}

os::Task<> Pager::catch_up() {
  const std::vector<SessionId> sessions = store_.catalogue.due_and_out(kSessionsAtOnce);
  const Uses uses = co_await borrow(sessions);
}

std::optional<Place> Pager::place_of(const Row::Entry& entry) const {
  Segment* segment = store_.volume.find(entry.segment);
  if (segment == nullptr) return std::nullopt;
  return Place{segment->shared_from_this(), Place::kClaimed, entry.offset, entry.bytes};
}

os::Task<> Pager::page_in(SessionId session) {
  while (const Row* found = store_.catalogue.find(session)) {
    const uint64_t generation = found->head.generation;
    std::optional<Bytes> payload;
    if (const std::optional<Place> place = place_of(found->head.table)) {
      std::vector<Place> places(1, *place);
      std::vector<std::optional<Bytes>> read = co_await store_.volume.read(std::move(places));
      payload = std::move(read.front());
    }
    Row* row = store_.catalogue.row_of(session);
    if (row == nullptr || !row->is_out || row->head.generation != generation) continue;
    if (!payload) co_return give_up(session);
    store_.catalogue.set_out(*row, false);
    load_table(store_, *row, content_of(*payload));
    if (store_.catalogue.due().contains(session)) store_.changes.session_changed(session);
    ++page_ins_;
  }
}

// Its copies are gone like those whose records are, and repair makes them again.
void Pager::give_up(const SessionId& session) {
  Row& row = *store_.catalogue.row_of(session);
  log::warning("a session's table is damaged, so its copies here are lost", "session", session,
               "holds", row.holds.size());
  for (const Row::Hold& hold : row.holds) {
    if (!hold.has_ended) store_.holds.end_paged(hold.id);
  }
  store_.catalogue.set_out(row, false);
  retire(store_.catalogue.take(session));
  store_.changes.session_changed(session);
  store_.volume.note_loss();
}

os::Task<std::vector<std::optional<protocol::Inventory>>> Pager::list(
    std::vector<SessionId> sessions) {
  std::vector<std::optional<protocol::Inventory>> listings(sessions.size());
  std::vector<Place> places;
  std::vector<std::pair<size_t, uint64_t>> asked;  // Each one's position and generation.
  for (size_t i = 0; i < sessions.size(); ++i) {
    const Row* row = store_.catalogue.find(sessions[i]);
    if (const auto place = row == nullptr ? std::nullopt : place_of(row->head.listing)) {
      places.push_back(*place);
      asked.emplace_back(i, row->head.generation);
    }
  }
  const Payloads payloads = co_await read_scattered(loop_, store_.volume, std::move(places));
  // The table has all that a listing does.
  std::vector<SessionId> unread = sessions;
  for (size_t i = 0; i < asked.size(); ++i) {
    const Row* row = store_.catalogue.find(sessions[asked[i].first]);
    if (payloads[i] && row != nullptr && row->head.generation == asked[i].second)
      std::erase(unread, row->session());
  }
  std::erase_if(unread, [this](const SessionId& id) { return !store_.catalogue.find(id); });
  Uses uses;
  if (!unread.empty()) uses = co_await borrow(unread);

  for (size_t i = 0; i < asked.size(); ++i) {
    const auto [position, generation] = asked[i];
    const Row* row = store_.catalogue.find(sessions[position]);
    if (!payloads[i] || row == nullptr || row->head.generation != generation) continue;
    auto listing = format::parse<protocol::Inventory>(content_of(*payloads[i]), "a listing");
    auto& holds = *listing.mutable_holds();
    const auto has_ended = [this](const protocol::HoldEntry& entry) {
      return store_.catalogue.find(HoldId(entry.hold().id())) == nullptr;
    };
    holds.erase(std::remove_if(holds.begin(), holds.end(), has_ended), holds.end());
    listings[position] = std::move(listing);
  }
  co_return listings;
}

// ---- Writing tables ----

// One task at a time writes a session's table.
struct Pager::Writing {
  Writing(Pager& pager, const SessionId& session) : pager(pager), session(session) {
    pager.writing_.insert(session);
  }
  Writing(const Writing&) = delete;
  ~Writing() {
    pager.writing_.erase(session);
    pager.written_.notify();
  }

  Pager& pager;
  const SessionId session;
};

os::Task<> Pager::write_all(std::vector<SessionId> sessions, Job job) {
  os::Group<size_t> writes(loop_);
  for (const SessionId& session : sessions) {
    if (writes.pending() == kSessionsAtOnce) co_await finish(writes);
    writes.add(0, write_one(session, job));
    co_await os::yield(loop_);
  }
  co_await finish(writes);
}

// A session leaves memory only at an instant at which a synced row has exactly what memory has.
os::Task<> Pager::write_one(SessionId session, Job job) {
  const auto& [pages_out, frees_room, away_from] = job;
  while (writing_.contains(session)) co_await written_.wait();
  const Writing writing(*this, session);
  Catalogue& catalogue = store_.catalogue;
  if (next_rows_.contains(session)) co_await replace_row(session);
  for (bool has_written = false; catalogue.find(session) == nullptr; has_written = true) {
    if (pages_out && !is_idle(session)) co_return;
    Snapshot snapshot = take_snapshot(store_, session);
    if (snapshot.is_empty()) co_return retire(catalogue.take(session));
    Row* row = catalogue.row_of(session);
    if (row != nullptr && snapshot.unpooled.empty() &&
        row->head.digest == snapshot.row->head.digest && row->head.table.segment != away_from &&
        row->head.listing.segment != away_from) {
      catalogue.due().erase(session);
      if (pages_out) drop(*row, snapshot);
      co_return;
    }
    if (has_written) co_return;
    co_await write_table(session, std::move(snapshot), frees_room);
    if (!pages_out) co_return;
  }
}

// All that a row relies on is synced before the row is written.
os::Task<> Pager::write_table(SessionId session, Snapshot snapshot, bool frees_room) {
  Catalogue& catalogue = store_.catalogue;
  store_.pools.forget_unnamed();
  if (!snapshot.unpooled.empty()) {
    for (const std::vector<ObjectNumber>& group : snapshot.unpooled)
      store_.pools.add(group, frees_room);
    snapshot = take_snapshot(store_, session);
    TICKREC_ASSERT(snapshot.unpooled.empty());
  }
  // It is abandoned, if this task fails or is cancelled before the row is written.
  const auto abandon = [&catalogue](Row* row) {
    catalogue.unclaim(*row);
    delete row;
  };
  catalogue.claim(*snapshot.row);
  std::unique_ptr<Row, decltype(abandon)> row(snapshot.row.release(), abandon);
  row->head.generation = catalogue.next_generation();
  store_.history.note_table(session);
  const bool was_due = catalogue.due().erase(session) > 0;
  try {
    catalogue.claim(row->head.table = append(store_.volume, snapshot.table, frees_room));
    if (!snapshot.reports.empty() && snapshot.listing.sessions_size() == 1) {
      std::vector<Bytes> reports = co_await store_.objects.read(std::move(snapshot.reports));
      for (Bytes& report : reports)
        keep_newer_report(*snapshot.listing.mutable_sessions(0)->mutable_report(),
                          std::move(report));
    }
    catalogue.claim(row->head.listing =
                        append(store_.volume, snapshot.listing.SerializeAsString(), frees_room));
    for (const Row::Entry& entry : {row->head.table, row->head.listing})
      snapshot.unsynced.push_back(*place_of(entry));
    co_await store_.volume.sync(std::move(snapshot.unsynced));
    catalogue.set_team(*row, row->holds.empty() ? TeamNumber() : store_.teams.of(session));
    store_.volume.write_row(*row, frees_room);
  } catch (const Error&) {
    if (was_due) catalogue.note_due(session);
    throw;
  }
  next_rows_.emplace(session, row.release());
  co_await replace_row(session);
}

os::Task<> Pager::replace_row(SessionId session) {
  Row& next = *next_rows_.at(session);
  if (next.place().segment->failed()) store_.volume.write_row(next, true);
  std::vector<Place> place(1, next.place());
  co_await store_.volume.sync(std::move(place));
  retire(store_.catalogue.put(std::move(next_rows_.extract(session).mapped())));
}

// If it came back at a restart, so would a copy that has been dropped as a spare.
void Pager::retire(std::unique_ptr<Row> row) {
  if (!row) return;
  if (!row->holds.empty()) store_.holds.erase_record(row->place());
  store_.catalogue.unclaim(*row);
}

void Pager::drop(Row& row, const Snapshot& snapshot) {
  TICKREC_ASSERT(row.synced() && !row.head.needs_memory);
  row.was_verified = snapshot.is_verified;
  if (!row.holds.empty()) store_.catalogue.set_team(row, store_.teams.of(row.session()));
  store_.history.page_out(row.session());
  store_.holds.page_out(row.session());
  for (const Place& place : snapshot.own) place.segment->reuse_slot(place);
  store_.catalogue.set_out(row, true);
  ++page_outs_;
}

bool Pager::is_idle(const SessionId& session) const {
  const auto interest = interests_.find(session);
  if (interest != interests_.end() &&
      (interest->second.uses > 0 || interest->second.ended > loop_.now() - options_.least_stay))
    return false;
  return may_leave_memory(store_, session);
}

// ---- In the background ----

void Pager::start(const PagingOptions& options) {
  options_ = options;
  tasks_.spawn(run());
}

os::Task<> Pager::run() {
  for (bool has_failed = false;;) {
    os::Outcome<bool> settled = co_await os::attempt(settle_some());
    const os::Outcome<> paged = co_await os::attempt(page_out_excess());
    const bool had_failed = std::exchange(has_failed, !settled || !paged);
    if (has_failed && !had_failed) {
      log::warning("could not page sessions", "why",
                   (paged ? settled.error() : paged.error()).what());
    }
    if (has_failed) {
      co_await os::sleep(loop_, kPeriod);
    } else if (!*settled && store_.catalogue.due().empty()) {
      co_await store_.catalogue.fell_due().wait_for(kPeriod);
    } else {
      co_await os::yield(loop_);
    }
    std::erase_if(interests_, [this](const auto& entry) {
      return entry.second.uses == 0 && store_.history.find(entry.first) == nullptr &&
             !store_.holds.has_in_memory(entry.first);
    });
  }
}

// Writes again some rows that are behind. False if there were none.
os::Task<bool> Pager::settle_some() {
  Catalogue& catalogue = store_.catalogue;
  if (catalogue.due().empty() && may_have_broken_pools_) find_users_of_broken_pools();
  std::set<SessionId> chosen;
  for (const auto& [session, row] : next_rows_) {
    if (!writing_.contains(session)) chosen.insert(session);
  }
  for (const SessionId& session : catalogue.in()) {
    if (store_.history.find(session) == nullptr && !store_.holds.has_in_memory(session))
      chosen.insert(session);
  }
  for (const SessionId& session : catalogue.due() | std::views::take(kSessionsAtOnce))
    chosen.insert(session);
  // If there is no room to write those, these must still stop counting what has ended.
  for (const SessionId& session : catalogue.due_and_out(kSessionsAtOnce)) chosen.insert(session);
  if (chosen.empty()) co_return false;
  const std::vector<SessionId> sessions(chosen.begin(), chosen.end());
  const Uses uses = co_await borrow(sessions);
  co_await write_all(sessions, Job());
  co_return true;
}

// A damaged copy stays in memory until it is mended, and to mend one mends the pool for all. So
// only a few are found at a time.
void Pager::find_users_of_broken_pools() {
  if (store_.holds.damaged().size() >= kMostDamagedCopies) return;
  const std::vector<PoolId> broken = store_.pools.broken();
  const auto is_broken = [&](const Row::PoolUse& use) {
    return std::ranges::binary_search(broken, PoolId(use.pool));
  };
  may_have_broken_pools_ = false;
  for (const auto& [session, row] : store_.catalogue.rows()) {
    if (broken.empty()) break;
    if (std::ranges::none_of(row->pools, is_broken)) continue;
    store_.catalogue.note_due(session);
    may_have_broken_pools_ = true;
    if (store_.catalogue.due().size() == 8 * kSessionsAtOnce) break;
  }
}

uint64_t Pager::idle_bytes() const {
  uint64_t busy_objects = store_.pools.object_count();
  uint64_t sessions = 0;
  for (const auto& [id, session] : store_.history.sessions())
    session.live ? busy_objects += session.pin_count() : ++sessions;
  const uint64_t objects = store_.objects.size() - std::min(store_.objects.size(), busy_objects);
  return objects * kObjectBytes + store_.holds.size_in_memory() * kCopyBytes +
         sessions * kSessionBytes;
}

// Those that have gone unused for longest come first.
std::vector<SessionId> Pager::idle_sessions() const {
  std::set<SessionId> all;
  for (const auto& [id, session] : store_.history.sessions()) {
    if (!session.live) all.insert(all.end(), id);
  }
  for (const SessionId& id : store_.holds.sessions_with_stripes()) all.insert(id);
  for (const auto& [id, holds] : store_.holds.by_session()) all.insert(id);
  std::vector<std::tuple<os::Time, int64_t, SessionId>> by_age;
  for (const SessionId& id : all) {
    const auto interest = interests_.find(id);
    const StoredSession* session = store_.history.find(id);
    by_age.emplace_back(interest == interests_.end() ? os::Time::min() : interest->second.ended,
                        session == nullptr ? 0 : session->last_arrival_unix_ms(), id);
  }
  std::ranges::sort(by_age);
  std::vector<SessionId> sessions;
  for (const auto& [used, arrived, id] : by_age) sessions.push_back(id);
  return sessions;
}

os::Task<> Pager::page_out_excess() {
  if (idle_bytes() <= options_.idle_bytes || !store_.volume.health().failure().empty()) co_return;
  const uint64_t goal_bytes = options_.idle_bytes / 10 * 9;
  const std::vector<SessionId> sessions = idle_sessions();
  for (auto next = sessions.begin(); next != sessions.end();) {
    // To count takes a walk over the sessions, so a large excess is not counted after each batch.
    const size_t batches = 1 + sessions.size() / (100 * kSessionsAtOnce);
    for (size_t batch = 0; batch < batches && next != sessions.end(); ++batch) {
      const size_t count = std::clamp<size_t>(sessions.size() / 20, 1, kSessionsAtOnce);
      os::Group<size_t> writes(loop_);
      for (; next != sessions.end() && writes.pending() < count; ++next) {
        if (!is_idle(*next)) continue;
        writes.add(0, write_one(*next, {.pages_out = true}));
        co_await os::yield(loop_);
      }
      co_await finish(writes);
    }
    if (idle_bytes() <= goal_bytes) break;
  }
}

}  // namespace tickrec::recorder
