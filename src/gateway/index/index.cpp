#include "gateway/index/index.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "gateway/index/old_disks.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kTombstonesInReply = 5000;
// A recorder that has more to say may be about to report those very releases, and calls again at
// once. To name thousands each time made a large release quadratic.
constexpr size_t kTombstonesInReplyToMore = 200;
constexpr uint64_t kLatestRepeat = 1024;  // An inventory from further back is of another stream.
// One may be on its way, the next has the reply that says "drain", and the third shows the effect.
constexpr uint64_t kReportsToClose = 3;

// Throws kInvalid before anything is changed, so that no inventory is ever applied in part.
void check_ids(const protocol::Inventory& inventory) {
  for (const protocol::HoldEntry& entry : inventory.holds()) {
    std::ignore = std::pair(HoldId(entry.hold().id()), MarkId(entry.hold().mark().id()));
  }
  for (const Bytes& id : inventory.dropped_holds()) std::ignore = HoldId(id);
  for (const auto& entry : inventory.sessions()) std::ignore = SessionId(entry.id());
  for (const Bytes& id : inventory.dropped_sessions()) std::ignore = SessionId(id);
  for (const auto& tombstone : inventory.tombstones()) std::ignore = MarkId(tombstone.mark());
  for (const format::Fact& fact : inventory.facts()) {
    std::ignore = MarkId(fact.mark());
    if (fact.has_lost()) std::ignore = HoldId(fact.lost().id());
  }
}

}  // namespace

Index::Index(os::Loop& loop, unsigned copies, os::Duration tombstone_recency)
    : loop_(loop),
      copies_(copies),
      tombstone_recency_(tombstone_recency),
      fleet_(loop),
      marks_(loop, copies, tombstone_recency),
      last_check_(loop.now()),
      changed_(loop) {}

protocol::Inventory::Reply Index::hear(const protocol::Inventory& inventory, bool caught_up) {
  check_ids(inventory);
  expect(inventory.recorder());
  for (const protocol::RecorderInfo& neighbour : inventory.neighbours()) expect(neighbour);
  Recorder& recorder = *fleet_.find(RecorderId(inventory.recorder().id()));
  recorder.last_heard = loop_.now();

  protocol::Inventory::Reply reply;
  const bool same_boot = recorder.listing > 0 && inventory.boot() == recorder.boot;
  const bool repeated = same_boot && recorder.sequence - inventory.sequence() < kLatestRepeat;
  const bool next = same_boot && inventory.sequence() == recorder.sequence + 1;
  if (!repeated && !next && !inventory.first()) {
    reply.set_start_over(true);
    return reply;
  }
  if (!repeated) {
    apply(recorder, inventory);
    recorder.revocations_known = inventory.first() ? 0 : recorder.revocations_sent;
    recorder.revocations_sent = revoked_tokens_.size();
  }

  const size_t most_named = inventory.more() ? kTombstonesInReplyToMore : kTombstonesInReply;
  for (format::Tombstone& missed : marks_.missed_by(recorder, most_named)) {
    *reply.add_tombstones() = std::move(missed);
  }
  const bool named_all = static_cast<size_t>(reply.tombstones_size()) < most_named;
  reply.set_caught_up(caught_up && recorder.listed && named_all);
  reply.set_vouched(reply.caught_up() && vouches_for(recorder));
  reply.set_marks_are_short(marks_.count(protocol::MarkSummary::SHORT) > 0);
  reply.set_has_met_all(reply.caught_up() &&
                        std::max(all_up_since_, recorder.started) <= loop_.now() - kRecordsRepair);
  reply.set_draining(recorder.draining);
  if (const format::Fact* drain = drain_fact(recorder.id);
      drain != nullptr && protocol::wins_over(*drain, inventory.drain()))
    *reply.mutable_drain() = *drain;
  reply.set_heartbeat_ms(fleet_.heartbeat() / 1ms);
  reply.set_news_gap_ms(fleet_.news_gap() / 1ms);
  if (recorder.revocations_known < revoked_tokens_.size()) {
    reply.mutable_revoked_tokens()->Add(revoked_tokens_.begin(), revoked_tokens_.end());
  }
  for (const Recorder* neighbour : fleet_.neighbours_of(recorder, machines_named())) {
    *reply.add_neighbours() = neighbour->info;
  }
  return reply;
}

