#include "gateway/locator.hpp"

#include <algorithm>

#include "base/prefix.hpp"
#include "format/missing_log.hpp"
#include "format/window.hpp"
#include "gateway/timing.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::LocateMark;
using protocol::LocateSteps;

constexpr auto kAnswerTime = 2s;
// Once there is a usable answer, the other recorders have this long to add to it.
constexpr auto kStragglerTime = 15ms;

void require_unreleased(const Mark& mark) {
  if (const format::Tombstone* release = mark.release()) {
    fail(Cause::kNotFound,
         "mark {} was released by {}; its steps may still be kept: see 'tickrec show {}'", mark.id,
         printable(release->by()), mark.id);
  }
}

[[noreturn]] void fail_unknown(std::string_view what, const std::string& hex, unsigned silent) {
  if (silent == 0) {
    fail(Cause::kNotFound, "there is no {0} {1}; 'tickrec {0}s' lists them", what, hex);
  }
  fail(Cause::kUnavailable,
       "no {} {} is known, but {} of the recorders cannot be heard; see 'tickrec status'", what,
       hex, silent);
}

[[noreturn]] void fail_withheld(const Mark& mark, unsigned silent) {
  const StepRange steps = mark.window()->steps;
  fail(Cause::kUnavailable,
       "mark {} may have been released: {} of the recorders cannot be heard, and this gateway is "
       "too new to know; see 'tickrec status'. Its steps can be re-run meanwhile: "
       "tickrec rerun {} --from {} --to {}",
       mark.id, silent, to_hex(mark.session.id()), steps.first, steps.last);
}

bool has_hold(const LocateMark::Reply& reply, BytesView id) {
  return std::ranges::any_of(reply.holds(), [&](const auto& hold) { return hold.id() == id; });
}

// Leaves out what a tombstone has ended, which a recorder may not know yet.
void add_holds(LocateMark::Reply& reply, const Mark& mark,
               google::protobuf::RepeatedPtrField<format::Hold>& holds) {
  for (format::Hold& hold : holds) {
    if (has_hold(reply, hold.id()) || mark.ending(HoldId(hold.id())) != nullptr) continue;
    *reply.add_holds() = std::move(hold);
  }
}

bool has_window(const LocateMark::Reply& reply, const Mark& mark) {
  return mark.window() != nullptr && has_hold(reply, mark.window()->id.view());
}

bool has_every_hold(const LocateMark::Reply& reply, const Mark& mark) {
  return std::ranges::all_of(mark.holds, [&](const KnownHold& hold) {
    return hold.ended || has_hold(reply, hold.id.view());
  });
}

bool is_whole(const LocateSteps::Reply& reply, const format::Steps& steps) {
  const std::vector<format::Piece> pieces(reply.pieces().begin(), reply.pieces().end());
  return format::plan_window(pieces, format::to_range(steps)).whole();
}

// A room's first report comes after ten seconds, and its last is evicted with its log.
format::LogAccount account_of(const Session& session) {
  if (session.report.has_log()) return session.report.log();
  const bool is_new = session.live() && session.report.number() == 0;
  return format::account_from(is_new ? Step(session.info.first_step()) : Step(UINT64_MAX));
}

}  // namespace

os::Task<MarkRef> Locator::find_mark(std::string hex) {
  const Prefix<MarkId> prefix(hex);
  const Mark* mark = nullptr;
  const auto known = [&] {
    mark = prefix.find_in(index_.marks().all(), [&](const Mark& found) {
      return found.state && index_.vouches_for(found);
    });
    return mark != nullptr;
  };
  unsigned silent = co_await roll_call_.wait_for(known);
  if (!known()) {
    const unsigned unheard = co_await old_releases_.recall(prefix.lowest(), prefix.highest());
    silent = std::max(silent, unheard);
  }
  if (known()) co_return keep(*mark);
  mark = prefix.find_in(index_.marks().all(),
                        [](const Mark& found) { return found.window() != nullptr; });
  if (mark != nullptr) fail_withheld(*mark, silent);
  fail_unknown("mark", hex, silent);
}

os::Task<MarkRef> Locator::find_unreleased_mark(std::string hex) {
  const MarkRef mark = co_await find_mark(std::move(hex));
  require_unreleased(*mark);
  co_await wait_for_young_copies(*mark);
  co_return mark;
}

// A new mark's holders report it within moments of each other. A re-run that knew only the first
// would have one source, and no way to survive losing it.
os::Task<> Locator::wait_for_young_copies(const Mark& mark) {
  while (mark.window() != nullptr && mark.window()->copies.size() < index_.copies()) {
    const os::Time deadline = mark.window()->first_seen + 100ms;
    if (host_.loop.now() >= deadline) break;
    co_await index_.changed().wait_until(deadline);
  }
}

os::Task<LocateMark::Reply> Locator::locate(LocateMark request) {
  const os::Time deadline = host_.loop.now() + kRequestTime - kAnswerTime;
  const MarkRef mark = co_await find_unreleased_mark(request.mark());
  for (;;) {
    LocateMark::Reply reply = co_await ask_holders(*mark);
    require_unreleased(*mark);
    if (!reply.holds().empty()) co_return reply;
    // Its holders may have just restarted, moved its copies or learnt of its release.
    const auto has_news = [&] { return !mark->holders().empty() || mark->release() != nullptr; };
    const unsigned silent = co_await roll_call_.wait_for(has_news);
    if (silent == 0 && !has_news()) {
      fail(Cause::kDamaged, "mark {} is lost: no recorder has a copy any more", mark->id);
    }
    if (!has_news() || host_.loop.now() >= deadline) {
      fail(Cause::kUnavailable,
           "mark {} is unreachable: none of its holders answers; see 'tickrec status'", mark->id);
    }
    co_await os::sleep(host_.loop, 50ms);
  }
}

