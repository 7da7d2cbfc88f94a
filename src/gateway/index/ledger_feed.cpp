#include "gateway/index/ledger_feed.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "gateway/index/lost_rows.hpp"
#include "gateway/index/mark_age.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/keepers.hpp"
#include "ledger/reads.hpp"
#include "ledger/rows.hpp"
#include "protocol/access.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kDoubtsInRead = 1000;
constexpr auto kDoubtPause = 100ms;
constexpr auto kRefreshTime = 2s;  // A read waits this long for a quorum.
constexpr os::Duration kHopelessTime = 200ms;
constexpr auto kPurgesTime = 500ms;
constexpr int kTriesToConfirm = 4;
constexpr size_t kMostWitnesses = 32;
constexpr auto kNotePeriod = 1s;

std::vector<Bytes> followed_rows() {
  using namespace ledger;
  return {Bytes(kBinRows), Bytes(kClusterRows), Bytes(kEditRows), Bytes(kMarkRows),
          Bytes(kTotalsKey)};
}

bool may_show_marks_with_no_row(const Marks& marks) {
  constexpr size_t kMostRead = 100;
  const std::vector<MarkId> ids = marks.unvouched(kMostRead);
  return ids.size() == kMostRead || std::ranges::any_of(ids, [&](const MarkId& id) {
           Mark spare;
           const Mark* const mark = marks.peek(id, spare);
           return mark != nullptr && !mark->standing;
         });
}

}  // namespace

LedgerFeed::LedgerFeed(os::Host& host, Index& index, ledger::NoteFile note_file)
    : host_(host),
      index_(index),
      client_(host, [this] { return seeds(); }),
      follower_(host, client_, followed_rows(), as_owner()),
      note_file_(std::move(note_file)),
      started_(host.loop.now()),
      round_wanted_(host.loop),
      round_done_(host.loop),
      tasks_(host.loop) {
  client_.may_forget = [this] { return hears_every_witness(); };
  client_.may_adopt = [this](const ledger::Keepers& others) {
    return !may_have_replaced_noted(others) || hears_every_witness();
  };
  recall(note_file_.read());
  tasks_.spawn(keep_noting());
  tasks_.spawn(keep_settling_doubts());
}

// The gateway then treats emptied recorders as one does that has only been cut off.
void LedgerFeed::recall(ledger::LedgerNote note) {
  // Any recorder's word of the same ledger counts for more, since backups may have been restored.
  note.mutable_keepers()->set_since(note.keepers().lineage().rebuilt_after());
  client_.learn(note.keepers());
  recalled_witnesses_.insert(note.witnesses().begin(), note.witnesses().end());
  loaded_lineage_ = note.admitted_by();
  for (const os::Address& address : note.admitted())
    index_.hear_row(ledger::admission_key(address), "");
  recalled_ = std::move(note);
}

void LedgerFeed::recall_revocations() {
  for (const std::string& token : recalled_.revoked_tokens())
    index_.hear_row(ledger::token_key(token), "");
  for (const Bytes& certificate : recalled_.revoked_certificates())
    index_.hear_row(ledger::certificate_key(certificate), "");
  recalled_.Clear();
}

SavedLedger LedgerFeed::saved() const {
  if (!is_loaded()) return last_saved_;
  SavedLedger saved;
  *saved.mutable_lineage() = follower_.lineage();
  saved.set_entry(follower_.entry());
  saved.set_hash(follower_.hash());
  saved.set_is_whole(saved.lineage().origin() != 0);
  auto rows = index_.cluster_rows();
  rows.emplace_back(ledger::kTotalsKey, index_.totals().SerializeAsString());
  for (auto& [key, value] : rows) {
    protocol::LedgerRow& row = *saved.add_rows();
    row.set_key(std::move(key));
    row.set_value(std::move(value));
  }
  return saved;
}

void LedgerFeed::recall(SavedLedger saved) {
  last_saved_ = std::move(saved);
  if (last_saved_.is_whole())
    follower_.resume(last_saved_.lineage(), last_saved_.entry(), last_saved_.hash());
}

void LedgerFeed::start_over() {
  last_saved_.Clear();
  follower_.start_over();
}

