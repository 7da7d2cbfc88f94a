#include "gateway/changes/editor.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "gateway/changes/revocation_quorum.hpp"
#include "gateway/changes/store_records.hpp"
#include "gateway/index/fresh_reports.hpp"
#include "gateway/index/timing.hpp"
#include "gateway/query/search.hpp"
#include "gateway/query/summaries.hpp"
#include "gateway/repair/repair_plan.hpp"
#include "protocol/mark_lookup.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::Drain;
using protocol::EditMark;

constexpr size_t kFactsOnMark = 1000;
// To allow for more would refuse the page's edits whenever one machine stays off after a power cut.
constexpr size_t kOldDisks = 1;

std::map<std::string, std::string> in_order(
    const google::protobuf::Map<std::string, std::string>& facts) {
  return {facts.begin(), facts.end()};
}

void check_fact(const std::string& key, const std::string& value) {
  const auto allowed = [](char letter) {
    return letter == '_' || (letter >= 'a' && letter <= 'z');
  };
  limits::check_bytes("the key", key.size(), limits::kNameBytes);
  if (key.empty() || !std::ranges::all_of(key, allowed)) {
    fail(Cause::kInvalid, "'{}' is not a key, which has only a to z and _", printable(key));
  }
  const bool is_name = key == "owner" || key == "status";
  limits::check_bytes("the " + key, value.size(),
                      is_name ? limits::kNameBytes : limits::kNoteBytes);
}

RecorderId find_recorder(const Index& index, const std::string& name) {
  // Once a drained recorder has stopped, only the cluster's facts know it.
  const Mark* cluster = index.marks().find(kCluster);
  if (cluster != nullptr && !cluster->fact(kDrainingKey + name).empty())
    return RecorderId::parse(name);
  std::vector<RecorderId> found;
  for (const auto& [id, recorder] : index.fleet().all()) {
    if (is_called(recorder.info, name)) found.push_back(id);
  }
  if (found.size() == 1) return found.front();
  fail(found.empty() ? Cause::kNotFound : Cause::kInvalid,
       "'{}' names {} recorders that this gateway has heard of; give an id or an address from "
       "'tickrec status'",
       printable(name), found.size());
}

size_t machines_without(const Index& index, const RecorderId& id) {
  std::set<std::string_view> others;
  for (const Recorder* other : index.fleet().ring()) {
    if (other->id != id) others.insert(other->info.machine());
  }
  return others.size();
}

void require_enough_without(const Index& index, const RecorderId& id) {
  const size_t others = machines_without(index, id);
  if (others >= index.copies()) return;
  fail(Cause::kRefused, "marks need {} machines, and only {} would be left; add a recorder first",
       index.copies(), others);
}

// In a split, each side may have a holder and enough machines to store an edit that the other
// cannot see. So the smaller side makes none.
void require_one_side(const FreshReports& reports, const Mark& mark) {
  if (reports.is_complete() || !reports.has_unheard_holder(mark)) return;
  const FreshReports::Sides sides = reports.sides();
  if (sides.here >= sides.away) return;
  fail(Cause::kUnavailable,
       "nothing was changed: {} of {} machines cannot be heard, and mark {} may be being edited "
       "there; "
       "see 'tickrec status'",
       sides.away, sides.here + sides.away, mark.id);
}

// The web page knows this refusal by its words, and offers to go on without `was`.
void require_all_edits(const FreshReports& reports, const MarkLocks::Claim& claim, const Mark& mark,
                       unsigned copies) {
  if (claim.is_sole && reports.is_complete_despite(kOldDisks)) return;
  std::string unheard = "machines that have been silent since another restarted";
  if (!reports.is_complete()) unheard = fmt::format("{} machines or more", copies);
  if (!claim.is_sole) unheard = "a holder and half the machines";
  fail(Cause::kUnavailable,
       "nothing was changed: {} cannot be heard, and may have a newer edit of mark {}; see "
       "'tickrec status'",
       unheard, mark.id);
}