void Index::apply(Recorder& recorder, const protocol::Inventory& inventory) {
  recorder.boot = inventory.boot();
  recorder.sequence = inventory.sequence();
  recorder.started = time_before(loop_.now(), inventory.uptime_ms());
  // No process has run for this long, and any longer could overflow.
  constexpr uint64_t kLongestUptimeMs = std::chrono::years(100) / 1ms;
  recorder.uptime_lead =
      std::chrono::milliseconds(std::min(inventory.uptime_ms(), kLongestUptimeMs)) -
      loop_.now().time_since_epoch();
  recorder.has_met_all = inventory.has_met_all();
  recorder.slowed_by = protocol::heartbeat_of(inventory) - kHeartbeat;
  fleet_.describe(recorder, inventory.recorder(), inventory.usage());
  marks_.set_in_touch(recorder, inventory.in_touch());
  if (inventory.usage().archive().bytes() > 0) has_heard_of_archive_ = true;
  if (inventory.first()) {
    ++recorder.listing;
    recorder.listed = false;
  }

  for (const std::string& token_id : inventory.revoked_tokens()) revoke(token_id);
  for (const Bytes& id : inventory.dropped_holds()) marks_.drop(recorder, HoldId(id));
  for (const protocol::HoldEntry& entry : inventory.holds()) marks_.put(recorder, entry);
  for (const format::Tombstone& tombstone : inventory.tombstones())
    marks_.put(&recorder, tombstone);
  for (const format::Fact& fact : inventory.facts()) marks_.put(&recorder, fact);
  for (const Bytes& id : inventory.dropped_sessions()) sessions_.drop(recorder, SessionId(id));
  for (const auto& entry : inventory.sessions()) {
    const Loss loss{sessions_.put(recorder, entry, loop_.now()), Loss::Worth::kEveryCopy};
    if (!loss.steps.empty()) watchers.history_lost(recorder.id, SessionId(entry.id()), loss);
  }

  if (recorder.draining && inventory.has_drain() && !is_lasting(recorder.id, inventory.drain()))
    recorder.closed_at = recorder.reports + kReportsToClose;
  if (!inventory.more()) {
    ++recorder.reports;
    if (recorder.reports >= recorder.current_at) recorder.known_until = loop_.now();
    recorder.ticket = inventory.ticket();
    recorder.losses_at_report = losses_;
  }
  if (!inventory.more() && !recorder.listed) {
    recorder.listed = true;
    if (recorder.listing > 1) drop_unlisted(recorder);
    if (recorder.draining) write_off(recorder, Loss::Worth::kEveryCopy);
  }
  if (recorder.reports >= recorder.vouched_at) {
    for (const MarkId& mark : std::exchange(recorder.vouched_marks, {})) {
      if (recorder.marks.contains(mark)) marks_.vouch_for(mark);
    }
  }
  recorder.failing = inventory.usage().disk_failing();
  if (recorder.listed && !recorder.failing) {
    recorder.last_up = loop_.now();
    set_presence(recorder, Presence::kUp);
  } else if (recorder.up()) {
    set_presence(recorder, Presence::kSilent);
  }
  settle();
}

void Index::drop_unlisted(Recorder& recorder) {
  marks_.drop_unlisted(recorder);
  for (const SessionId& session : sessions_.unlisted(recorder)) {
    write_off(recorder, session, Loss::Worth::kSecondCopy);
    sessions_.drop(recorder, session);
  }
}

void Index::write_off(const Recorder& recorder, const SessionId& session, Loss::Worth worth) const {
  watchers.history_lost(recorder.id, session,
                        {sessions_.find(session)->part_on(recorder)->kept, worth});
}

void Index::write_off(const Recorder& recorder, Loss::Worth worth) const {
  for (const SessionId& session : recorder.sessions) write_off(recorder, session, worth);
}

