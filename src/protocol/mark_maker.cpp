#include "protocol/mark_maker.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/step_set.hpp"
#include "base/text.hpp"
#include "format/window.hpp"
#include "os/scope.hpp"
#include "protocol/fetcher.hpp"
#include "protocol/hold_maker.hpp"

namespace tickrec::protocol {
namespace {

using format::Hold;
using format::Piece;

// Each try leaves out what was evicted during the last, which takes only the oldest pieces.
constexpr int kTriesAgainstEviction = 5;

void check_limits(const format::MarkInfo& mark) {
  check_text("the note", mark.note(), limits::kNoteBytes);
  check_text("the tester's name", mark.tester(), limits::kNameBytes);
  if (static_cast<uint64_t>(mark.tags_size()) > limits::kTags) {
    fail(Cause::kInvalid, "a mark has up to {} tags", limits::kTags);
  }
  for (const std::string& tag : mark.tags()) check_text("a tag", tag, limits::kNameBytes);
}

// The gateway that describes a session may be the one that is cut off, so it is left to the
// recorders to say which steps are in reach.
StepSet stored_steps(const SessionSummary& summary) {
  StepSet stored;
  for (const auto* ranges : {&summary.kept(), &summary.unreachable()}) {
    for (const format::Steps& range : *ranges) stored.add(format::to_range(range));
  }
  return stored;
}

// Within the steps that the session has, or may yet have.
StepRange steps_of(Window window, Step marked, const SessionSummary& summary) {
  const auto steps = [&](std::chrono::milliseconds time) -> uint64_t {
    constexpr std::chrono::milliseconds kLongest = std::chrono::years(10);  // Against overflow.
    return std::min(time, kLongest).count() * summary.session().steps_per_second() / 1000;
  };
  Step last = marked + steps(window.after);
  if (summary.streaming().empty()) {
    const StepSet stored = stored_steps(summary);
    last = std::min(last, stored.empty() ? marked : std::max(marked, stored.ranges().back().last));
  }
  const Step start(summary.session().first_step());
  return {std::max(marked - steps(window.before), std::min(start, marked)), last};
}

// The last step of `asked` that a re-run can reach from the marked one.
Step last_in_reach(StepRange asked, Step marked, const SessionSummary& summary) {
  const StepSet stored = stored_steps(summary);
  for (const StepRange steps : stored.ranges()) {
    if (steps.contains(marked)) return std::min(asked.last, steps.last);
  }
  return marked;
}

// The first run in which the room met something that cannot be re-run, if that is after `marked`.
const Piece* obstacle_after(Step marked, const std::vector<Piece>& pieces) {
  const Piece* first = nullptr;
  for (const Piece& run : pieces) {
    if (run.obstacle().empty() || Step(run.obstacle_step()) <= marked) continue;
    if (first == nullptr || run.obstacle_step() < first->obstacle_step()) first = &run;
  }
  return first;
}

void note_missing_end(Hold& hold, StepRange asked, const std::string& why) {
  if (Step(hold.asked().last()) == asked.last) return;
  *hold.mutable_asked() = format::to_steps(asked);
  hold.set_shortened(hold.shortened() + (hold.shortened().empty() ? "" : "; ") + why);
}

std::vector<os::Address> addresses_of(const LocateSteps::Reply& located) {
  std::vector<os::Address> addresses;
  for (const auto& holder : located.holders()) addresses.push_back(holder.address());
  return addresses;
}

// Makes holds out of pieces that are on some recorders already.
class Holder {
 public:
  Holder(os::Host& host, Gateways& gateways, unsigned copies, uint32_t up_to_percent,
         const LocateSteps::Reply& located)
      : fetcher_(host, addresses_of(located), {}, located.session().id()),
        object_sender_(host, std::bind_front(&Fetcher::fetch_what_is_left, &fetcher_)) {
    order_.candidates.assign(located.holders().begin(), located.holders().end());
    order_.copies = copies;
    order_.up_to_percent = up_to_percent;
    order_.more = placed_by(gateways, located.session());
  }

  // Gives `hold` its id.
  os::Task<HoldResult> make(Hold& hold) {
    order_.hold = hold;
    HoldResult result = co_await hold_or_withdraw(object_sender_, order_);
    hold.set_id(order_.hold.id());
    co_return result;
  }

