#include "recorder/reports/reporter.hpp"

#include "base/log.hpp"
#include "os/allowance.hpp"
#include "protocol/heartbeat.hpp"
#include "protocol/retry.hpp"
#include "recorder/store/listing.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::Inventory;
using protocol::kHeartbeat;

constexpr os::Duration kFirstRetry = 250ms;
constexpr os::Duration kLate = 2s;
// In a flood of presses, a report for each would cost as much as its holds.
constexpr double kReportsPerSecond = 8;
constexpr double kReportsInBurst = 100;
constexpr uint64_t kQuietFailures = 10;  // At a gateway that has never answered.
// An inventory then fits in a socket's buffer, and holds a gateway up for about a millisecond.
constexpr int kEntriesOfAKind = 200;
// Live sessions change all the time, so this is well above how many can be streaming here.
constexpr int kSessionEntries = 20'000;
// While a gateway is away, what came and went meanwhile piles up in its backlog. Past this many, a
// new listing is shorter.
constexpr size_t kMostStaleEntries = 10'000;

// The first that its gateway's process takes from this reporter.
bool is_opening(const Inventory& inventory) {
  return inventory.first() || inventory.has_resumes_after();
}

}  // namespace

Reporter::Reporter(os::Host& host, Store& store, Courier& courier, Owner& owner,
                   os::Address gateway)
    : host_(host),
      store_(store),
      courier_(courier),
      owner_(owner),
      gateway_(std::move(gateway)),
      backlog_(host.loop),
      sequence_(host.random() / 2),
      period_(kHeartbeat),
      tasks_(host.loop) {
  store_.changes.add(backlog_);
  tasks_.spawn(run());
}

Reporter::~Reporter() { store_.changes.remove(backlog_); }

void Reporter::note_news(bool pressing) {
  backlog_.pressing = backlog_.pressing || pressing || period_ == kHeartbeat;
  backlog_.grew.notify();
}

void Reporter::report_now() {
  backlog_.wanted_now = true;
  backlog_.grew.notify();
}

os::Task<> Reporter::run() {
  start_over();
  os::Allowance reports(kReportsPerSecond, kReportsInBurst);
  for (bool is_repeat = false;;) {
    const bool is_awaited = backlog_.wanted_now || !whole_;
    const Inventory inventory = co_await next_inventory();
    note_told(inventory);
    const os::Time sent = host_.loop.now();
    const std::optional<Inventory::Reply> reply =
        co_await deliver(inventory, is_awaited || inventory.more());
    if (!reply || reply->start_over()) {
      if (is_opening(inventory)) co_await os::sleep(host_.loop, kFirstRetry);
      if (!reply || !resume(*reply)) start_over();
      continue;
    }
    protocol::Append missed;
    // A backup that is only being tried stays as it was.
    if (!inventory.fenced()) *missed.mutable_tombstones() = reply->tombstones();
    const os::Outcome<> stored = co_await os::attempt(store_.append(std::move(missed)));
    if (!stored) {
      log::warning("could not store missed releases", "why", stored.error().what());
      co_await os::sleep(host_.loop, kHeartbeat);
      start_over();
      continue;
    }
    whole_ = whole_ || !inventory.more();
    if (!owner_.heard(gateway_, *reply)) break;
    period_ = protocol::heartbeat_of(*reply);
    if (inventory.more()) continue;
    is_repeat = !is_repeat && host_.loop.now() > sent + kLate && repeat_new_holds(inventory);
    reports.spend(sent, 1);
    const os::Time gap_ends =
        std::max(sent + std::chrono::milliseconds(reply->news_gap_ms()), reports.ready_at());
    while (!backlog_.wanted_now && host_.loop.now() < std::min(gap_ends, heartbeat_))
      co_await backlog_.grew.wait_until(std::min(gap_ends, heartbeat_));
    while (!has_urgent_news() && host_.loop.now() < heartbeat_)
      co_await backlog_.grew.wait_until(heartbeat_);
  }
  store_.changes.remove(backlog_);
}

