#include "ledger/judge.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include "ledger/judging.hpp"
#include "ledger/row_value.hpp"
#include "protocol/quotas.hpp"
#include "protocol/restored_edits.hpp"

namespace tickrec::ledger {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint64_t kBinTimeMs = 1'000'000;
const MarkId kMark("0123456789");

protocol::RecorderInfo recorder(char name, const std::string& address = "") {
  protocol::RecorderInfo info;
  info.set_id(Bytes(RecorderId::kSize, name));
  info.set_machine(std::string(1, name));
  info.set_address(address.empty() ? info.machine() + ":1" : address);
  return info;
}

Change joining(const protocol::RecorderInfo& info) {
  Change change;
  *change.mutable_join()->mutable_recorder() = info;
  return change;
}

Change setting(const std::string& key, const std::string& text) {
  Change change;
  change.mutable_edit()->set_mark(kMark.bytes());
  Edit::Value& value = *change.mutable_edit()->add_values();
  value.set_key(key);
  value.set_value(text);
  return change;
}

Change blindly(Change edit, uint64_t received_ms = 0) {
  edit.mutable_edit()->set_blind_since_ms(received_ms);
  return edit;
}

Change releasing(bool purge = false) {
  Change change;
  change.mutable_release()->add_marks(kMark.bytes());
  change.mutable_release()->set_purge(purge);
  return change;
}

Change restoring() {
  Change change;
  change.mutable_restore()->add_marks(kMark.bytes());
  return change;
}

Change purging_early() {
  Change change;
  change.mutable_purge_early()->add_marks(kMark.bytes());
  return change;
}

Change draining(char name, MemberRow::State state) {
  Change change;
  change.mutable_set_drain()->set_recorder(recorder(name).id());
  change.mutable_set_drain()->set_state(state);
  return change;
}

Change enrolling(char hold = 'h') {
  Change change;
  MarkRow& mark = *change.mutable_enrol()->add_marks();
  mark.mutable_mark()->set_id(kMark.bytes());
  mark.add_windows()->mutable_hold()->set_id(Bytes(HoldId::kSize, hold));
  return change;
}

format::Fact old_fact(const MarkId& mark, const std::string& key, const std::string& value,
                      uint64_t counter, const Bytes& id) {
  format::Fact fact;
  fact.set_mark(mark.bytes());
  fact.set_key(key);
  fact.set_value(value);
  fact.set_counter(counter);
  fact.set_id(id);
  return fact;
}

// One change to an entry.
struct Bench {
  Bench() { make(enrolling()); }

  Answer make(Change change, std::optional<uint64_t> seen = {}) {
    change.set_seen(seen.value_or(context.entry));
    ++context.entry;
    return parse_row<Answer>(judge(table, context, change.SerializeAsString()));
  }
  Answer::Refusal refusal_of(const Change& change, std::optional<uint64_t> seen = {}) {
    return make(change, seen).refusal();
  }
  void pass(uint64_t ms) {
    context.time_ms += ms;
    for (int tick = 0; tick < 3; ++tick) {
      ++context.entry;
      on_tick(table, context);
    }
  }
  void join_with_old_folder(char name, std::string_view others) {
    Change change = joining(recorder(name));
    change.mutable_join()->set_has_old_records(true);
    for (const char other : others) *change.mutable_join()->add_others() = recorder(other);
    make(change);
  }
  void import_from(char name, const std::vector<format::Fact>& facts, bool last = true) {
    Change change;
    change.mutable_old_records()->set_recorder(recorder(name).id());
    change.mutable_old_records()->mutable_facts()->Add(facts.begin(), facts.end());
    change.mutable_old_records()->set_last(last);
    EXPECT_EQ(refusal_of(change), Answer::NONE);
  }
  std::vector<std::string> history() const {
    std::vector<std::string> values;
    for (const auto& [key, edit] : rows.under<EditRow>(edits_prefix(kMark)))
      values.push_back(edit.value());
    return values;
  }
  MemberRow member(char name) const {
    return rows.get<MemberRow>(member_key(RecorderId(recorder(name).id()))).value_or(MemberRow());
  }
  bool is_binned() const { return rows.has(bin_key(kMark)); }
  bool is_purged() const { return rows.has(purge_key(kMark)); }