ledger::LedgerNote LedgerFeed::make_note() const {
  ledger::LedgerNote note;
  if (keepers().established()) *note.mutable_keepers() = keepers();
  *note.mutable_witnesses() = witnesses().recorders();
  note.mutable_revoked_tokens()->Add(index_.revoked_tokens().begin(),
                                     index_.revoked_tokens().end());
  note.mutable_revoked_certificates()->Add(index_.revoked_certificates().begin(),
                                           index_.revoked_certificates().end());
  if (loaded_lineage_.origin() == 0) return note;
  *note.mutable_admitted_by() = loaded_lineage_;
  for (const auto& [address, snapshot] : index_.admitted()) note.add_admitted(address);
  return note;
}

os::Task<> LedgerFeed::keep_noting() {
  for (Bytes noted = make_note().SerializeAsString();;) {
    const ledger::LedgerNote note = make_note();
    bool has_written = false;
    if (note.SerializeAsString() != noted) has_written = co_await note_file_.write(note);
    if (has_written) {
      noted = note.SerializeAsString();
    } else {
      co_await client_.moved().wait_for(kNotePeriod);
    }
  }
}

ledger::Follower::Owner LedgerFeed::as_owner() {
  const auto on_row = [this](BytesView key, std::optional<BytesView> value) {
    try {
      index_.hear_row(key, value);
    } catch (const Error& error) {
      log::warning("a row of the ledger was passed over", "key", to_hex(key), "why", error.what());
    }
    if (is_loaded()) versions_.add(host_.loop.now(), version());
  };
  const auto on_resumed = [this] {
    has_heard_ledger_ = true;
    for (const protocol::LedgerRow& row : last_saved_.rows())
      index_.hear_row(row.key(), row.value());
    last_saved_.clear_rows();
    last_saved_.clear_is_whole();
  };
  const auto on_restart = [this] {
    // What only the saved index knows is not handed to another ledger, nor shown as lost by it.
    if (!std::exchange(has_heard_ledger_, true) && last_saved_.has_lineage() &&
        (!(last_saved_.lineage() == follower_.lineage()) || version() < last_saved_.entry())) {
      log::warning("the saved index is of another ledger, and will be built again");
      index_.start_afresh();
    }
    last_saved_.Clear();
    *last_saved_.mutable_lineage() = follower_.lineage();
    last_saved_.set_entry(version());
    index_.begin_snapshot();
    versions_ = {};
  };
  const auto on_loaded = [this] {
    hand_over_lost_rows();
    index_.end_snapshot();
    recalled_witnesses_.clear();
    versions_.add(host_.loop.now(), version());
  };
  return {on_row, on_restart, on_loaded, on_resumed};
}

void LedgerFeed::hand_over_lost_rows() {
  const ledger::Lineage before = std::exchange(loaded_lineage_, follower_.lineage());
  if (before.origin() == 0 || loaded_lineage_.origin() == 0 || before == loaded_lineage_) return;
  tasks_.spawn(ledger::HandOver::send(cluster_rows_of(index_, before), host_.loop, client_));
  ledger::HandOver edits = lost_edits_of(index_, before);
  if (edits.empty()) return;
  ++edits_under_way_;
  tasks_.spawn(hand_over_edits(std::move(edits)));
}

os::Task<> LedgerFeed::hand_over_edits(ledger::HandOver edits) {
  co_await ledger::HandOver::send(std::move(edits), host_.loop, client_);
  for (;;) {
    const os::Outcome<> heard_back = co_await os::attempt(follower_.confirm());
    if (heard_back) break;
  }
  log::info("gave the new ledger the edits that it lacked");
  --edits_under_way_;
  round_done_.notify();
}

os::Task<> LedgerFeed::wait_for_lost_edits() {
  for (const os::Time deadline = host_.loop.now() + kRefreshTime; edits_under_way_ > 0;) {
    if (!co_await round_done_.wait_until(deadline))
      fail(Cause::kUnavailable, "this gateway is giving the new ledger its edits; try again");
  }
}

std::vector<os::Address> LedgerFeed::seeds() const {
  std::vector<os::Address> heard;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    const bool reports = recorder.up() || host_.loop.now() - recorder.last_heard < kSilence;
    if (reports && recorder.follows_ledger) heard.push_back(recorder.info.address());
  }
  return heard;
}