void Reporter::start_over() {
  first_ = true;
  told_holds_.start_over(sequence_ + 1);
  told_sessions_.start_over(sequence_ + 1);
  whole_ = false;
  revocations_sent_ = 0;
  const std::vector<HoldId> holds = store_.holds.ids();
  backlog_.holds = {holds.begin(), holds.end()};
  backlog_.reports.clear();
  for (const auto& [id, session] : store_.history.sessions()) backlog_.reports.insert(id);
  backlog_.sessions = backlog_.reports;
  for (const SessionId& id : store_.holds.sessions()) backlog_.sessions.insert(id);
  backlog_.paged.clear();
  next_row_ = SessionId();
  backlog_.sessions_due = true;
  backlog_.tombstones_sent = 0;
}

bool Reporter::resume(const Inventory::Reply& reply) {
  const uint64_t after = reply.resume_after();
  if (!reply.has_resume_after() || after > sequence_ || !told_holds_.knows_all_after(after) ||
      !told_sessions_.knows_all_after(after))
    return false;
  resumes_after_ = after;
  whole_ = false;
  revocations_sent_ = 0;
  const os::Time since = host_.loop.now() - std::chrono::milliseconds(reply.ages_wanted_ms());
  for (const HoldId& id : told_holds_.after(after, since)) backlog_.holds.insert(id);
  for (const SessionId& id : told_sessions_.after(after, since)) {
    backlog_.sessions.insert(id);
    backlog_.reports.insert(id);
  }
  backlog_.sessions_due = true;
  backlog_.tombstones_sent = 0;
  return true;
}

void Reporter::note_told(const Inventory& inventory) {
  const auto note = [&](auto& told, const auto& id) {
    told.note(id, inventory.sequence(), host_.loop.now());
  };
  for (const auto& entry : inventory.holds()) note(told_holds_, HoldId(entry.hold().id()));
  for (const Bytes& id : inventory.dropped_holds()) note(told_holds_, HoldId(id));
  for (const auto& entry : inventory.sessions()) note(told_sessions_, SessionId(entry.id()));
  for (const Bytes& id : inventory.dropped_sessions()) note(told_sessions_, SessionId(id));
}

os::Task<Inventory> Reporter::next_inventory() {
  if (host_.loop.now() >= heartbeat_) {
    heartbeat_ = courier_.is_direct(gateway_) ? host_.loop.now() + period_
                                              : courier_.next_departure(period_);
    backlog_.sessions_due = true;
  }
  backlog_.wanted_now = false;
  Inventory inventory = owner_.blank_inventory(gateway_);
  inventory.set_sequence(++sequence_);
  inventory.set_heartbeat_ms(std::max(period_, heartbeat_ - host_.loop.now()) / 1ms);
  inventory.set_first(std::exchange(first_, false));
  if (const auto after = std::exchange(resumes_after_, {})) inventory.set_resumes_after(*after);
  if (is_opening(inventory)) *inventory.mutable_neighbours() = store_.neighbours.list();
  const std::set<std::string>& revoked = store_.tombstones.revoked_tokens();
  if (std::exchange(revocations_sent_, revoked.size()) < revoked.size())
    inventory.mutable_revoked_tokens()->Add(revoked.begin(), revoked.end());
  if (std::exchange(backlog_.sessions_due, false)) co_await add_sessions(inventory);
  if (!is_opening(inventory)) co_await add_paged(inventory);
  has_paged_to_list() ? inventory.set_more(true) : next_row_.reset();
  // A hold that was released is never listed as dropped ahead of its tombstone.
  add_tombstones(inventory);
  if (store_.tombstones.has_published_after(backlog_.tombstones_sent)) co_return inventory;
  // A gateway cannot tell how long a first inventory has waited, and so how old its holds are.
  if (is_opening(inventory) && has_timed_holds()) {
    inventory.set_more(true);
  } else {
    add_holds(inventory);
  }
  co_return inventory;
}

