#include "gateway/changes/drainer.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "base/text.hpp"
#include "gateway/index/fresh_reports.hpp"
#include "gateway/index/timing.hpp"
#include "gateway/query/search.hpp"
#include "gateway/repair/repair_plan.hpp"
#include "ledger/rows.hpp"

namespace tickrec::gateway {
namespace {

using ledger::MemberRow;
using protocol::Drain;

RecorderId find_recorder(const Index& index, const std::string& name, const protocol::AsOf& as_of) {
  std::vector<RecorderId> found;
  for (const auto& [id, recorder] : index.fleet().all()) {
    if (!recorder.fenced && is_called(recorder.info, name)) found.push_back(id);
  }
  // Once a drained recorder has stopped, only the ledger knows it.
  if (found.empty()) {
    for (const auto& [id, member] : index.members()) {
      if (member.state() != MemberRow::ACTIVE && is_called(member.recorder(), name))
        found.push_back(id);
    }
  }
  if (found.size() == 1) return found.front();
  if (found.empty() && !as_of.confirmed()) {  // Rule 15.
    fail(Cause::kUnavailable,
         "this gateway has not heard of recorder '{}', and cannot ask the ledger; try again, or "
         "see 'tickrec status'",
         printable(name));
  }
  fail(found.empty() ? Cause::kNotFound : Cause::kInvalid,
       "'{}' names {} recorders that this gateway has heard of; give an id or an address from "
       "'tickrec status'",
       printable(name), found.size());
}

// Of those that have not been given up.
bool hears_most_machines(const Fleet& fleet) {
  std::set<std::string_view> machines;
  std::set<std::string_view> heard;
  for (const auto& [id, recorder] : fleet.all()) {
    if (recorder.fenced || recorder.is_given_up()) continue;
    machines.insert(recorder.info.machine());
    if (recorder.up()) heard.insert(recorder.info.machine());
  }
  return 2 * heard.size() > machines.size();
}

bool is_up(const Index& index, const RecorderId& id) {
  const Recorder* recorder = index.fleet().find(id);
  return recorder != nullptr && recorder->up();
}

bool has_all_marks_enrolled(const Index& index, const Recorder& recorder) {
  const auto is_unenrolled = [](const KnownHold& hold) {
    return hold.is_window() && !hold.ended && !hold.enrolled;
  };
  const auto has_unenrolled = [&](const Mark& likeness) {
    return std::ranges::any_of(likeness.holds, is_unenrolled);
  };
  return index.knows_marks_of(recorder) && index.marks().count(has_unenrolled, &recorder) == 0;
}

}  // namespace

Drainer::Drainer(os::Host& host, const Index& index, const Readiness& readiness, Proposer& proposer,
                 const Repairer& repairer)
    : host_(host),
      index_(index),
      readiness_(readiness),
      proposer_(proposer),
      repairer_(repairer),
      tasks_(host.loop) {
  tasks_.spawn(keep_noting());
}

os::Task<Drain::Reply> Drainer::drain(Receipt receipt, Drain request) {
  LedgerFeed& feed = proposer_.feed();
  const protocol::AsOf as_of = co_await feed.refresh();
  const RecorderId id = find_recorder(index_, request.recorder(), as_of);
  bool is_confirmed = as_of.confirmed();
  if (request.change() != Drain::NONE) is_confirmed = co_await change_state(receipt, id, request);
  // The ledger refuses this if the drain has been undone meanwhile, through any gateway.
  if (progress_of(id).safe_to_stop() && index_.member(id).state() != MemberRow::DRAINED)
    is_confirmed = co_await finish(id);
  if (!is_confirmed) {
    const os::Outcome<> confirmed = co_await os::attempt(feed.confirm());
    // Only "not yet" needs no quorum.
    const bool is_watching = request.change() == Drain::NONE && progress_of(id).draining();
    if (!confirmed && !is_watching) throw Error(confirmed.error());
    is_confirmed = static_cast<bool>(confirmed);
  }
  Drain::Reply progress = progress_of(id);
  if (!is_confirmed || index_.member(id).state() != MemberRow::DRAINED)
    progress.set_safe_to_stop(false);
  if (!is_confirmed) *progress.mutable_as_of() = as_of;
  progress.mutable_as_of()->set_confirmed(is_confirmed);
  progress.mutable_as_of()->set_version(feed.version());
  co_return progress;
}

os::Task<bool> Drainer::change_state(Receipt receipt, RecorderId id, Drain request) {
  // A silent keeper may be what the quorum lacks, so that is not waited for. But half the machines
  // may have most of the seats, and must not vote the other half out.
  const bool gives_up = request.change() != Drain::STOP && !is_up(index_, id);
  // Keepers that a drain has left too few confirm nothing, and its undo may be their only way out.
  const bool refills = request.change() == Drain::STOP && proposer_.feed().keepers().thinned();
  if (!gives_up && !refills) co_await proposer_.prepare();
  if (gives_up && !hears_most_machines(index_.fleet())) {
    const os::Outcome<> prepared = co_await os::attempt(proposer_.prepare());
    if (!prepared) {
      fail(Cause::kUnavailable,
           "nothing was changed: half the machines or more cannot be heard, and the ledger has no "
           "quorum; start them, or see 'tickrec rebuild --help'");
    }
  }
  const std::optional<MemberRow::State> state = state_after(id, request.change());
  if (!state) co_return false;
  ledger::Change change;
  ledger::SetDrain& drain = *change.mutable_set_drain();
  drain.set_recorder(id.bytes());
  drain.set_state(*state);
  change.set_seen(request.version());
  proposer_.sign(change, receipt.caller, request.nonce());
  SeenVersion seen = proposer_.seen_by(receipt, version_in(request));
  seen.consider(index_.member(id).version(), index_.member(id).version_time_ms());
  change.set_seen(seen.version());
  for (const auto& [other, recorder] : index_.fleet().all()) {
    if (other == id) *drain.mutable_info() = recorder.info;
    if (!recorder.usable()) drain.add_silent(other.bytes());
    if (recorder.usable() && other != id && !ledger::is_at_work(index_.member(other)))
      drain.add_joining_machines(recorder.info.machine());
  }
  const std::vector<Bytes> given_up(gives_up ? 1 : 0, id.bytes());
  const ledger::Answer answer = co_await proposer_.propose(std::move(change), given_up);
  log::info("drain changed", "recorder", id, "state", MemberRow::State_Name(*state), "by",
            receipt.caller.name);
  co_await tell_of_its_state(id);
  co_return proposer_.feed().version() >= answer.version();
}

std::optional<MemberRow::State> Drainer::state_after(const RecorderId& id,
                                                     Drain::Change change) const {
  if (change == Drain::STOP) return MemberRow::ACTIVE;
  const bool up = is_up(index_, id);
  if (!up && ledger::is_retired(index_.member(id))) return std::nullopt;
  if (change != Drain::LOST) return MemberRow::DRAINING;
  if (up) fail(Cause::kRefused, "that recorder is up, so it is not lost; drain it instead");
  return MemberRow::LOST;
}

// One that cannot call out, as when its token has expired, still takes rooms' marks.
os::Task<> Drainer::tell_of_its_state(RecorderId id) {
  const MemberRow& member = index_.member(id);
  protocol::CatchUp request;
  request.set_entry(proposer_.feed().version());
  request.set_own_row(member.SerializeAsString());
  const std::set<os::Address> recorder{member.recorder().address()};
  co_await have_catch_up(host_, recorder, request, kHeartbeat);
}

Drain::Reply Drainer::progress_of(const RecorderId& id) const {
  const Recorder* recorder = index_.fleet().find(id);
  const MemberRow& member = index_.member(id);
  Drain::Reply reply;
  *reply.mutable_recorder() = recorder != nullptr ? recorder->info : member.recorder();
  reply.mutable_recorder()->set_id(id.bytes());
  reply.set_version(member.version());
  reply.set_draining(member.state() != MemberRow::ACTIVE);
  if (recorder != nullptr) {
    const auto is_left = [&](const MarkId& id_of_mark) {
      Mark spare;
      const Mark* const mark = index_.marks().peek(id_of_mark, spare);
      return mark != nullptr && !is_safe_from_drain(index_, *mark, *recorder);
    };
    reply.set_marks_left(marks_unsafe_from_drain(index_, *recorder) +
                         marks_it_may_have_unreported(index_, *recorder));
    reply.set_marks_without_room(std::ranges::count_if(repairer_.marks_without_room(), is_left));
    reply.set_sessions_left(repairer_.history().sessions_left(id) + recorder->streams.size());
  }
  const bool up = is_up(index_, id);
  const bool known = member.state() == MemberRow::DRAINED ||
                     (recorder != nullptr && index_.knows_marks_of(*recorder));
  reply.set_lost(!up && member.state() == MemberRow::LOST);
  reply.set_unheard(!known);
  const auto& seats = proposer_.feed().keepers().seats();
  const bool is_keeper = std::ranges::count(seats, id.bytes(), &protocol::RecorderInfo::id) > 0;
  const bool closed =
      up ? recorder->closed() && !is_keeper : reply.draining() && known && !reply.lost();
  reply.set_safe_to_stop(readiness_.caught_up() && closed && reply.marks_left() == 0 &&
                         reply.sessions_left() == 0);
  return reply;
}

os::Task<bool> Drainer::finish(RecorderId id) {
  ledger::Change change;
  change.mutable_set_drain()->set_recorder(id.bytes());
  change.mutable_set_drain()->set_state(MemberRow::DRAINED);
  change.set_seen(index_.member(id).version());
  const std::vector<Bytes> given_up(is_up(index_, id) ? 0 : 1, id.bytes());
  const os::Outcome<ledger::Answer> answer =
      co_await os::attempt(proposer_.propose(change, given_up));
  co_return static_cast<bool>(answer);
}

ledger::NoteSilence Drainer::unnoted_silence() const {
  ledger::NoteSilence note;
  for (const auto& [id, member] : index_.members()) {
    const Recorder* recorder = index_.fleet().find(id);
    if (member.absent() || ledger::is_retired(member) || member.recorder().address().empty())
      continue;
    if (recorder == nullptr) {
      note.add_absent(id.bytes());
    } else if (member.accounted_for()) {
      if (recorder->up()) note.add_heard_again(id.bytes());
    } else if (recorder->presence == Presence::kGone && has_all_marks_enrolled(index_, *recorder)) {
      note.add_accounted_for(id.bytes());
    }
  }
  return note;
}

os::Task<> Drainer::keep_noting() {
  for (;;) {
    co_await os::sleep(host_.loop, kHeartbeat);
    if (!readiness_.trusts_view() || !proposer_.feed().is_in_touch()) continue;
    ledger::Change change;
    *change.mutable_note_silence() = unnoted_silence();
    if (change.note_silence().ByteSizeLong() > 0) co_await os::attempt(proposer_.propose(change));
    const auto is_done = [&](const auto& entry) {
      const Recorder& recorder = entry.second;
      return recorder.up() && recorder.closed() && !recorder.retired &&
             progress_of(recorder.id).safe_to_stop();
    };
    const auto done = std::ranges::find_if(index_.fleet().all(), is_done);
    if (done != index_.fleet().all().end()) co_await os::attempt(finish(done->first));
  }
}

}  // namespace tickrec::gateway
