#include "gateway/index/index.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "gateway/index/packs.hpp"
#include "gateway/index/schema.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/rows.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kTombstonesInReply = 5000;
// A recorder that has more to say may be about to report those very releases, and calls again at
// once. To name thousands each time made a large release quadratic.
constexpr size_t kTombstonesInReplyToMore = 200;
constexpr uint64_t kLatestRepeat = 1024;  // An inventory from further back is of another stream.
constexpr size_t kFewestInOutage = 3;     // Machines.
constexpr size_t kPartInOutage = 20;
constexpr auto kTimeToResume = 6s;  // A large fleet's heartbeat, and a call.
constexpr size_t kMarksInBatch = 500;

// To replace a large recorder's copies takes far longer than to hear of them. Three copies within a
// minute are promised only of small ones.
os::Duration longest_listing(const Recorder& recorder) {
  constexpr uint64_t kSmallGigabytes = 10;
  constexpr uint64_t kMostSeconds = 1800;
  const uint64_t gigabytes = recorder.usage.held_bytes() / 1'000'000'000;
  const uint64_t seconds = std::min(gigabytes - std::min(gigabytes, kSmallGigabytes), kMostSeconds);
  return kLongestListing + std::chrono::seconds(seconds);
}

// Throws kInvalid before anything is changed, so that no inventory is ever applied in part.
void check_ids(const protocol::Inventory& inventory) {
  for (const protocol::HoldEntry& entry : inventory.holds()) {
    std::ignore = std::pair(HoldId(entry.hold().id()), MarkId(entry.hold().mark().id()));
  }
  for (const Bytes& id : inventory.dropped_holds()) std::ignore = HoldId(id);
  for (const auto& entry : inventory.sessions()) std::ignore = SessionId(entry.id());
  for (const format::Fact& fact : inventory.facts()) std::ignore = MarkId(fact.mark());
  for (const Bytes& id : inventory.dropped_sessions()) std::ignore = SessionId(id);
  for (const format::Tombstone& tombstone : inventory.tombstones()) {
    std::ignore = MarkId(tombstone.mark());
    if (!tombstone.hold().empty()) std::ignore = HoldId(tombstone.hold());
  }
}

}  // namespace

Index::Index(os::Loop& loop, unsigned copies, os::Duration tombstone_recency, cache::Place place,
             const MemoryLimits& limits)
    : loop_(loop),
      copies_(copies),
      database_(with_version(std::move(place)), kSchema, limits.page_bytes),
      fleet_(loop),
      marks_(loop, database_, fleet_, limits, copies, tombstone_recency),
      sessions_(database_, fleet_, limits.sessions),
      last_check_(loop.now()),
      changed_(loop) {}