bool Reporter::has_timed_holds() const {
  return std::ranges::any_of(backlog_.holds, [this](const HoldId& id) {
    const Copy* copy = store_.holds.find(id);
    return copy != nullptr && copy->made != os::Time::min();
  });
}

// It lets the gateway narrow their ages down. It returns whether there were any.
bool Reporter::repeat_new_holds(const Inventory& late) {
  bool has_any = false;
  for (const protocol::HoldEntry& entry : late.holds()) {
    if (!entry.has_age_ms()) continue;
    backlog_.holds.emplace(entry.hold().id());
    has_any = backlog_.wanted_now = true;
  }
  return has_any;
}

void Reporter::add_tombstones(Inventory& inventory) {
  const Tombstones::Published& records = store_.tombstones.published();
  auto next = records.upper_bound(backlog_.tombstones_sent);
  for (int added = 0; added < kEntriesOfAKind && next != records.end(); ++added, ++next) {
    backlog_.tombstones_sent = next->first;
    const Record& record = *next->second;
    if (record.kind == EntryKind::kFact) {
      inventory.add_facts()->ParseFromString(record.payload);
    } else {
      inventory.add_tombstones()->ParseFromString(record.payload);
    }
  }
  if (next != records.end()) inventory.set_more(true);
}

void Reporter::add_holds(Inventory& inventory) {
  for (int added = 0; added < kEntriesOfAKind && !backlog_.holds.empty(); ++added) {
    const HoldId id = backlog_.holds.extract(backlog_.holds.begin()).value();
    const Copy* copy = store_.holds.find(id);
    if (const Row* row = store_.catalogue.find(id)) {
      backlog_.paged.insert(row->session());
    } else if (copy == nullptr || copy->reserved()) {
      inventory.add_dropped_holds(id.bytes());
    } else if (!copy->is_unshared()) {
      *inventory.add_holds() = describe(*copy, host_.loop.now());
    }
  }
  if (!backlog_.holds.empty() || has_paged_to_list()) inventory.set_more(true);
  backlog_.pressing = false;
}

os::Task<> Reporter::add_sessions(Inventory& inventory) {
  std::vector<protocol::SessionEntry*> with_report;
  std::vector<ObjectId> reports;
  for (int added = 0; added < kSessionEntries && !backlog_.sessions.empty(); ++added) {
    const SessionId id = backlog_.sessions.extract(backlog_.sessions.begin()).value();
    const bool report_changed = backlog_.reports.erase(id) > 0;
    if (store_.catalogue.find(id) != nullptr) {
      backlog_.paged.insert(id);
      continue;
    }
    std::optional<protocol::SessionEntry> entry = describe(store_, id);
    if (!entry) {
      inventory.add_dropped_sessions(id.bytes());
      continue;
    }
    protocol::SessionEntry& added_entry = *inventory.add_sessions() = std::move(*entry);
    if (!report_changed) continue;
    for (const ObjectId& report : newest_reports(store_, id)) {
      with_report.push_back(&added_entry);
      reports.push_back(report);
    }
  }
  if (!backlog_.sessions.empty()) {
    backlog_.sessions_due = true;
    inventory.set_more(true);
  }

  os::Outcome<std::vector<Bytes>> contents =
      co_await os::attempt(store_.objects.read(std::move(reports)));
  for (size_t i = 0; contents && i < with_report.size(); ++i) {
    keep_newer_report(*with_report[i]->mutable_report(), std::move((*contents)[i]));
  }
}

bool Reporter::has_paged_to_list() const {
  const Catalogue::Rows& rows = store_.catalogue.rows();
  return !backlog_.paged.empty() || (next_row_ && rows.lower_bound(*next_row_) != rows.end());
}