 private:
  Fetcher fetcher_;
  ObjectSender object_sender_;
  HoldOrder order_;
};

void drop_gone(std::vector<Piece>& pieces, const std::set<ObjectId>& gone) {
  std::erase_if(pieces, [&](const Piece& piece) {
    return std::ranges::any_of(piece.objects(),
                               [&](const Bytes& id) { return gone.contains(ObjectId(id)); });
  });
}

// What the clients saw during the window, and the reports that say what was dropped of that. It is
// kept if it can be, and promised to nobody.
Hold clients_hold(const Hold& window, const std::vector<Piece>& pieces) {
  Hold hold = window;
  hold.set_purpose(Hold::CLIENTS);
  hold.clear_pieces();
  for (const Piece& piece : pieces) {
    if (piece.kind() == Piece::FRAMES || piece.kind() == Piece::SCREENSHOT ||
        piece.kind() == Piece::REPORT)
      *hold.add_pieces() = piece;
  }
  return hold;
}

}  // namespace

os::Task<> note_saved(Gateways& gateways, const Hold& window,
                      const std::vector<RecorderInfo>& holders) {
  constexpr os::Duration kTime = std::chrono::seconds(3);  // More than an election.
  NoteSaved note;
  note.set_mark(window.mark().id());
  note.set_hold(window.id());
  for (const RecorderInfo& holder : holders) note.add_holders(holder.id());
  co_await os::attempt(gateways.call(note, kTime));
}

os::Task<Marked> MarkMaker::mark(std::string session, std::optional<Step> step,
                                 format::MarkInfo mark, Window window) {
  check_limits(mark);
  DescribeSession request;
  request.set_session(session);
  const SessionSummary summary = (co_await gateways_.call(request)).summary();
  const StepSet stored = stored_steps(summary);
  if (!step && stored.empty()) {
    fail(Cause::kRefused, "no step of session {} can be restored now", session);
  }
  if (mark.id().empty()) mark.set_id(host_.random.id<MarkId>().bytes());
  mark.set_session(summary.session().id());
  mark.set_step((step ? *step : stored.ranges().back().last).number());
  mark.set_origin(format::MarkInfo::COMMAND);
  mark.set_made_unix_ms(host_.loop.unix_ms());
  const StepRange asked = steps_of(window, Step(mark.step()), summary);
  const Step last = last_in_reach(asked, Step(mark.step()), summary);
  co_return co_await hold(Hold::WINDOW, std::move(mark), asked, last);
}

os::Task<Marked> MarkMaker::widen(std::string mark, Window window) {
  LocateMark locate;
  locate.set_mark(mark);
  const LocateMark::Reply located = co_await gateways_.call(locate);
  const format::MarkInfo info = located.holds(0).mark();
  DescribeSession request;
  request.set_session(to_hex(info.session()));
  const SessionSummary summary = (co_await gateways_.call(request)).summary();
  StepRange asked = steps_of(window, Step(info.step()), summary);
  Step last = last_in_reach(asked, Step(info.step()), summary);
  // So that the answer names the whole of the mark's window.
  const std::vector<Hold> earlier(located.holds().begin(), located.holds().end());
  if (const std::optional<format::MarkWindow> kept = format::window_of(earlier)) {
    asked = asked.spanning(kept->steps);
    last = std::max(last, kept->steps.last);
  }
  Marked marked = co_await hold(Hold::WIDENED, info, asked, last);
  marked.is_unconfirmed = !located.confirmed();
  co_return marked;
}

os::Task<Marked> MarkMaker::hold(Hold::Purpose purpose, format::MarkInfo mark, StepRange asked,
                                 Step last) {
  StepRange in_reach{asked.first, last};
  LocateSteps request;
  request.set_session(to_hex(mark.session()));
  *request.mutable_steps() = format::to_steps(in_reach);
  request.set_every_piece(true);
  const LocateSteps::Reply located = co_await gateways_.call(request);
  std::vector<Piece> pieces(located.pieces().begin(), located.pieces().end());

  const Step marked_step(mark.step());
  std::string why_it_ends = fmt::format(
      "the log breaks off after step {}, at a gap, or because the rest was evicted or is not "
      "recorded yet",
      last);
  if (const Piece* run = obstacle_after(marked_step, pieces);
      run != nullptr && Step(run->obstacle_step()) <= last) {
    in_reach.last = Step(run->obstacle_step()) - 1;
    why_it_ends =
        fmt::format("step {} cannot be re-run: {}", run->obstacle_step(), run->obstacle());
  }

  Holder holder(host_, gateways_, copies_, up_to_percent_, located);
  for (int tries = 1;; ++tries) {
    format::WindowPlan plan = format::plan_window(pieces, in_reach, located.log());
    if (!plan.whole() && located.silent_holders() > 0) {
      plan.shortfall += fmt::format(", but {} of its recorders cannot be heard; try again later",
                                    located.silent_holders());
      if (!plan.runnable || !plan.runnable->contains(marked_step))
        throw Error(Cause::kUnavailable, plan.shortfall);
    } else if (tries > 1 && !plan.whole()) {
      plan.shortfall = "part of the window was just evicted: " + plan.shortfall;
    }
    plan.guaranteed = plan.guaranteed_for(marked_step);
    Hold hold = format::hold_for(plan);
    if (!plan.runnable->contains(marked_step)) {
      fail(Cause::kRefused, "{}: {}",
           purpose == Hold::WIDENED ? "the mark cannot be widened that far"
                                    : fmt::format("step {} cannot be re-run", marked_step),
           plan.shortfall);
    }
    note_missing_end(hold, asked, why_it_ends);
    format::withhold_guarantee(hold, mark);
    hold.set_purpose(purpose);
    *hold.mutable_mark() = mark;
    *hold.mutable_session() = located.session();
    const HoldResult result = co_await holder.make(hold);
    if (result.answer == HoldResult::Answer::kObjectsGone && tries < kTriesAgainstEviction) {
      drop_gone(pieces, result.gone);
      continue;
    }
    if (result.only_past_limit)
      fail(Cause::kRefused, "marks would fill over {}% of their share", up_to_percent_);
    result.require_held();
    co_await note_saved(gateways_, hold, result.holders);
    Hold clients = clients_hold(hold, pieces);
    if (!clients.pieces().empty()) co_await holder.make(clients);
    Marked marked{std::move(hold), result.holders, located.silent_holders()};
    co_return marked;
  }
}

}  // namespace tickrec::protocol