ledger::NameWitnesses::Reply LedgerFeed::witnesses() const {
  std::set<os::Address> named = recalled_witnesses_;
  const bool is_established = keepers().established();
  if (is_established) {
    for (const protocol::RecorderInfo& seat : keepers().seats()) named.insert(seat.address());
  }
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (named.size() >= kMostWitnesses) break;
    const uint64_t origin =
        index_.member(id).joined() ? loaded_lineage_.origin() : recorder.usage.admitted_to();
    if (origin != 0 && !recorder.fenced && !recorder.is_given_up() &&
        (is_established || origin != keepers().lineage().origin()))
      named.insert(recorder.info.address());
  }
  ledger::NameWitnesses::Reply reply;
  reply.mutable_recorders()->Assign(named.begin(), named.end());
  return reply;
}

bool LedgerFeed::hears_every_witness() const {
  const std::vector<os::Address> heard = seeds();
  return std::ranges::all_of(witnesses().recorders(), [&](const os::Address& witness) {
    return std::ranges::count(heard, witness) > 0;
  });
}

// Whether they seem to be emptied members of the noted ledger, with none of its rows. A gateway
// that has those rows hands them over instead, and a rebuild is an operator's word to do without.
bool LedgerFeed::may_have_replaced_noted(const ledger::Keepers& others) const {
  const auto is_at_member = [this](const protocol::RecorderInfo& seat) {
    return index_.admitted().contains(seat.address());
  };
  const auto was_keeper = [this](const protocol::RecorderInfo& seat) {
    return std::ranges::count(keepers().seats(), seat.id(), &protocol::RecorderInfo::id) > 0;
  };
  return !recalled_witnesses_.empty() && keepers().established() &&
         others.lineage().rebuilds() == 0 && std::ranges::any_of(others.seats(), is_at_member) &&
         std::ranges::none_of(others.seats(), was_keeper);
}

// An admission in the note may have lapsed, so the keepers get their time to answer first.
uint64_t LedgerFeed::admitting_origin() const {
  const bool has_only_note = !has_heard_ledger_ && host_.loop.now() >= started_ + kSilence;
  return is_loaded() || has_only_note ? loaded_lineage_.origin() : 0;
}

bool LedgerFeed::is_in_touch() const {
  return is_loaded() && follower_.confirmed_at() > host_.loop.now() - kSilence;
}

protocol::LedgerClock LedgerFeed::clock() const {
  protocol::LedgerClock clock;
  clock.set_entry(follower_.entry());
  clock.set_time_ms(follower_.time_ms());
  const int64_t own_unix_ms = host_.loop.unix_ms();
  const bool is_wrong =
      is_in_touch() && std::abs(follower_.unix_ms() - own_unix_ms) > protocol::kCalendarToleranceMs;
  clock.set_unix_ms(is_wrong ? follower_.unix_ms() : own_unix_ms);
  return clock;
}

// An election would be over by now, and nothing has happened that may bring a quorum back.
bool LedgerFeed::is_hopeless() const {
  const os::Time lately = host_.loop.now() - kSilence;
  return follower_.confirmed_at() < lately && index_.fleet().paused_at() < lately &&
         index_.recorders_advanced_at() < lately;
}

os::Task<> LedgerFeed::confirm(os::Duration timeout) {
  if (is_hopeless()) timeout = std::min(timeout, kHopelessTime);
  const os::Time deadline = host_.loop.now() + timeout;
  const os::Outcome<> confirmed = co_await os::attempt(follower_.confirm(timeout));
  if (!confirmed) {
    trouble_ = confirmed.error().what();
    throw Error(confirmed.error());
  }
  co_await wait_for_doubts(deadline);
  settled_snapshot_ = index_.marks().snapshot();
}

os::Task<protocol::AsOf> LedgerFeed::refresh() {
  const os::Outcome<> confirmed = co_await os::attempt(confirm(kRefreshTime));
  const os::Outcome<> has_edits = co_await os::attempt(wait_for_lost_edits());
  protocol::AsOf as_of;
  as_of.set_version(version());
  if (!has_edits || index_.yet_to_be_upgraded() != nullptr) co_return as_of;
  as_of.set_confirmed(static_cast<bool>(confirmed));
  if (confirmed || !is_loaded() || follower_.confirmed_at() == os::Time::min()) co_return as_of;
  // A snapshot does not name purges, so until its doubts are settled a purged mark looks new. So
  // does one that a slow recorder has reported since.
  const Marks& marks = index_.marks();
  if ((marks.doubts().empty() && last_round_done_ == rounds_begun_) ||
      (settled_snapshot_ == marks.snapshot() && !may_show_marks_with_no_row(marks)))
    as_of.set_stale_ms((host_.loop.now() - follower_.confirmed_at()) / 1ms + 1);
  co_return as_of;
}