void Index::expect(const protocol::RecorderInfo& recorder) {
  if (fleet_.find(RecorderId(recorder.id())) != nullptr) return;
  apply_drain_state(fleet_.expect(recorder));
}

// A mark that it took after its last report is on other machines too, and one of those would have
// named it, unless all of them are silent or lost.
bool Index::knows_marks_of(const Recorder& recorder) const {
  if (recorder.up() || recorder.closed()) return true;
  if (recorder.reports == 0) return false;
  const uint64_t lost_since = losses_ - recorder.losses_at_report;
  Spread silent;
  for (const auto& [id, other] : fleet_.all()) {
    if (!other.up() && !other.closed()) silent.add(other.info);
    if (silent.machines() + lost_since >= copies_) return false;
  }
  return true;
}

bool Index::may_have_new_disk(const Recorder& recorder) const {
  return successors_.contains(recorder.id.hex()) ||
         std::ranges::any_of(fleet_.all(), [&](const auto& entry) {
           const protocol::RecorderInfo& other = entry.second.info;
           return !entry.second.up() && (other.machine() == recorder.info.machine() ||
                                         other.address() == recorder.info.address());
         });
}

const format::Fact* Index::drain_fact(const RecorderId& id) const {
  const Mark* cluster = marks_.find(kCluster);
  return cluster != nullptr ? cluster->winning_fact(kDrainingKey + id.hex()) : nullptr;
}

std::string_view Index::drain_state(const RecorderId& id) const {
  const format::Fact* drain = drain_fact(id);
  return drain != nullptr ? drain->value() : std::string_view();
}

// Whether it keeps the recorder closed: no undo that a late gateway might still send wins over it.
bool Index::is_lasting(const RecorderId& id, const format::Fact& stored_drain) const {
  const std::string key = kDrainingKey + id.hex();
  const auto undoes = [&](const KnownFact& known) {
    return !known.is_repeat && known.record.key() == key && known.record.value().empty() &&
           protocol::wins_over(known.record, stored_drain);
  };
  return !stored_drain.value().empty() &&
         std::ranges::none_of(marks_.find(kCluster)->facts, undoes);
}

void Index::learn(const protocol::Append& records) {
  for (const format::Tombstone& tombstone : records.tombstones()) marks_.put(nullptr, tombstone);
  for (const format::Fact& fact : records.facts()) marks_.put(nullptr, fact);
  settle();
}

void Index::learn_archived(const std::vector<format::Tombstone>& tombstones) {
  for (const format::Tombstone& tombstone : tombstones) marks_.put_archived(tombstone);
  settle();
}

void Index::settle_doubts(uint64_t until) {
  marks_.settle_doubts(until);
  settle();
  changed_.notify();
}

bool Index::vouches_for(const Mark& mark) const {
  const bool withheld = mark.withheld && has_old_tombstones();
  return (knows_releases_ && !withheld) || mark.vouched || mark.release() != nullptr;
}

bool Index::vouches_for(const Recorder& recorder) const {
  const auto is_sure = [this](const MarkId& id) {
    const Mark& mark = *marks_.find(id);
    return !mark.state || vouches_for(mark);
  };
  return recorder.up() && recorder.unaware.empty() &&
         ((knows_releases_ && marks_.doubts().ids.empty()) ||
          std::ranges::all_of(recorder.marks, is_sure));
}

// The peer may have heard more from it than this gateway has, so its reports must catch up first.
void Index::take_word_for(const RecorderId& id) {
  Recorder* recorder = fleet_.find(id);
  if (knows_releases_ || recorder == nullptr || !recorder->vouched_marks.empty()) return;
  // The peer says nothing of a mark whose window it has not seen.
  const auto is_window_here = [&](const KnownHold& hold) {
    return hold.is_window() && !hold.ended && hold.copy_on(*recorder) != nullptr;
  };
  const auto needs_word = [&](const MarkId& of) {
    const Mark& mark = *marks_.find(of);
    return !vouches_for(mark) && std::ranges::any_of(mark.holds, is_window_here);
  };
  std::ranges::copy_if(recorder->marks, std::back_inserter(recorder->vouched_marks), needs_word);
  recorder->vouched_at = recorder->reports + 2;
}