// Refuses an edit that would replace a value which its maker has not seen.
void require_unchanged(const Mark& mark, const EditMark& edit) {
  for (const auto& [key, was] : in_order(edit.was())) {
    if (!edit.facts().contains(key))
      fail(Cause::kInvalid, "'was' names '{}', which is not being set", printable(key));
    const std::string_view now = mark.fact(key);
    if (now == was || now == edit.facts().at(key)) continue;
    const format::Fact* fact = mark.winning_fact(key);
    fail(Cause::kRefused, "meanwhile, {} has set the {} to '{}'",
         fact != nullptr ? printable(fact->by()) : "someone", key, printable(now));
  }
}

}  // namespace

// A fact's id starts with its request's nonce. A request that comes again, perhaps after someone
// else's later edit, finds its fact and stores that one again.
format::Fact Editor::new_fact(const MarkId& mark, const std::string& key, const std::string& value,
                              const std::string& by, uint64_t nonce) const {
  Bytes id;
  ByteWriter(id).fixed(nonce);
  uint64_t highest = 0;
  if (const Mark* known = index_.marks().find(mark)) {
    for (const KnownFact& fact : known->facts) {
      if (fact.record.key() == key && fact.record.id().starts_with(id)) return fact.record;
      highest = fact.record.counter();
    }
  }
  format::Fact fact;
  fact.set_id(id + host_.random.bytes(sizeof nonce));
  fact.set_mark(mark.bytes());
  fact.set_key(key);
  fact.set_value(value);
  // The time orders it after an edit that only silent recorders have.
  fact.set_counter(std::max<uint64_t>(highest + 1, std::max<int64_t>(clock_.close_unix_ms(), 0)));
  fact.set_by(by);
  fact.set_unix_ms(host_.loop.unix_ms());
  return fact;
}

os::Task<EditMark::Reply> Editor::edit(std::string by, EditMark request) {
  for (const auto& [key, value] : in_order(request.facts())) check_fact(key, value);
  if (request.nonce() == 0) request.set_nonce(host_.random());
  const MarkRef mark = co_await locator_.find_unreleased_mark(request.mark());
  const std::vector<MarkRef> marks(1, mark);
  co_await locks_.run_alone(marks, MarkLocks::Purpose::kEdit, request.nonce(),
                            store_edit(by, mark, request));
  EditMark::Reply reply;
  *reply.mutable_summary() = summarize(*mark);
  co_return reply;
}

// It must win over every edit that has been acknowledged, through any gateway.
os::Task<> Editor::store_edit(std::string by, MarkRef mark, const EditMark& request) {
  FreshReports reports(host_, index_);
  const MarkLocks::Claim& claim = locks_.claim_on(mark->id);
  co_await reports.ask_about(mark);
  // A holder may have missed an edit, and so may all who got their copies from it.
  if (!request.was().empty()) {
    co_await reports.ask_all();
    if (reports.is_complete() && !reports.is_complete_despite(kOldDisks))
      co_await reports.wait_for_stragglers();
  }
  if (claim.may_be_released) {
    co_await reports.ask_all();
    co_await reports.wait_for_stragglers();
  }
  reports.require_recent();
  if (const format::Tombstone* release = mark->release()) protocol::fail_released(*release);
  if (reports.holders_heard(*mark) == 0 && !reports.is_complete()) {
    fail(Cause::kUnavailable,
         "nothing was changed: no holder of mark {} answers, so its latest edits are unknown; see "
         "'tickrec status'",
         mark->id);
  }
  if (reports.holders_heard(*mark) > 0 && !claim.granted)
    fail(Cause::kUnavailable, "nothing was changed: the holders of mark {} were slow; try again",
         mark->id);
  if (claim.may_be_released && !reports.has_heard_all()) {
    fail(Cause::kUnavailable,
         "nothing was changed: a release of mark {} broke off, and a silent recorder may have "
         "stored it; see 'tickrec status'",
         mark->id);
  }
  require_one_side(reports, *mark);
  if (mark->facts.size() + request.facts().size() > kFactsOnMark) {
    fail(Cause::kInvalid, "a mark takes up to {} edits", kFactsOnMark);
  }
  require_unchanged(*mark, request);
  if (!request.was().empty()) require_all_edits(reports, claim, *mark, index_.copies());
  protocol::Append records;
  for (const auto& [key, value] : in_order(request.facts())) {
    *records.add_facts() = new_fact(mark->id, key, value, by, request.nonce());
  }
  co_await store_records(host_, index_, std::move(records), claim.until);
  // A report leaves out an edit that is not synced yet, so another change may have overlooked it.
  if (host_.loop.now() > claim.until) {
    fail(Cause::kUnavailable,
         "the edit of mark {} was slow to be stored, and another change may have overtaken it; try "
         "again",
         mark->id);
  }
}