// Session by session, and a full listing in the order of their ids.
std::vector<SessionId> Reporter::take_some_paged() {
  const Catalogue::Rows& rows = store_.catalogue.rows();
  std::vector<SessionId> sessions;
  size_t entries = 0;
  const auto add = [&](const SessionId& id) {
    const Row* row = store_.catalogue.find(id);
    entries += 1 + (row == nullptr ? 0 : row->holds.size());
    if (std::ranges::count(sessions, id) == 0) sessions.push_back(id);
  };
  while (entries < kEntriesOfAKind && !backlog_.paged.empty())
    add(backlog_.paged.extract(backlog_.paged.begin()).value());
  if (!next_row_) return sessions;
  auto next = rows.lower_bound(*next_row_);
  for (; entries < kEntriesOfAKind && next != rows.end(); ++next) add(next->first);
  next_row_ = next == rows.end() ? std::nullopt : std::optional(next->first);
  return sessions;
}

os::Task<> Reporter::add_paged(Inventory& inventory) {
  const std::vector<SessionId> sessions = take_some_paged();
  if (sessions.empty()) co_return;
  auto listings = co_await os::attempt(store_.pager.list(sessions));
  if (!listings) {
    backlog_.paged.insert(sessions.begin(), sessions.end());
    co_await os::sleep(host_.loop, kFirstRetry);
    co_return;
  }
  for (size_t i = 0; i < sessions.size(); ++i) {
    if (std::optional<Inventory>& listing = (*listings)[i]) {
      inventory.MergeFrom(*listing);
      if (listing->sessions().empty()) inventory.add_dropped_sessions(sessions[i].bytes());
      continue;
    }
    for (const Copy* copy : store_.holds.of_session(sessions[i])) backlog_.holds.insert(copy->id);
    backlog_.sessions.insert(sessions[i]);
    backlog_.reports.insert(sessions[i]);
    backlog_.sessions_due = true;
    inventory.set_more(true);
  }
}

bool Reporter::has_urgent_news() const {
  const bool has_news = !backlog_.holds.empty() || backlog_.sessions_due;
  return backlog_.wanted_now || backlog_.pressing || (has_news && period_ == kHeartbeat) ||
         store_.tombstones.has_published_after(backlog_.tombstones_sent);
}

bool Reporter::is_backlog_stale() const {
  return backlog_.holds.size() + backlog_.sessions.size() >
         2 * store_.holds.size() + store_.history.sessions().size() +
             store_.catalogue.rows().size() + kMostStaleEntries;
}

// Attempts slow down to the heartbeat, so a gateway that is down gets no more than one that is up.
// Only then may the backlog be given up: one that answers would take a new listing for silence.
os::Task<std::optional<Inventory::Reply>> Reporter::deliver(const Inventory& inventory,
                                                            bool urgent) {
  protocol::Backoff backoff(kFirstRetry, period_);
  bool has_warned = false;
  for (uint64_t failures = 0; failures == 0 || !is_backlog_stale(); ++failures) {
    auto reply =
        co_await os::attempt(courier_.deliver(gateway_, inventory, urgent && failures == 0));
    if (reply) co_return std::move(*reply);
    const bool may_be_starting =
        !whole_ && reply.error().cause() == Cause::kUnavailable && failures < kQuietFailures;
    if (!may_be_starting && !std::exchange(has_warned, true)) {
      log::warning("a gateway does not answer", "gateway", gateway_, "why", reply.error().what());
    }
    owner_.not_heard(gateway_);
    const os::Time again = courier_.is_direct(gateway_)
                               ? host_.loop.now() + backoff.next(host_.random)
                               : courier_.next_departure(period_);
    const bool was_direct = courier_.is_direct(gateway_);
    while (host_.loop.now() < again && (was_direct || !courier_.is_direct(gateway_)))
      co_await backlog_.grew.wait_until(again);
  }
  co_return std::nullopt;
}

}  // namespace tickrec::recorder