os::Task<LocateMark::Reply> Locator::ask_holders(const Mark& mark) {
  protocol::ListHolds question;
  question.set_mark(mark.id.bytes());
  os::Group<os::Address, protocol::ListHolds::Reply> calls(host_.loop);
  for (const Recorder* holder : mark.holders()) {
    const os::Address& address = holder->info.address();
    calls.add(address, protocol::call(host_, address, question, kAnswerTime));
  }

  LocateMark::Reply reply;
  reply.set_settled(true);
  google::protobuf::RepeatedPtrField<format::Hold> damaged;
  os::Time deadline = os::kNever;
  while (!has_every_hold(reply, mark)) {
    auto finished = co_await calls.next(deadline);
    if (!finished) break;
    if (!finished->outcome) continue;
    if (!finished->outcome->settled()) reply.set_settled(false);
    add_holds(reply, mark, *finished->outcome->mutable_holds());
    damaged.MergeFrom(finished->outcome->damaged());
    if (has_window(reply, mark)) deadline = std::min(deadline, host_.loop.now() + kStragglerTime);
  }
  // Copies that are damaged in different places may add up to a whole one.
  add_holds(reply, mark, damaged);

  if (std::ranges::none_of(reply.holds(), format::is_window, &format::Hold::purpose))
    reply.clear_holds();
  for (const Recorder* holder : mark.holders()) *reply.add_holders() = holder->info;
  for (const KnownFact& fact : mark.facts) *reply.add_facts() = fact.record;
  co_return reply;
}

os::Task<SessionId> Locator::find_session(std::string hex) {
  const Prefix<SessionId> prefix(hex);
  const auto find = [&] {
    return prefix.find_in(index_.sessions().all(), [](const Session&) { return true; });
  };
  const auto known = [&] { return find() != nullptr; };
  const unsigned silent = co_await roll_call_.wait_for(known);
  if (!known()) fail_unknown("session", hex, silent);
  co_return find()->id;
}

os::Task<LocateSteps::Reply> Locator::locate(LocateSteps request) {
  if (request.steps().first() > request.steps().last()) {
    fail(Cause::kInvalid, "the first step is after the last");
  }
  const SessionId id = co_await find_session(request.session());
  const auto recorders = [&] {
    const Session* session = index_.sessions().find(id);
    return session != nullptr ? session->parts.size() : 0;
  };
  const size_t asked = recorders();
  LocateSteps::Reply reply = co_await ask_recorders(id, request.steps());
  const Session* session = index_.sessions().find(id);
  if (session == nullptr || !session->live() || is_whole(reply, request.steps())) co_return reply;

  // The steps may be on their way, or on a recorder to which the room has only just moved.
  const StepRange wanted = format::to_range(request.steps());
  const uint64_t steps_in_flight = (kStreamIdle + index_.fleet().heartbeat() - kHeartbeat).count() *
                                   session->info.steps_per_second();
  if (wanted.last - session->kept().last() > steps_in_flight) co_return reply;
  const auto news = [&] {
    return recorders() != asked || index_.sessions().find(id)->kept().covers(wanted);
  };
  co_await roll_call_.wait_for(news);
  co_return co_await ask_recorders(id, request.steps());
}

os::Task<LocateSteps::Reply> Locator::ask_recorders(SessionId id, format::Steps steps) {
  const Session* session = index_.sessions().find(id);
  if (session == nullptr) fail_unknown("session", id.hex(), index_.fleet().silent());
  protocol::ListPieces question;
  question.set_session(id.bytes());
  *question.mutable_steps() = steps;
  os::Group<protocol::RecorderInfo, protocol::ListPieces::Reply> calls(host_.loop);
  for (const Session::Part& part : session->parts) {
    const protocol::RecorderInfo& recorder = part.recorder->info;
    if (!part.recorder->up()) continue;
    calls.add(recorder, protocol::call(host_, recorder.address(), question, kAnswerTime));
  }

  LocateSteps::Reply reply;
  *reply.mutable_log() = account_of(*session);
  size_t silent = session->parts.size();
  std::set<Bytes> listed;
  os::Time deadline = os::kNever;
  while (auto finished = co_await calls.next(deadline)) {
    if (!finished->outcome) continue;
    --silent;
    protocol::ListPieces::Reply& answer = *finished->outcome;
    if (!answer.session().id().empty()) *reply.mutable_session() = answer.session();
    if (!answer.pieces().empty()) *reply.add_holders() = finished->key;
    for (format::Piece& piece : *answer.mutable_pieces()) {
      if (listed.insert(piece.SerializeAsString()).second) *reply.add_pieces() = std::move(piece);
    }
    if (deadline == os::kNever && is_whole(reply, steps))
      deadline = host_.loop.now() + kStragglerTime;
  }
  if (!reply.has_session()) {
    fail(Cause::kUnavailable,
         "session {} is unreachable: none of its recorders answers; see 'tickrec status'", id);
  }
  // Nothing is known of what a recorder has until it has listed it, and the session may have moved
  // to others since they fell silent. That matters even if all is here, as a piece may prove
  // rotten.
  silent += std::ranges::count_if(index_.fleet().all(), [&](const auto& entry) {
    return !entry.second.listed && !entry.second.sessions.contains(id);
  });
  reply.set_silent_holders(std::max<size_t>(silent, roll_call_.could_hide_steps()));
  co_return reply;
}

}  // namespace tickrec::gateway