void Index::check_presence(bool behind) {
  const os::Time now = loop_.now();
  // While this gateway was paused or starved, it could not have heard anyone. To blame the
  // recorders would start a storm of repairs, and starve it further.
  const os::Duration passed = now - std::exchange(last_check_, now);
  if (passed > kPause) fleet_.note_pause();
  const os::Duration own_stall = behind ? passed : std::max<os::Duration>(passed - 1s, 0s);
  for (auto& [id, recorder] : fleet_.all()) {
    recorder.last_up = std::min(recorder.last_up + own_stall, now);
    recorder.last_heard = std::min(recorder.last_heard + own_stall, now);
    const os::Duration silence = now - recorder.last_up;
    if (now - recorder.last_heard >= kSilence + recorder.slowed_by) recorder.failing = false;
    const bool listing =
        now - recorder.last_heard < kSilence && silence < kLongestListing && !recorder.failing;
    if (silence >= kGrace && !listing) {
      set_presence(recorder, Presence::kGone);
    } else if (silence >= kSilence + recorder.slowed_by && recorder.up()) {
      set_presence(recorder, Presence::kSilent);
    }
    const bool long_gone = silence >= kLongSilence;
    if (!std::exchange(recorder.long_gone, long_gone) && long_gone)
      write_off(recorder, Loss::Worth::kSecondCopy);
    if (silence >= protocol::longest_out_of_touch(tombstone_recency_))
      marks_.set_in_touch(recorder, false);
    recorder.end_idle_streams(now);
  }
  settle();
  marks_.forget_old();
  forget_departed();
  all_up_since_ = all_up_since(fleet_, copies_);
}

void Index::set_presence(Recorder& recorder, Presence presence) {
  if (presence == recorder.presence) return;
  fleet_.update(recorder, [&] { recorder.presence = presence; });
  marks_.reassess(recorder);
  const auto& address = recorder.info.address();
  if (presence == Presence::kUp) {
    recorder.up_since = loop_.now();
    just_forgotten_.erase(recorder.id);
    log::info("recorder up", "recorder", recorder.id, "address", address);
  } else if (presence == Presence::kSilent) {
    log::warning("recorder silent", "recorder", recorder.id, "address", address);
  } else {
    log::warning("recorder given up on", "recorder", recorder.id, "address", address);
    write_off(recorder, Loss::Worth::kSpareRoom);
  }
}

// A silent recorder is not coming back if it was retired, if another now has its address (its disk
// was replaced), or after a long time. If it comes back all the same, it lists everything again.
// Time alone never ends the doubt about marks that only it may have (rule 15). Nor does it turn the
// smaller side of a split into a whole cluster.
void Index::forget_departed() {
  if (fleet_.silent() == 0) return;
  std::map<std::string_view, RecorderId> answering;
  std::set<std::string_view> zones_up;
  std::set<std::string_view> machines;
  std::set<std::string_view> machines_up;
  for (const auto& [id, recorder] : fleet_.all()) {
    if (!recorder.is_given_up()) machines.insert(recorder.info.machine());
    if (!recorder.up()) continue;
    answering.emplace(recorder.info.address(), id);
    if (!recorder.draining && !recorder.info.zone().empty()) zones_up.insert(recorder.info.zone());
    machines_up.insert(recorder.info.machine());
  }
  std::vector<RecorderId> departed;
  for (const auto& [id, recorder] : fleet_.all()) {
    const os::Duration silence = loop_.now() - recorder.last_heard;
    if (recorder.up() || silence < kSilence) continue;
    // Without it, marks would be acknowledged in one zone.
    const bool is_of_second_zone = !recorder.draining && zones_up.size() < 2 &&
                                   fleet_.named_zones() > 1 && !recorder.info.zone().empty() &&
                                   !zones_up.contains(recorder.info.zone());
    const bool timed_out = silence >= kForget && !is_of_second_zone &&
                           2 * machines_up.size() > machines.size() && knows_marks_of(recorder);
    const bool replaced = answering.contains(recorder.info.address());
    if ((replaced || recorder.retired || timed_out || is_only_hearsay(recorder)) &&
        (drain_state(id) == protocol::kLost || !is_last_hope(recorder)))
      departed.push_back(id);
  }
  for (const RecorderId& id : departed) {
    Recorder& recorder = *fleet_.find(id);
    set_presence(recorder, Presence::kGone);
    if (!recorder.closed() && !is_only_hearsay(recorder)) ++losses_;
    const auto successor = answering.find(recorder.info.address());
    const std::string value = successor != answering.end() ? successor->second.hex() : "yes";
    successors_.insert(value);
    if (!recorder.retired && !forgotten_.contains(id.hex())) just_forgotten_[id] = value;
    ++recorder.listing;
    drop_unlisted(recorder);
    fleet_.erase(id);
    log::info("recorder forgotten", "recorder", id);
  }
  settle();
}