os::Task<bool> LedgerFeed::upholds(protocol::AsOf& as_of, uint64_t ends_before, int tries) {
  if (!as_of.confirmed()) co_return true;
  const os::Outcome<> settled =
      co_await os::attempt(wait_for_doubts(host_.loop.now() + kRefreshTime));
  if (settled && unexpected_ends_ == ends_before) co_return true;
  if (settled && tries < kTriesToConfirm) co_return false;
  as_of.set_confirmed(false);
  co_return true;
}

os::Task<> LedgerFeed::reach(uint64_t entry) {
  co_await follower_.reach(entry, kFreshReportTime);
  co_await wait_for_doubts(host_.loop.now() + kFreshReportTime);
}

os::Task<std::vector<format::Tombstone>> LedgerFeed::read_purges(MarkId first, MarkId last,
                                                                 size_t limit) {
  return ledger::read_purges(client_, first, last, limit, kPurgesTime);
}

os::Task<> LedgerFeed::wait_for_doubts(os::Time deadline) {
  const uint64_t round = rounds_begun_ + (index_.marks().doubts().empty() ? 0 : 1);
  while (last_round_done_ < round) {
    round_wanted_.notify();
    if (!co_await round_done_.wait_until(deadline))
      fail(Cause::kUnavailable, "this gateway is still reading the ledger; try again");
  }
}

os::Task<> LedgerFeed::keep_settling_doubts() {
  const std::set<MarkId>& doubts = index_.marks().doubts();
  for (;;) {
    co_await round_wanted_.wait_for(kDoubtPause);
    if (!is_loaded() || (doubts.empty() && last_round_done_ == rounds_begun_)) continue;
    ++rounds_begun_;
    const std::vector<MarkId> doubted(doubts.begin(), doubts.end());
    for (const MarkId& id : doubted) index_.end_doubt(id);
    const os::Outcome<> settled = co_await os::attempt(settle(doubted));
    if (settled) {
      last_round_done_ = rounds_begun_;
      round_done_.notify();
    } else {
      for (const MarkId& id : doubted) index_.doubt(id);
    }
  }
}

os::Task<> LedgerFeed::settle(std::vector<MarkId> doubted) {
  const auto is_settled = [this](const MarkId& id) {
    Mark spare;
    const Mark* mark = index_.marks().peek(id, spare);
    return mark == nullptr || is_beyond_doubt(*mark);
  };
  while (!doubted.empty()) {
    const size_t rest = doubted.size() - std::min(doubted.size(), kDoubtsInRead);
    std::vector<MarkId> some(doubted.begin() + rest, doubted.end());
    doubted.resize(rest);
    std::erase_if(some, is_settled);
    if (some.empty()) continue;
    const ledger::Ends read = co_await ledger::read_ends(client_, some);
    co_await recognise(read.perhaps_purged);
    const std::vector<format::Tombstone>& ends = read.tombstones;
    unexpected_ends_ += std::ranges::count_if(ends, [&](const format::Tombstone& end) {
      const Mark* mark = index_.marks().find(MarkId(end.mark()));
      return mark != nullptr && mark->purge() == nullptr &&
             (end.hold().empty() || mark->ending(HoldId(end.hold())) == nullptr);
    });
    index_.hear_ends(some, ends);
  }
}

os::Task<> LedgerFeed::recognise(std::vector<MarkId> perhaps_purged) {
  ledger::Change change;
  for (const MarkId& id : perhaps_purged) {
    const Mark* mark = index_.marks().find(id);
    if (mark == nullptr || mark->holds.empty() || mark->standing || mark->binning) continue;
    ledger::MarkRow& found = *change.mutable_recognise()->add_marks();
    found.mutable_mark()->set_id(id.bytes());
    const Timing timing = timed_by_holders(*mark, {host_.loop.now(), clock()});
    if (timing.age_ms) found.set_age_ms(*timing.age_ms);
  }
  if (!change.has_recognise()) co_return;
  const ledger::Client::Changed changed = co_await client_.change(change.SerializeAsString());
  co_await follower_.reach(changed.entry);
  unexpected_ends_ += std::ranges::count_if(change.recognise().marks(), [&](const auto& found) {
    const Mark* mark = index_.marks().find(MarkId(found.mark().id()));
    return mark != nullptr && mark->is_binned();
  });
}

}  // namespace tickrec::gateway