os::Task<> Editor::set_cluster_fact(std::string key, std::string value, std::string by,
                                    uint64_t nonce) {
  protocol::Append records;
  *records.add_facts() = new_fact(kCluster, key, value, by, nonce != 0 ? nonce : host_.random());
  // Only most machines, or the cluster's key, can have let this through.
  const bool gives_up = key.starts_with(kDrainingKey) && value == protocol::kLost;
  os::Task<> storing = gives_up ? store_on_what_is_left(host_, index_, std::move(records))
                                : store_records(host_, index_, std::move(records));
  co_await storing;
  log::info("cluster changed", "key", key, "value", value, "by", by);
}

os::Task<protocol::RevokeToken::Reply> Editor::revoke(std::string by, std::string token_id) {
  co_await set_cluster_fact(protocol::kRevokedKey + token_id, "yes", std::move(by));
  co_return co_await spread_revocation(host_, index_, std::move(token_id));
}

protocol::Append Editor::forgettings() const {
  protocol::Append records;
  for (const auto& [id, value] : index_.unstored_forgettings())
    *records.add_facts() =
        new_fact(kCluster, protocol::kForgottenKey + id.hex(), value, "", host_.random());
  return records;
}

os::Task<Drain::Reply> Editor::drain(std::string by, Drain request) {
  const RecorderId id = find_recorder(index_, request.recorder());
  // Only "not yet" may come from the cache.
  if (const Drain::Reply cached = drain_progress(id);
      request.change() == Drain::NONE && cached.draining() && !cached.safe_to_stop())
    co_return cached;
  FreshReports reports(host_, index_);
  co_await reports.ask_all();
  if (!reports.is_complete() && !reports.has_most_that_are_up())
    fail(Cause::kUnavailable, "nothing was changed: this gateway's news is late; try again");
  if (!reports.has_heard(id)) co_await reports.wait_for_stragglers();
  const FreshReports::Sides sides = reports.sides();
  // In a split, one side must not undo the drain while the other calls the recorder safe to stop.
  // So the first takes half the machines, and the second more, with the recorder's own counted.
  const FreshReports::Sides with_it = reports.sides(id);
  if (request.change() == Drain::STOP && !reports.is_complete() && with_it.here < with_it.away) {
    fail(Cause::kUnavailable,
         "nothing was changed: {} of {} machines cannot be heard; see 'tickrec status'. Give up "
         "those that are dead with --lost, or start another recorder on an empty folder",
         with_it.away, with_it.here + with_it.away);
  }
  // Once it is retired, it may be forgotten at any time.
  const os::Address address = drain_progress(id).recorder().address();
  const bool was_at_work = index_.drain_state(id).empty();
  if (const std::optional<std::string> state = drain_state_after(id, request.change())) {
    co_await set_drain(id, *state, by, request.nonce());
    if (was_at_work && *state == protocol::kDraining) co_await undo_unless_enough_are_left(id, by);
  }
  Drain::Reply progress = drain_progress(id);
  // The other side of a split may have begun this drain, or undone it.
  const bool others_could_undo = with_it.away >= std::max<size_t>(with_it.here, index_.copies());
  if (!reports.has_heard(id) && (sides.here <= sides.away || others_could_undo)) {
    if (!progress.draining() && request.change() == Drain::NONE)
      fail(Cause::kUnavailable,
           "this gateway hears neither that recorder nor most others; see 'tickrec status'");
    progress.set_unheard(progress.unheard() || progress.safe_to_stop());
    progress.set_safe_to_stop(false);
  }
  // Gateways that never hear the recorder will need this one's word for it.
  if (progress.draining() && progress.safe_to_stop() &&
      index_.drain_state(id) != protocol::kDrained) {
    protocol::Append records;
    *records.add_facts() = protocol::finished(*index_.drain_fact(id));
    co_await store_records(host_, index_, std::move(records));
  }
  // One that cannot call out, as when its token has expired, still takes rooms' marks.
  if (const format::Fact* fact = index_.drain_fact(id);
      fact != nullptr && !address.empty() && !reports.has_heard(id)) {
    protocol::Append records;
    *records.add_facts() = *fact;
    co_await os::attempt(protocol::call(host_, address, records, kFreshReportTime));
  }
  co_return progress;
}