  const Rows none{};
  Table table{none};
  TypedTable rows{table};
  Context context{.unix_ms = 1000, .bin_time_ms = kBinTimeMs};
};

struct Judge : ::testing::Test, Bench {};

TEST_F(Judge, RefusesAnEditOnlyIfItsOwnKeyHasChanged) {
  const uint64_t seen = context.entry;
  make(setting("status", "open"));
  EXPECT_EQ(refusal_of(setting("status", "fixed"), seen), Answer::CHANGED);
  EXPECT_EQ(refusal_of(setting("owner", "ana"), seen), Answer::NONE);
  EXPECT_THAT(history(), ElementsAre("open", "ana"));
}

TEST_F(Judge, RefusesALateEditThoughItsOldValueIsBack) {
  make(setting("status", "open"));
  Change late = setting("status", "fixed");
  late.mutable_edit()->mutable_values(0)->set_was("open");
  const uint64_t seen = context.entry;
  for (const char* status : {"fixed", "open"}) make(setting("status", status));
  EXPECT_EQ(refusal_of(late, seen), Answer::CHANGED);
  EXPECT_EQ(refusal_of(late), Answer::NONE);
}

TEST_F(Judge, RefusesAVersionThatItNeverMade) {
  EXPECT_EQ(refusal_of(setting("status", "fixed"), context.entry + 2), Answer::CHANGED);
}

TEST_F(Judge, PutsNoEditBeforeOneThatAnotherLeaderTimed) {
  const uint64_t seen = context.entry;
  Change first = blindly(setting("status", "open"));
  first.mutable_edit()->set_timed_at(seen);
  make(first);
  context.steady_since = seen;
  EXPECT_EQ(refusal_of(blindly(setting("status", "fixed")), seen), Answer::NONE);
  context.steady_since = seen + 1;
  EXPECT_EQ(refusal_of(blindly(setting("status", "closed")), seen), Answer::CHANGED);
}

TEST_F(Judge, PutsABlindEditBeforeAnotherThatOvertookIt) {
  const uint64_t seen = context.entry;
  make(blindly(setting("status", "open")));
  EXPECT_EQ(refusal_of(blindly(setting("status", "fixed")), seen), Answer::NONE);
  EXPECT_THAT(history(), ElementsAre("fixed", "open"));
}

TEST_F(Judge, NeverPutsOneBeforeAnEditThatRestedOnWhatItSaw) {
  const uint64_t seen = context.entry;
  make(setting("owner", "ana"));
  EXPECT_EQ(refusal_of(blindly(setting("owner", "bo")), seen), Answer::CHANGED);
}

TEST_F(Judge, NorBeforeAnOlderOneThatItsSenderMayHaveGivenUp) {
  const uint64_t seen = context.entry;
  make(blindly(setting("status", "fixed")));
  EXPECT_EQ(refusal_of(blindly(setting("status", "open"), 1000), seen), Answer::CHANGED);
}

TEST_F(Judge, GivesARepeatTheFirstAnswerForAnHour) {
  Change release = releasing();
  release.set_request("one");
  const Answer first = make(release);
  make(restoring());
  pass(kAnswerMemory.count() - 1);
  EXPECT_EQ(make(release).version(), first.version());
  EXPECT_FALSE(is_binned());
  pass(1);
  EXPECT_THAT(table.scan(kJudgeRows, end_of(kJudgeRows), 1), IsEmpty());
}

TEST_F(Judge, TakesNoChangeOfARevokedOrExpiredToken) {
  Change release = releasing();
  release.set_token_id("stolen");
  release.set_token_expires_unix_ms(context.unix_ms);
  EXPECT_EQ(refusal_of(release), Answer::TOKEN_EXPIRED);
  release.set_token_expires_unix_ms(context.unix_ms + 1);
  Change revocation;
  revocation.mutable_revoke()->add_token_ids("stolen");
  make(revocation);
  EXPECT_EQ(refusal_of(release), Answer::TOKEN_REVOKED);
  context.proposer_token = "stolen";
  EXPECT_EQ(refusal_of(releasing()), Answer::TOKEN_REVOKED);
  EXPECT_FALSE(is_binned());
}

TEST_F(Judge, KeepsAMarkThatWasEditedAfterItsReleaseWasAskedFor) {
  const uint64_t seen = context.entry;
  make(setting("status", "open"));
  for (const bool purge : {false, true})
    EXPECT_THAT(make(releasing(purge), seen).changed(), ElementsAre(0));
  EXPECT_FALSE(is_binned() || is_purged());
}

TEST_F(Judge, LetsAProofStopOnlyAReleaseThatAsksAboutProofs) {
  const uint64_t seen = context.entry;
  make(setting("proof", "verified"));
  Change by_proof = releasing();
  by_proof.mutable_release()->set_heeds_proofs(true);
  EXPECT_THAT(make(by_proof, seen).changed(), ElementsAre(0));
  EXPECT_THAT(make(releasing(), seen).changed(), IsEmpty());
}

TEST_F(Judge, PassesOverAProofThatIsOvertakenOrOfAReleasedMarkAndStoresTheRest) {
  const auto proving = [](const char* proof, char other) {
    Change change;
    for (const Bytes& mark : {kMark.bytes(), Bytes(MarkId::kSize, other)})
      (*change.mutable_prove()->add_edits() = setting("proof", proof).edit()).set_mark(mark);
    return change;
  };
  const auto proofs_of = [this](const MarkId& mark) {
    return rows.under<EditRow>(edits_prefix(mark)).size();
  };
  const uint64_t seen = context.entry;
  make(setting("proof", "verified"));
  EXPECT_EQ(make(proving("verified", '1'), seen).refusal(), Answer::NONE);
  make(releasing());
  EXPECT_EQ(make(proving("diverged", '2')).refusal(), Answer::NONE);
  EXPECT_EQ(proofs_of(kMark), 1U);
  for (const char other : {'1', '2'}) EXPECT_EQ(proofs_of(MarkId(Bytes(MarkId::kSize, other))), 1U);
}

TEST_F(Judge, PurgesOnlyAfterAWholeStayInTheBinWhateverTheCalendarSays) {
  make(setting("owner", "ana"));
  make(releasing());
  EXPECT_EQ(refusal_of(setting("owner", "bo")), Answer::RELEASED);
  pass(kBinTimeMs - 1);
  make(restoring());
  make(releasing());
  context.unix_ms += 1000 * kBinTimeMs;
  pass(kBinTimeMs - 1);
  EXPECT_THAT(history(), ElementsAre("ana"));
  pass(1);
  EXPECT_TRUE(is_purged());
  EXPECT_THAT(history(), IsEmpty());
  EXPECT_THAT(make(restoring()).purged(), ElementsAre(0));
  make(enrolling());
  EXPECT_FALSE(rows.has(mark_key(kMark)));
}

TEST_F(Judge, LetsNoLateRequestUndoARestoreOrARelease) {
  const uint64_t before_all = context.entry;
  make(restoring());
  EXPECT_THAT(make(releasing(), before_all).changed(), ElementsAre(0));
  make(releasing());
  const uint64_t in_bin = context.entry;
  make(restoring());
  make(purging_early(), in_bin);
  make(releasing());
  make(purging_early(), in_bin);
  EXPECT_THAT(make(restoring(), in_bin).changed(), ElementsAre(0));
  const uint64_t before_repeat = context.entry;
  make(releasing());
  EXPECT_THAT(make(restoring(), before_repeat).changed(), ElementsAre(0));
  EXPECT_TRUE(is_binned());
  make(purging_early());
  EXPECT_TRUE(is_purged());
}

TEST_F(Judge, RestoresTheBinAfterARebuild) {
  make(releasing());
  context.rebuilt_after = context.entry;
  make(purging_early());
  pass(2 * kBinTimeMs);
  EXPECT_FALSE(is_binned() || is_purged());
  make(releasing());
  pass(kBinTimeMs);
  EXPECT_TRUE(is_purged());
}

TEST_F(Judge, TakesReleasesWhenItIsFull) {
  context.is_full = true;
  EXPECT_EQ(refusal_of(setting("owner", "ana")), Answer::FULL);
  EXPECT_EQ(refusal_of(releasing(true)), Answer::NONE);
}

TEST_F(Judge, StoresNoRefusalOnceItIsOverfull) {
  context.is_full = context.is_overfull = true;
  Change change = setting("owner", "ana");
  change.set_request("0123456789abcdef");
  EXPECT_EQ(refusal_of(change), Answer::FULL);
  context.is_full = context.is_overfull = false;
  EXPECT_EQ(refusal_of(change), Answer::NONE);
}

TEST_F(Judge, TakesWideningsWhenItIsFull) {
  context.is_full = true;
  Change change = enrolling();
  EXPECT_EQ(refusal_of(change), Answer::FULL);
  MarkRow& mark = *change.mutable_enrol()->mutable_marks(0);
  mark.mutable_windows(0)->mutable_hold()->set_purpose(format::Hold::WIDENED);
  context.is_overfull = true;
  EXPECT_EQ(refusal_of(change), Answer::FULL);
  context.is_overfull = false;
  EXPECT_EQ(refusal_of(change), Answer::NONE);
  EXPECT_TRUE(rows.has(mark_key(kMark)));
}

// A full ledger forgets after a thousand what another forgets after a million.
TEST_F(Judge, NeverEnrolsAMarkThatWasPurgedLongAgo) {
  make(releasing(true));
  for (int i = 0; i < 1100; ++i) {
    Change other = releasing(true);
    other.mutable_release()->set_marks(0, fmt::format("{:010}", i));
    ASSERT_EQ(refusal_of(other), Answer::NONE);
  }
  context.is_full = true;
  pass(1);
  context.is_full = false;
  make(enrolling());
  EXPECT_FALSE(rows.has(mark_key(kMark)));
}

struct ForgottenPurge : Judge {
  ForgottenPurge() {
    make(releasing(true));
    context.ends_kept = 0;
    pass(1000);
    context.ends_kept = UINT64_MAX;
  }
};

TEST_F(ForgottenPurge, PutsItsMarkInTheBinWhereOnlyAPersonCanEndIt) {
  make(enrolling());
  make(purging_early());
  pass(2 * kBinTimeMs);
  context.rebuilt_after = context.entry;
  pass(1);
  EXPECT_TRUE(is_binned());
  make(restoring());
  make(enrolling());
  EXPECT_FALSE(is_binned());
  EXPECT_EQ(rows.get<MarkRow>(mark_key(kMark)).value_or(MarkRow()).windows_size(), 1);
}

// An open bug: see journal/bugs/old-disk-revives-forgotten-purge.md.
TEST_F(ForgottenPurge, DISABLED_DoesNotComeBackFromAnOldDisk) {
  make(enrolling());
  EXPECT_FALSE(is_binned());
}

TEST_F(ForgottenPurge, IsMadeAgainByAnOrdinaryRelease) {
  make(enrolling());
  make(releasing());
  pass(kBinTimeMs);
  EXPECT_TRUE(rows.has(purge_key(kMark)));
}

TEST_F(ForgottenPurge, IsNotHeldAgainstAMarkThatWasMadeSince) {
  Change change = enrolling();
  change.mutable_enrol()->mutable_marks(0)->set_age_ms(999);
  make(change);
  EXPECT_FALSE(is_binned());
}

TEST_F(Judge, TakesEachJoinOfABatchAsItWouldAlone) {
  for (const char name : {'a', 'b'}) make(joining(recorder(name)));
  Change end;
  end.mutable_admit()->set_ends_set_up(true);
  end.mutable_admit()->add_addresses("f:1");
  make(end);
  Change batch;
  for (const auto& info : {recorder('a', "f:1"), recorder('c', "b:1"), recorder('d', "b:1"),
                           recorder('e'), recorder('f')})
    *batch.mutable_joins()->add_joins()->mutable_recorder() = info;
  EXPECT_EQ(refusal_of(batch), Answer::NONE);
  EXPECT_EQ(member('a').recorder().address(), "a:1");
  for (const char displaced : {'b', 'c'}) EXPECT_TRUE(member(displaced).absent());
  for (const char name : {'a', 'd', 'f'})
    EXPECT_TRUE(member(name).joined() && !member(name).absent());
  EXPECT_FALSE(member('e').joined());
}

TEST_F(Judge, InUseLetsAnEmptyRecorderJoinOnlyAtAMembersAddressOrOnAnOperatorsWord) {
  make(joining(recorder('a')));
  Change end;
  end.mutable_admit()->set_ends_set_up(true);
  make(end);
  end.mutable_admit()->add_addresses("b:1");
  make(end);
  Change join = joining(recorder('b'));
  EXPECT_EQ(refusal_of(join), Answer::NOT_ADMITTED);
  join.mutable_join()->set_admitted(true);
  EXPECT_EQ(refusal_of(join), Answer::NONE);

  for (const char name : {'a', 'b'}) make(draining(name, MemberRow::LOST));
  pass(3'600'000);
  EXPECT_EQ(refusal_of(joining(recorder('c', "a:1"))), Answer::NONE);
  pass(24 * uint64_t{3'600'000});
  EXPECT_EQ(refusal_of(joining(recorder('d', "a:1"))), Answer::NONE);
  EXPECT_EQ(refusal_of(joining(recorder('e', "b:1"))), Answer::NOT_ADMITTED);
}

TEST_F(Judge, PutsEditsThatARebuildLostBeforeThoseMadeSinceWhateverTheCalendars) {
  Bench lost;
  for (const auto& [owner, unix_ms] : {std::pair("ana", 9000), std::pair("bo", 8000)}) {
    lost.context.unix_ms = unix_ms;
    lost.make(setting("owner", owner));
  }
  context.origin = 7;
  context.rebuilt_after = context.entry = 5000;
  make(setting("owner", "cy"));
  Change change;
  change.mutable_absorb()->set_origin(context.origin);
  for (const auto& [key, value] : lost.table.scan(kEditRows, end_of(kEditRows), SIZE_MAX))
    *change.mutable_absorb()->add_rows() = to_row(key, value);
  for (int copy = 0; copy < 2; ++copy) make(change);
  EXPECT_THAT(history(), ElementsAre("ana", "bo", "cy"));
}

Change recovering(const std::string& key, const std::string& text, uint64_t as_of_unix_ms) {
  Change change = setting(key, text);
  change.mutable_edit()->set_nonce(protocol::nonce_to_restore(kMark.view(), as_of_unix_ms));
  return change;
}

Change absorbing_edits(const Bench& other, uint64_t origin) {
  Change change;
  change.mutable_absorb()->set_origin(origin);
  for (const auto& [key, value] : other.table.scan(kEditRows, end_of(kEditRows), SIZE_MAX))
    *change.mutable_absorb()->add_rows() = to_row(key, value);
  return change;
}

// A backup had "open".
void edit_three_times(Bench& ledger) {
  for (const char* status : {"open", "ignored", "fixed"}) {
    ledger.context.unix_ms += 1000;
    ledger.make(setting("status", status));
  }
}

TEST(Absorb, ARecoveredValueIsOnlyAsRecentAsItsBackupWhicheverLedgerWins) {
  for (const bool recovered_one_wins : {true, false}) {
    Bench live, recovered;
    edit_three_times(live);
    recovered.context.unix_ms = live.context.unix_ms + 9000;
    recovered.make(recovering("status", "open", live.context.unix_ms - 2000));
    Bench& winner = recovered_one_wins ? recovered : live;
    const Change change = absorbing_edits(recovered_one_wins ? live : recovered, 7);
    for (int copy = 0; copy < 2; ++copy) winner.make(change);
    EXPECT_THAT(winner.history(), ElementsAre("open", "ignored", "fixed"));
  }
}

TEST(Absorb, AnEditThatARebuildLostOutranksAnOlderValueThatWasRecoveredSince) {
  for (const bool is_edited_since : {false, true}) {
    Bench lost, rebuilt;
    edit_three_times(lost);
    rebuilt.context.origin = 7;
    rebuilt.context.rebuilt_after = rebuilt.context.entry = 5000;
    rebuilt.make(recovering("status", "open", lost.context.unix_ms - 2000));
    if (is_edited_since) rebuilt.make(setting("status", "duplicate"));
    rebuilt.make(absorbing_edits(lost, 7));
    const std::vector<std::string> history = rebuilt.history();
    EXPECT_EQ(history.back(), is_edited_since ? "duplicate" : "fixed");
    rebuilt.make(absorbing_edits(lost, 7));
    EXPECT_EQ(rebuilt.history(), history);
  }
}

Change absorbing_a_release(bool purge) {
  Bench other;
  other.make(releasing(purge));
  Change change;
  change.mutable_absorb()->set_origin(7);
  for (const BytesView prefix : {kBinRows, kPurgeRows, kMarkRows}) {
    for (const auto& [key, value] : other.table.scan(prefix, end_of(prefix), SIZE_MAX))
      *change.mutable_absorb()->add_rows() = to_row(key, value);
  }
  return change;
}

TEST(Absorb, KeepsAReleaseOfALedgerThatWasFoundedApartAndDestroysNothing) {
  for (const bool purge : {false, true}) {
    Bench own;
    own.make(absorbing_a_release(purge));
    own.pass(2 * kBinTimeMs);
    EXPECT_TRUE(own.rows.has(bin_key(kMark)));
    own.make(restoring());
    own.make(absorbing_a_release(purge));  // Each of its keepers hands it over.
    EXPECT_FALSE(own.rows.has(bin_key(kMark)) || own.rows.has(purge_key(kMark)));
  }
}

TEST_F(Judge, NeverEnrolsAWithdrawnHoldAgain) {
  Change change;
  format::Tombstone& withdrawal = *change.mutable_enrol()->add_withdrawals();
  withdrawal.set_mark(kMark.bytes());
  withdrawal.set_hold(Bytes(HoldId::kSize, 'h'));
  make(change);
  for (const char hold : {'h', 'i'}) make(enrolling(hold));
  const MarkRow row = rows.get<MarkRow>(mark_key(kMark)).value_or(MarkRow());
  ASSERT_EQ(row.windows_size(), 1);
  EXPECT_EQ(row.windows(0).hold().id()[0], 'i');
}

TEST_F(Judge, LetsAFolderJoinAtAnotherAddressOnlyAfterAMove) {
  make(joining(recorder('a')));
  EXPECT_EQ(refusal_of(joining(recorder('a', "drill:1"))), Answer::AT_ANOTHER_ADDRESS);
  Change move;
  move.mutable_move()->set_recorder(recorder('a').id());
  move.mutable_move()->set_address("drill:1");
  make(move);
  EXPECT_EQ(refusal_of(joining(recorder('a', "drill:1"))), Answer::NONE);
  EXPECT_EQ(refusal_of(joining(recorder('a'))), Answer::AT_ANOTHER_ADDRESS);
  make(joining(recorder('b', "drill:1")));
  EXPECT_TRUE(member('a').absent());
}

TEST_F(Judge, TakesOnlyOneOfTwoDrainsThatTogetherLeaveTooFew) {
  for (const char name : {'a', 'b', 'c', 'd'}) make(joining(recorder(name)));
  const uint64_t seen = context.entry;
  EXPECT_EQ(refusal_of(draining('a', MemberRow::DRAINING), seen), Answer::NONE);
  EXPECT_EQ(refusal_of(draining('b', MemberRow::DRAINING), seen), Answer::TOO_FEW_MACHINES);
}

TEST_F(Judge, DoesNotFinishADrainThatWasUndone) {
  for (const char name : {'a', 'b', 'c', 'd'}) make(joining(recorder(name)));
  make(draining('a', MemberRow::DRAINING));
  const uint64_t first_drain = context.entry;
  for (const auto state : {MemberRow::ACTIVE, MemberRow::DRAINING}) {
    make(draining('a', state));
    EXPECT_EQ(refusal_of(draining('a', MemberRow::DRAINED), first_drain), Answer::CHANGED);
  }
}

TEST_F(Judge, ChangesNoMarkUntilEveryOldFolderIsImportedOrGivenUp) {
  join_with_old_folder('a', "b");
  import_from('a', {});
  EXPECT_EQ(refusal_of(releasing()), Answer::UPGRADING);
  join_with_old_folder('b', "ac");
  make(draining('c', MemberRow::LOST));
  EXPECT_EQ(refusal_of(setting("status", "open")), Answer::UPGRADING);
  import_from('b', {old_fact(kMark, "status", "fixed", UINT64_MAX, "x")});
  EXPECT_EQ(refusal_of(setting("status", "open")), Answer::NONE);
  EXPECT_THAT(history(), ElementsAre("fixed", "open"));

  join_with_old_folder('c', "d");
  EXPECT_EQ(refusal_of(setting("owner", "ana")), Answer::NONE);
}

TEST_F(Judge, LetsNoLatecomersTombstoneTakeAMarkThatIsInUse) {
  make(setting("status", "open"));
  join_with_old_folder('a', "");
  Change change;
  change.mutable_old_records()->set_recorder(recorder('a').id());
  change.mutable_old_records()->add_tombstones()->set_mark(kMark.bytes());
  change.mutable_old_records()->add_tombstones()->set_mark("9876543210");
  make(change);
  EXPECT_FALSE(is_purged());
  EXPECT_TRUE(rows.has(purge_key(MarkId("9876543210"))));
}

TEST(OldRecords, GiveOneResultInAnyOrder) {
  const std::string drain_key = "draining/" + to_hex(recorder('b').id());
  const std::vector<format::Fact> facts{old_fact(kMark, "status", "new", 1, "z"),
                                        old_fact(kMark, "status", "fixed", 2, "request1gateway1"),
                                        old_fact(kMark, "status", "open", 2, "request2gateway1"),
                                        old_fact(kMark, "status", "fixed", 3, "request1gateway2"),
                                        old_fact(MarkId(), drain_key, "yes", 1, "x"),
                                        old_fact(MarkId(), drain_key, "done", 1, "xx")};
  std::vector<size_t> order{0, 1, 2, 3, 4, 5};
  do {
    Bench bench;
    bench.join_with_old_folder('a', "b");
    for (int copy = 0; copy < 2; ++copy) {
      for (const size_t place : order) bench.import_from('a', {facts[place]}, false);
    }
    ASSERT_THAT(bench.history(), ElementsAre("new", "fixed", "open"));
    ASSERT_EQ(bench.member('b').state(), MemberRow::DRAINED);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(Judge, KeepsABoundedNumberOfQuotasAndRefusesALateChangeToOne) {
  const auto quota_of = [](const std::string& team, std::optional<uint32_t> weight) {
    Change change;
    change.mutable_set_quota()->mutable_quota()->set_team(team);
    if (weight) change.mutable_set_quota()->mutable_quota()->set_weight(*weight);
    return change;
  };
  const uint64_t before = context.entry;
  for (int team = 0; team < protocol::kMostQuotas; ++team)
    EXPECT_EQ(refusal_of(quota_of(std::to_string(team), 2), before), Answer::NONE);
  EXPECT_EQ(refusal_of(quota_of("7", 3), before), Answer::CHANGED);
  EXPECT_EQ(refusal_of(quota_of("", 3)), Answer::MALFORMED);
  EXPECT_EQ(refusal_of(quota_of("one more", 3)), Answer::FULL);
  EXPECT_EQ(refusal_of(quota_of("7", std::nullopt)), Answer::NONE);
  EXPECT_EQ(refusal_of(quota_of("one more", 3)), Answer::NONE);
  EXPECT_EQ(parse_row<protocol::Quotas>(*table.get(kQuotasKey)).quotas_size(),
            protocol::kMostQuotas);
}

TEST_F(Judge, TakesALaterLedgersEditsOnceAndNoneOfItsReleases) {
  pass(3'600'000);
  Bench other;
  other.context.entry = 5000;
  other.make(setting("owner", "ana"));
  other.make(releasing());
  Change change;
  for (const auto& [key, value] : other.table.scan("", "\xff", SIZE_MAX)) {
    protocol::LedgerRow& row = *change.mutable_absorb()->add_rows();
    row.set_key(key);
    row.set_value(value);
  }
  for (int copy = 0; copy < 2; ++copy) make(change);
  EXPECT_FALSE(is_binned());
  EXPECT_EQ(refusal_of(setting("owner", "bo")), Answer::NONE);
  EXPECT_THAT(history(), ElementsAre("ana", "bo"));
}

}  // namespace
}  // namespace tickrec::ledger