protocol::Inventory::Reply Index::hear(const protocol::Inventory& inventory, bool caught_up,
                                       Way way) {
  check_ids(inventory);
  trim();
  expect(inventory.recorder());
  for (const protocol::RecorderInfo& neighbour : inventory.neighbours()) {
    if (!inventory.fenced()) expect(neighbour);
  }
  Recorder& recorder = *fleet_.find(RecorderId(inventory.recorder().id()));
  recorder.last_heard = loop_.now();
  recorder.is_delegated =
      way == Way::kThroughDelegate || (recorder.is_delegated && inventory.boot() == recorder.boot);
  recorder.echo = Echo::kUnasked;
  unasked_.erase(recorder.id);
  if (recorder.fenced != inventory.fenced())
    fleet_.update(recorder, [&] { recorder.fenced = inventory.fenced(); });

  protocol::Inventory::Reply reply;
  if (recorder.is_recalled && !inventory.first() && !resumes(recorder, inventory, reply))
    return reply;
  const bool same_boot = recorder.has_reported() && inventory.boot() == recorder.boot;
  const bool repeated = same_boot && recorder.sequence - inventory.sequence() < kLatestRepeat;
  const bool next = same_boot && inventory.sequence() == recorder.sequence + 1;
  if (!repeated && !next && !inventory.first() && !recorder.is_recalled) {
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
  reply.set_marks_are_short(marks_.recent_count(protocol::MarkSummary::SHORT) > 0);
  reply.set_draining(recorder.draining);
  reply.set_heartbeat_ms(fleet_.heartbeat() / 1ms);
  // A delegate's bundles come no more often for it.
  const os::Duration gap = fleet_.news_gap();
  reply.set_news_gap_ms((recorder.is_delegated ? std::min<os::Duration>(gap, kHeartbeat) : gap) /
                        1ms);
  if (recorder.revocations_known < revoked_tokens_.size()) {
    reply.mutable_revoked_tokens()->Add(revoked_tokens_.begin(), revoked_tokens_.end());
  }
  for (const Recorder* neighbour : fleet_.neighbours_of(recorder, machines_named())) {
    *reply.add_neighbours() = neighbour->info;
  }
  return reply;
}

bool Index::resumes(const Recorder& recorder, const protocol::Inventory& inventory,
                    protocol::Inventory::Reply& reply) const {
  const bool has_same_boot = recorder.boot != 0 && inventory.boot() == recorder.boot;
  if (has_same_boot && inventory.has_resumes_after() &&
      inventory.resumes_after() == recorder.sequence)
    return true;
  reply.set_start_over(true);
  if (!has_same_boot) return false;
  reply.set_resume_after(recorder.sequence);
  // Repair leaves a younger hold to its maker.
  const os::Duration wanted =
      kGrace + kSettle + (loop_.now() - untimed_since_.value_or(loop_.now()));
  reply.set_ages_wanted_ms(std::min<os::Duration>(wanted, kForget) / 1ms);
  return false;
}

bool Index::has_unasked_silence() const {
  return std::ranges::any_of(unasked_,
                             [this](const RecorderId& id) { return !fleet_.find(id)->up(); });
}

void Index::note_asked(const RecorderId& id, Echo echo) {
  if (unasked_.erase(id) > 0) fleet_.find(id)->echo = echo;
}

void Index::apply(Recorder& recorder, const protocol::Inventory& inventory) {
  recorder.is_recalled = false;
  recorder.boot = inventory.boot();
  recorder.sequence = inventory.sequence();
  recorder.started = time_before(loop_.now(), inventory.uptime_ms());
  recorder.follows_ledger = inventory.has_ledger_entry();
  if (inventory.ledger_entry() > newest_entry_told_) {
    newest_entry_told_ = inventory.ledger_entry();
    advanced_at_ = loop_.now();
  }
  recorder.slowed_by = protocol::heartbeat_of(inventory) - kHeartbeat;
  if (recorder.is_delegated) recorder.slowed_by += protocol::kLongestGathering;
  recorder.orders_proofs = inventory.has_workers();
  const std::vector<MarkId> repacked = marks_with_other_packs(recorder.usage, inventory.usage());
  const bool has_other_stores = have_other_cold_stores(recorder.usage, inventory.usage());
  fleet_.describe(recorder, inventory.recorder(), inventory.usage());
  if (has_other_stores) marks_.reassess(recorder);
  for (const MarkId& id : repacked) marks_.touch(id);
  if (inventory.first()) {
    if (std::exchange(recorder.listing, ++listings_) == 0) recorder.oldest_listing = listings_;
    recorder.writes_after.reset();
    recorder.listed = false;
  }

  if (!recorder.listed && recorder.listing > recalled_listings_) filled_at_ = loop_.now();

  for (const std::string& token_id : inventory.revoked_tokens()) revoke(token_id);
  for (const Bytes& id : inventory.dropped_holds()) marks_.drop(recorder, HoldId(id));
  for (const protocol::HoldEntry& entry : inventory.holds()) marks_.put(recorder, entry);
  recorder.writes_after = loop_.now();
  for (const format::Tombstone& tombstone : inventory.tombstones()) marks_.put(tombstone, false);
  if (!totals_.open()) {
    for (const format::Fact& fact : inventory.facts()) marks_.put(fact);
  }
  for (const Bytes& id : inventory.dropped_sessions()) sessions_.drop(recorder, SessionId(id));
  for (const auto& entry : inventory.sessions()) hear_session(recorder, entry);

  if (recorder.draining && recorder.follows_ledger &&
      inventory.ledger_entry() < recorder.drain_version)
    recorder.closed_at = recorder.reports + kReportsToClose;
  if (!inventory.more()) {
    ++recorder.reports;
    recorder.ticket = inventory.ticket();
    recorder.losses_at_report = losses_;
  }
  if (!inventory.more() && !recorder.listed) {
    recorder.listed = true;
    if (recorder.listing > recorder.oldest_listing) drop_unlisted(recorder);
    if (recorder.draining) write_off(recorder, Loss::Worth::kEveryCopy);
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

void Index::hear_session(Recorder& recorder, const protocol::SessionEntry& entry) {
  const SessionId id(entry.id());
  const KnownSession* const known = sessions_.find(id);
  const bool is_arriving = entry.live() || known == nullptr || known->part_on(recorder) == nullptr;
  const Loss loss{sessions_.put(recorder, entry, loop_.now()), Loss::Worth::kEveryCopy};
  if (!loss.steps.empty()) watchers.history_lost(recorder.id, id, loss);
  if (is_arriving && recorder.usage.tight())
    watchers.history_lost(kNobody, id, Loss::of_all_steps(Loss::Worth::kPassedOver));
}

void Index::drop_unlisted(Recorder& recorder) {
  recorder.oldest_listing = recorder.listing;
  marks_.drop_unlisted(recorder);
  for (const SessionId& session : sessions_.listed_before(recorder, recorder.listing)) {
    write_off(recorder, session, Loss::Worth::kSecondCopy);
    sessions_.drop(recorder, session);
    sessions_.trim();
  }
}

void Index::write_off(const Recorder& recorder, const SessionId& session, Loss::Worth worth) const {
  KnownSession spare;
  if (const KnownSession* known = sessions_.peek(session, spare))
    watchers.history_lost(recorder.id, session, {known->part_on(recorder)->kept, worth});
}

void Index::write_off(const Recorder& recorder, Loss::Worth worth) const {
  for (const SessionId& session : sessions_.listed_before(recorder, UINT32_MAX))
    write_off(recorder, session, worth);
}

void Index::expect(const protocol::RecorderInfo& recorder) {
  if (fleet_.find(RecorderId(recorder.id())) != nullptr) return;
  apply_drain_state(fleet_.expect(recorder));
}

// A mark that it took after its last report is on other machines too, and one of those would have
// named it, unless all of them are silent or lost.
bool Index::knows_marks_of(const Recorder& recorder) const {
  const auto hides_none = [this](const Recorder& any) {
    return any.up() || any.closed() || any.fenced || member(any.id).accounted_for();
  };
  if (recorder.reports == 0) return hides_none(recorder) && marks_.out_of_reach() == 0;
  if (hides_none(recorder)) return true;
  const uint64_t lost_since = losses_ - recorder.losses_at_report;
  Spread silent;
  for (const auto& [id, other] : fleet_.all()) {
    if (!hides_none(other)) silent.add(other.info);
    if (silent.machines() + lost_since >= copies_) return false;
  }
  return true;
}

const ledger::MemberRow& Index::member(const RecorderId& id) const {
  const auto found = members_.find(id);
  return found == members_.end() ? ledger::MemberRow::default_instance() : found->second;
}

uint64_t Index::forgotten_purges() const {
  return totals_.purged_marks() - std::min(totals_.purged_marks(), marks_.purged());
}

const protocol::RecorderInfo* Index::yet_to_be_upgraded() const {
  if (totals_.open()) return nullptr;
  for (const auto& [id, row] : members_) {
    if (ledger::holds_up_changes(row)) return &row.recorder();
  }
  for (const auto& [id, recorder] : fleet_.all()) {
    if (recorder.reports > 0 && !recorder.follows_ledger && !recorder.retired &&
        !member(id).joined())
      return &recorder.info;
  }
  return nullptr;
}

void Index::hear_row(BytesView key, std::optional<BytesView> value) {
  trim();
  if (key.starts_with(ledger::kMemberRows)) {
    hear_member(ledger::member_in(key), ledger::parse_row<ledger::MemberRow>(value.value_or("")));
  } else if (key.starts_with(ledger::kAdmissionRows)) {
    const os::Address address(key.substr(ledger::kAdmissionRows.size()));
    admitted_[address] = marks_.snapshot();
    if (!value) admitted_.erase(address);
  } else if (key.starts_with(ledger::kTokenRows)) {
    revoke(std::string(key.substr(ledger::kTokenRows.size())));
  } else if (key.starts_with(ledger::kCertificateRows)) {
    const Bytes digest(key.substr(ledger::kCertificateRows.size()));
    if (revoked_certificates_.insert(digest).second) watchers.certificate_revoked(digest);
  } else if (key == ledger::kTotalsKey) {
    const bool was_open = totals_.open();
    const uint64_t ends = totals_.ends();
    totals_ = ledger::parse_row<ledger::TotalsRow>(value.value_or(""));
    if (totals_.ends() != ends) marks_.doubt_unvouched();
    if (totals_.open() && !was_open) revise(Marks::has_unimported, &Marks::drop_unimported);
  } else if (!key.starts_with(ledger::kClusterRows)) {
    marks_.put_row(key, value);
    if (marks_.is_loading()) filled_at_ = loop_.now();
    // A mark that was presumed to be purged has no other row to show that it now is.
    if (!value && key.starts_with(ledger::kBinRows)) marks_.doubt(ledger::mark_in(key));
  }
  settle();
}

void Index::hear_member(const RecorderId& id, ledger::MemberRow row) {
  const ledger::MemberRow& known = members_[id] = std::move(row);
  const bool has_address = !known.recorder().address().empty();
  if (has_address && !known.absent() && !ledger::is_retired(known)) expect(known.recorder());
  Recorder* recorder = fleet_.find(id);
  if (recorder == nullptr) return;
  if (has_address && !recorder->has_reported()) fleet_.describe(*recorder, known.recorder(), {});
  apply_drain_state(*recorder);
}

void Index::end_snapshot() {
  for (auto& [id, recorder] : fleet_.all()) recorder.drain_version = member(id).version();
  std::erase_if(admitted_, [this](const auto& row) { return row.second != marks_.snapshot(); });
  revise(std::bind_front(&Marks::has_old_rows, &marks_), &Marks::drop_old_rows);
  marks_.end_snapshot();
}

std::vector<std::pair<Bytes, Bytes>> Index::cluster_rows() const {
  std::vector<std::pair<Bytes, Bytes>> rows;
  for (const auto& [address, snapshot] : admitted_)
    rows.emplace_back(ledger::admission_key(address), "");
  for (const auto& [id, member] : members_)
    rows.emplace_back(ledger::member_key(id), member.SerializeAsString());
  for (const std::string& token_id : revoked_tokens_)
    rows.emplace_back(ledger::token_key(token_id), "");
  for (const Bytes& certificate : revoked_certificates_)
    rows.emplace_back(ledger::certificate_key(certificate), "");
  return rows;
}

bool Index::set_saved(const HoldId& id) {
  const bool is_known = marks_.set_saved(id);
  settle();
  return is_known;
}

void Index::hear_of(const format::Tombstone& tombstone) {
  marks_.put(tombstone, false);
  settle();
}

void Index::hear_ends(const std::vector<MarkId>& marks,
                      const std::vector<format::Tombstone>& ends) {
  for (const format::Tombstone& end : ends) marks_.put(end, true);
  if (yet_to_be_upgraded() == nullptr) {
    for (const MarkId& id : marks) {
      if (!marks_.doubts().contains(id)) marks_.disown_purge(id);
    }
  }
  settle();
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
    const os::Duration overdue = now - recorder.last_heard - kSilence - recorder.slowed_by;
    if (overdue >= 0s) recorder.failing = false;
    const bool is_doubted = recorder.is_delegated && overdue >= 0s;
    if (is_doubted && recorder.echo == Echo::kUnasked) unasked_.insert(id);
    const bool may_yet_report =
        is_doubted && (recorder.echo == Echo::kUnasked || recorder.echo == Echo::kAnswer) &&
        overdue < kLongestDoubt;
    const bool listing = now - recorder.last_heard < kSilence &&
                         silence < longest_listing(recorder) && !recorder.failing;
    const os::Duration grace = recorder.is_in_outage ? kGraceInOutage + recorder.slowed_by : kGrace;
    if (silence >= grace && !listing && !unasked_.contains(id)) {
      set_presence(recorder, Presence::kGone);
    } else if (silence >= kSilence + recorder.slowed_by && recorder.up() && !may_yet_report) {
      set_presence(recorder, Presence::kSilent);
    }
    const bool long_gone = silence >= kLongSilence;
    if (!std::exchange(recorder.long_gone, long_gone) && long_gone)
      write_off(recorder, Loss::Worth::kSecondCopy);
    recorder.end_idle_streams(now);
  }
  look_for_outage();
  settle();
  marks_.forget_old();
  settle();
  forget_departed();
  review_groups();
  trim();
}

void Index::review_groups() {
  // After a restart, all groups would be assessed again for each few recorders that resume.
  const auto is_awaited = [](const auto& entry) { return entry.second.is_recalled; };
  if (loop_.now() < marks_.run().started + kTimeToResume &&
      std::ranges::any_of(fleet_.all(), is_awaited))
    return;
  for (const GroupId group : marks_.take_reassessed()) {
    if (marks_.groups()[group].has_lost_copies) untidy_.add(group);
    watchers.group_changed(marks_.groups().likeness(group));
  }
  const auto is_untidy = [this](const Mark& likeness) {
    return marks_.groups()[likeness.group].has_lost_copies;
  };
  for (const MarkId& id : untidy_.take(marks_, kMarksInBatch, is_untidy)) marks_.touch(id);
  settle();
}

// Rule 8 is for the loss of all but one of `copies` machines, and in a large fleet a few more are
// always restarting. If all but so few still have their machines, those few may well be destroyed.
void Index::look_for_outage() {
  std::vector<Recorder*> silent;
  std::set<std::string_view> machines;
  std::set<std::string_view> dark_machines;
  for (auto& [id, recorder] : fleet_.all()) {
    if (recorder.presence != Presence::kSilent) recorder.is_in_outage = false;
    if (recorder.presence != Presence::kSilent || recorder.reports == 0 || recorder.failing ||
        recorder.draining)
      continue;
    silent.push_back(&recorder);
    machines.insert(recorder.info.machine());
    if (recorder.echo != Echo::kRefusal) dark_machines.insert(recorder.info.machine());
  }
  if (machines.size() >=
      std::max<size_t>({copies_, kFewestInOutage, fleet_.size() / kPartInOutage})) {
    for (Recorder* recorder : silent)
      recorder->is_in_outage = recorder->echo != Echo::kNone || dark_machines.size() >= copies_;
  }
  is_in_outage_ = std::ranges::any_of(silent, &Recorder::is_in_outage);
}

void Index::set_presence(Recorder& recorder, Presence presence) {
  if (presence == recorder.presence) return;
  fleet_.update(recorder, [&] { recorder.presence = presence; });
  marks_.reassess(recorder);
  const auto& address = recorder.info.address();
  if (presence == Presence::kUp) {
    advanced_at_ = recorder.up_since = loop_.now();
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
  if (fleet_.silent() == 0 && fleet_.size() == fleet_.all().size()) return;
  std::map<std::string_view, RecorderId> answering;
  std::set<std::string_view> zones_up;
  std::set<std::string_view> machines;
  std::set<std::string_view> machines_up;
  for (const auto& [id, recorder] : fleet_.all()) {
    if (!recorder.is_given_up() && !recorder.fenced) machines.insert(recorder.info.machine());
    if (!recorder.up()) continue;
    answering.emplace(recorder.info.address(), id);
    if (!recorder.draining && !recorder.info.zone().empty()) zones_up.insert(recorder.info.zone());
    machines_up.insert(recorder.info.machine());
  }
  std::vector<RecorderId> departed;
  for (const auto& [id, recorder] : fleet_.all()) {
    const os::Duration silence = loop_.now() - recorder.last_heard;
    // A fenced folder goes by another id once it is said to have moved.
    const auto successor = answering.find(recorder.info.address());
    const bool has_moved = recorder.fenced && successor != answering.end() &&
                           fleet_.find(successor->second)->last_heard > recorder.last_heard;
    if (recorder.up() || (silence < kSilence && !has_moved)) continue;
    // Without it, marks would be acknowledged in one zone.
    const bool is_of_second_zone = !recorder.draining && zones_up.size() < 2 &&
                                   fleet_.named_zones() > 1 && !recorder.info.zone().empty() &&
                                   !zones_up.contains(recorder.info.zone());
    const bool timed_out = silence >= kForget && !is_of_second_zone &&
                           2 * machines_up.size() > machines.size() && knows_marks_of(recorder) &&
                           !has_marks_out_of_reach(recorder);
    const bool replaced = answering.contains(recorder.info.address());
    if ((replaced || recorder.retired || recorder.fenced || timed_out ||
         is_only_hearsay(recorder)) &&
        (member(id).state() == ledger::MemberRow::LOST || recorder.fenced ||
         !is_last_hope(recorder)))
      departed.push_back(id);
  }
  for (const RecorderId& id : departed) {
    Recorder& recorder = *fleet_.find(id);
    set_presence(recorder, Presence::kGone);
    if (!recorder.closed() && !recorder.fenced && !is_only_hearsay(recorder)) ++losses_;
    recorder.listing = ++listings_;
    drop_unlisted(recorder);
    if (!is_sound()) break;  // Sessions may still name it.
    unasked_.erase(id);
    fleet_.erase(id);
    log::info("recorder forgotten", "recorder", id);
  }
  settle();
}

bool Index::is_only_hearsay(const Recorder& recorder) const {
  return !recorder.has_reported() && member(recorder.id).absent();
}

// A gateway that has only its saved index's word for that says what one with none would say.
bool Index::is_last_hope(const Recorder& recorder) const {
  if (recorder.is_recalled || marks_.count(protocol::MarkSummary::UNREACHABLE) == 0) return false;
  const auto is_unreachable = [](const Mark& likeness) {
    return likeness.state == protocol::MarkSummary::UNREACHABLE;
  };
  return marks_.count(is_unreachable, &recorder) > 0;
}

// Of a released mark or a widening too. Those do not outweigh a new disk at its address.
bool Index::has_marks_out_of_reach(const Recorder& recorder) const {
  return marks_.out_of_reach() > 0 && marks_.count(&Mark::is_out_of_reach, &recorder) > 0;
}

void Index::revoke(const std::string& token_id) {
  if (revoked_tokens_.insert(token_id).second) watchers.token_revoked(token_id);
}

void Index::apply_drain_state(Recorder& recorder) {
  const bool draining = member(recorder.id).state() != ledger::MemberRow::ACTIVE;
  recorder.retired = ledger::is_retired(member(recorder.id));
  if (draining == recorder.draining) return;
  fleet_.update(recorder, [&] { recorder.draining = draining; });
  recorder.closed_at = recorder.reports + kReportsToClose;
  recorder.drain_heard_of = loop_.now();
  recorder.drain_version = member(recorder.id).version();
  marks_.reassess(recorder);
  if (draining) write_off(recorder, Loss::Worth::kEveryCopy);
}

void Index::revise(const LikenessTest& test, void (Marks::*revision)(const MarkId&)) {
  size_t revised = 0;
  for (const MarkId& id : marks_.ids(test)) {
    (marks_.*revision)(id);
    if (++revised % kMarksInBatch != 0) continue;
    settle();
    trim();
  }
  settle();
}

void Index::trim() {
  marks_.trim();
  sessions_.trim();
}

void Index::settle() {
  const std::vector<Mark*> changed = marks_.settle(fleet_.silent() == 0, fleet_.named_zones());
  if (changed.empty()) return;
  for (const Mark* mark : changed) watchers.mark_changed(*mark);
  changed_.notify();
}

}  // namespace tickrec::gateway