// A recorder that is off may come back while no gateway answers, and will then ask the others.
os::Task<> Editor::set_drain(RecorderId id, std::string state, std::string by, uint64_t nonce) {
  const std::string key = kDrainingKey + id.hex();
  co_await set_cluster_fact(key, std::move(state), std::move(by), nonce);
  const Recorder* recorder = index_.fleet().find(id);
  const Mark* cluster = index_.marks().find(kCluster);
  const format::Fact* fact = cluster != nullptr ? cluster->winning_fact(key) : nullptr;
  if (fact == nullptr || (recorder != nullptr && recorder->up())) co_return;
  protocol::Append records;
  *records.add_facts() = *fact;
  os::Group<os::Address, protocol::Append::Reply> calls(host_.loop);
  for (const auto& [other_id, other] : index_.fleet().all()) {
    if (other.up())
      calls.add(other.info.address(),
                protocol::call(host_, other.info.address(), records, kFreshReportTime));
  }
  while (co_await calls.next()) continue;
}

// Two drains may each have found enough machines without the other. Both are stored by now, so at
// least one sees that.
os::Task<> Editor::undo_unless_enough_are_left(RecorderId id, std::string by) {
  FreshReports reports(host_, index_);
  co_await reports.ask_all();
  if (machines_without(index_, id) >= index_.copies()) co_return;
  co_await set_drain(id, "", std::move(by), 0);
  fail(Cause::kRefused,
       "marks need {} machines, and with another drain that began just now too few would be left; "
       "try one at a time",
       index_.copies());
}

std::optional<std::string> Editor::drain_state_after(const RecorderId& id,
                                                     Drain::Change change) const {
  const Recorder* recorder = index_.fleet().find(id);
  const bool up = recorder != nullptr && recorder->up();
  const std::string_view state = index_.drain_state(id);
  const bool over = !up && (state == protocol::kDrained || state == protocol::kLost);
  if (change == Drain::STOP) return "";
  if (change == Drain::NONE || over) return std::nullopt;
  if (change == Drain::LOST) {
    if (up) fail(Cause::kRefused, "that recorder is up, so it is not lost; drain it instead");
    return protocol::kLost;
  }
  require_enough_without(index_, id);
  return protocol::kDraining;
}

Drain::Reply Editor::drain_progress(const RecorderId& id) const {
  const Recorder* recorder = index_.fleet().find(id);
  const std::string_view state = index_.drain_state(id);
  Drain::Reply reply;
  reply.mutable_recorder()->set_id(id.bytes());
  reply.set_draining(!state.empty());
  if (recorder != nullptr) {
    *reply.mutable_recorder() = recorder->info;
    const size_t reported = std::ranges::count_if(recorder->marks, [&](const MarkId& mark) {
      return !is_safe_from_drain(index_, *index_.marks().find(mark), *recorder);
    });
    reply.set_marks_left(reported + marks_it_may_have_unreported(index_, *recorder));
    reply.set_sessions_left(history_.sessions_left(id) + recorder->streams.size());
  }
  const bool up = recorder != nullptr && recorder->up();
  const bool known =
      state == protocol::kDrained || (recorder != nullptr && index_.knows_marks_of(*recorder));
  reply.set_lost(!up && state == protocol::kLost);
  reply.set_unheard(!known);
  const bool closed = up ? recorder->closed() : reply.draining() && known && !reply.lost();
  reply.set_safe_to_stop(closed && reply.marks_left() == 0 && reply.sessions_left() == 0 &&
                         !tombstones_.needs(id));
  return reply;
}

}  // namespace tickrec::gateway
