#include "gateway/editor.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "gateway/repair_plan.hpp"
#include "gateway/revocation_quorum.hpp"
#include "gateway/search.hpp"
#include "gateway/store_records.hpp"
#include "gateway/summaries.hpp"
#include "gateway/timing.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::Drain;
using protocol::EditMark;
using protocol::ReleaseMarks;

constexpr int kMarksInRelease = 200'000;
constexpr size_t kFactsOnMark = 1000;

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

void require_enough_without(const Index& index, const RecorderId& id) {
  std::set<std::string_view> others;
  for (const Recorder* other : index.fleet().ring()) {
    if (other->id != id) others.insert(other->info.machine());
  }
  if (others.size() >= index.copies()) return;
  fail(Cause::kRefused, "marks need {} machines, and only {} would be left; add a recorder first",
       index.copies(), others.size());
}

// A short prefix may fit one mark here, and be meant for another that only silent recorders have.
void require_unmistakable(const Index& index, const std::string& hex) {
  constexpr size_t kFewestDigits = 8;
  if (hex.size() >= kFewestDigits || index.fleet().silent() < index.copies()) return;
  fail(Cause::kInvalid, "nothing was released: while recorders cannot be heard, give {} digits",
       kFewestDigits);
}

}  // namespace

os::Task<ReleaseMarks::Reply> Editor::release(std::string by, ReleaseMarks request) {
  if (request.marks_size() > kMarksInRelease) {
    fail(Cause::kInvalid, "a release has up to {} marks", kMarksInRelease);
  }
  std::vector<MarkRef> marks;
  std::set<MarkRef> named;
  ReleaseMarks::Reply reply;
  for (const std::string& hex : request.marks()) {
    require_unmistakable(index_, hex);
    const MarkRef mark = co_await locator_.find_mark(hex);
    if (!named.insert(mark).second) continue;
    marks.push_back(mark);
    reply.add_marks(mark->id.bytes());
    if (marks.size() % 256 == 0) co_await os::yield(host_.loop);
  }
  if (request.dry_run()) {
    co_await weigh(marks, reply);
    co_return reply;
  }

  protocol::Append records;
  for (const MarkRef& mark : marks) {
    format::Tombstone& tombstone = *records.add_tombstones();
    tombstone.set_mark(mark->id.bytes());
    tombstone.set_by(by);
    tombstone.set_unix_ms(host_.loop.unix_ms());
    // An earlier release may have failed halfway, so it is stored again rather than trusted.
    if (mark->release() != nullptr) tombstone = *mark->release();
  }
  co_await store_records(host_, index_, std::move(records));
  for (const MarkRef& mark : marks) log::info("mark released", "mark", mark->id, "by", by);
  co_return reply;
}

// Only a recorder knows which objects its holds share.
os::Task<> Editor::weigh(const std::vector<MarkRef>& marks, ReleaseMarks::Reply& reply) {
  std::map<os::Address, protocol::WeighMarks> questions;
  std::set<RecorderId> silent;
  for (const MarkRef& mark : marks) {
    for (const Recorder* holder : mark->holders()) {
      questions[holder->info.address()].add_marks(mark->id.bytes());
    }
    for (const KnownHold& hold : mark->holds) {
      for (const Copy& copy : hold.copies) {
        if (!copy.recorder->up()) silent.insert(copy.recorder->id);
      }
    }
  }
  os::Group<os::Address, protocol::WeighMarks::Reply> calls(host_.loop);
  for (const auto& [address, question] : questions) {
    calls.add(address, protocol::call(host_, address, question, kRequestTime / 2));
  }
  size_t unanswered = 0;
  while (auto finished = co_await calls.next()) {
    if (finished->outcome) {
      reply.set_freed_bytes(reply.freed_bytes() + finished->outcome->bytes());
    } else {
      ++unanswered;
    }
  }
  reply.set_silent_recorders(silent.size() + unanswered);
}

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
  fact.set_counter(highest + 1);
  fact.set_by(by);
  fact.set_unix_ms(host_.loop.unix_ms());
  return fact;
}

os::Task<EditMark::Reply> Editor::edit(std::string by, EditMark request) {
  const std::map<std::string, std::string> facts(request.facts().begin(), request.facts().end());
  for (const auto& [key, value] : facts) check_fact(key, value);
  const MarkRef mark = co_await locator_.find_unreleased_mark(request.mark());
  if (mark->facts.size() + facts.size() > kFactsOnMark) {
    fail(Cause::kInvalid, "a mark takes up to {} edits", kFactsOnMark);
  }
  const uint64_t nonce = request.nonce() != 0 ? request.nonce() : host_.random();
  protocol::Append records;
  for (const auto& [key, value] : facts) {
    *records.add_facts() = new_fact(mark->id, key, value, by, nonce);
  }
  co_await store_records(host_, index_, std::move(records));
  EditMark::Reply reply;
  *reply.mutable_summary() = summarize(*mark);
  co_return reply;
}

os::Task<> Editor::set_cluster_fact(std::string key, std::string value, std::string by) {
  protocol::Append records;
  *records.add_facts() = new_fact(kCluster, key, value, by, host_.random());
  co_await store_records(host_, index_, std::move(records));
  log::info("cluster changed", "key", key, "value", value, "by", by);
}

os::Task<protocol::RevokeToken::Reply> Editor::revoke(std::string by, std::string token_id) {
  co_await set_cluster_fact(protocol::kRevokedKey + token_id, "yes", std::move(by));
  co_return co_await spread_revocation(host_, index_, std::move(token_id));
}

os::Task<Drain::Reply> Editor::drain(std::string by, Drain request) {
  const RecorderId id = find_recorder(index_, request.recorder());
  const std::string key = kDrainingKey + id.hex();
  if (const std::optional<std::string> state = drain_state_after(id, request.change()))
    co_await set_cluster_fact(key, *state, by);
  const Drain::Reply progress = drain_progress(id);
  // Gateways that never hear the recorder will need this one's word for it.
  if (progress.safe_to_stop() && index_.drain_state(id) != protocol::kDrained)
    co_await set_cluster_fact(key, protocol::kDrained, by);
  co_return progress;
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
    reply.set_marks_left(std::ranges::count_if(recorder->marks, [&](const MarkId& mark) {
      return !is_safe_from_drain(index_, *index_.marks().find(mark), *recorder);
    }));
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