bool Index::is_only_hearsay(const Recorder& recorder) const {
  return recorder.listing == 0 && forgotten_.contains(recorder.id.hex());
}

std::map<RecorderId, std::string> Index::unstored_forgettings() const {
  std::map<RecorderId, std::string> values = just_forgotten_;
  for (const auto& [id, recorder] : fleet_.all()) {
    if (recorder.up() && !forgotten_.empty() && forgotten_.contains(id.hex())) values[id] = "";
  }
  return values;
}

bool Index::is_last_hope(const Recorder& recorder) const {
  if (marks_.count(protocol::MarkSummary::UNREACHABLE) == 0) return false;
  return std::ranges::any_of(recorder.marks, [&](const MarkId& id) {
    const Mark& mark = *marks_.find(id);
    const auto is_here = [&](const KnownHold& hold) { return hold.copy_on(recorder) != nullptr; };
    return mark.state == protocol::MarkSummary::UNREACHABLE &&
           std::ranges::any_of(mark.holds, is_here);
  });
}

void Index::revoke(const std::string& token_id) {
  if (revoked_tokens_.insert(token_id).second) watchers.token_revoked(token_id);
}

void Index::apply_cluster_facts() {
  const Mark& cluster = *marks_.find(kCluster);
  for (const KnownFact& fact : cluster.facts) {
    if (const auto token_id = protocol::token_revoked_by(fact.record)) revoke(*token_id);
    if (!fact.record.key().starts_with(protocol::kForgottenKey)) continue;
    std::string id = fact.record.key().substr(protocol::kForgottenKey.size());
    if (fact.record.value().empty()) {
      forgotten_.erase(id);
    } else {
      forgotten_.insert(std::move(id));
      successors_.insert(fact.record.value());
    }
  }
  std::erase_if(just_forgotten_,
                [&](const auto& entry) { return forgotten_.contains(entry.first.hex()); });
  for (auto& [id, recorder] : fleet_.all()) apply_drain_state(recorder);
}

void Index::apply_drain_state(Recorder& recorder) {
  const std::string_view state = drain_state(recorder.id);
  const bool draining = !state.empty();
  recorder.retired = draining && state != protocol::kDraining;
  if (draining == recorder.draining) return;
  fleet_.update(recorder, [&] { recorder.draining = draining; });
  recorder.closed_at = recorder.reports + kReportsToClose;
  for (const MarkId& mark : recorder.marks) watchers.mark_changed(*marks_.find(mark));
  if (draining) write_off(recorder, Loss::Worth::kEveryCopy);
}

void Index::settle() {
  const std::vector<Mark*> changed = marks_.settle(fleet_.silent() == 0, has_old_tombstones());
  if (changed.empty()) return;
  if (std::ranges::count(changed, kCluster, &Mark::id) > 0) apply_cluster_facts();
  for (const Mark* mark : changed) watchers.mark_changed(*mark);
  changed_.notify();
}

}  // namespace tickrec::gateway
