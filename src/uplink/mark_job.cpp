#include "uplink/mark_job.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "format/log.hpp"
#include "uplink/follow_ups.hpp"
#include "uplink/saved_answers.hpp"
#include "uplink/verification.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Hold;
using format::Piece;
using Result = protocol::HoldResult;

// A press that takes this long is logged, with where its time went.
constexpr os::Duration kSlowAnswer = 500ms;
// A tester is waiting, so a window is shortened rather than wait longer for its oldest part.
constexpr os::Duration kRecallWait = 1s;
// Nobody waits for this: the press has its answer, and a re-run can do without the shortcut.
constexpr os::Duration kLateShortcutWait = 10s;
// A press that takes longer is probably cut off, and gains nothing if others pause for it.
constexpr os::Duration kLongestAwaited = 10s;
// The log ends a run this often by itself.
constexpr os::Duration kRunInterval = 1s;
// Clients upload their frames every two seconds.
constexpr os::Duration kClientDelay = 4s;
// As many as a room can have presses pending.
constexpr size_t kMaxQueuedClientHolds = 1024;

const char* word_for(Result::Answer refusal) {
  if (refusal == Result::Answer::kShareFull) return "share_full";
  return refusal == Result::Answer::kDenied ? "denied" : "released";
}

// Several screenshots may have the same bytes.
std::string name_of(const Piece& piece) {
  return fmt::format("{} {} {}", piece.client(), piece.steps().first(), piece.objects(0));
}

}  // namespace

MarkJob::MarkJob(MarkContext& context, SpooledMark record)
    : context_(context),
      session_(context.session),
      record_(std::move(record)),
      attempts_(session_, context.history, context.pool, context.streams, context.object_sender,
                record_),
      started_(session_.now()) {
  attempts_.save();
}

os::Task<> MarkJob::run() {
  if (record_.answer().empty()) co_await acknowledge();
  send_answer();
  while (!record_.holders().empty() && record_.follow_ups_done() < kFollowUps.size()) {
    co_await follow_up(kFollowUps.at(record_.follow_ups_done()));
    record_.clear_attempt();
    record_.set_follow_ups_done(record_.follow_ups_done() + 1);
    attempts_.save();
    co_await attempts_.send_withdrawals();
  }
  co_await attempts_.send_withdrawals();
  put_off_by_ ? attempts_.save() : attempts_.erase();
}

bool MarkJob::has_waited(os::Duration time) const {
  const bool is_logged = !record_.unfinished_run().empty() || context_.history.has_logged(step());
  return !is_answered() && session_.now() >= started_ + time && is_logged &&
         !context_.checkpointer.restarting_log();
}

bool MarkJob::is_awaited() const {
  return record_.follow_ups_done() == 0 && session_.now() < started_ + kLongestAwaited;
}

void MarkJob::send_answer() const {
  if (!record_.answer().empty())
    session_.room.answer(id(), shared_memory::decode_answer(record_.answer()));
}

void MarkJob::add_wants(Wants& wants) const {
  if (record_.answer().empty()) wants.from = std::min(wants.from, Step(record_.asked().first()));
  if (record_.has_shortcut() && record_.follow_ups_done() == 0)
    wants.shortcuts.emplace(record_.shortcut().steps().first());
  if (late_shortcut_ && record_.follow_ups_done() == 0) wants.shortcuts.emplace(*late_shortcut_);
}

// ---- The first hold ----

os::Task<> MarkJob::acknowledge() {
  if (!record_.has_attempt()) {
    co_await wait_for_history();
    co_await recall_distant_past();
    co_await find_shortcut(0s);
  }
  const os::Time prepared = session_.now();
  const Attempts::Draft draft = [this] { return draft_window(); };
  const std::optional<Result> result =
      co_await context_.holds.pass(Hold::WINDOW, attempts_.settle(Hold::WINDOW, draft));
  shared_memory::Answer answer = answer_for(result);
  const bool is_released = result && result->answer == Result::Answer::kEnded;
  if (result && result->held()) {
    remember_saved(session_.spool, id(), answer);
  } else if (const auto earlier = recall_saved(session_.spool, id()); earlier && !is_released) {
    record_.set_answer(shared_memory::encode(*earlier));
    record_.clear_attempt();
    co_return attempts_.save();
  }
  if (result && must_put_off(*result)) {
    log::warning("mark not saved yet, and kept for later", "mark", id(), "why", answer.text);
    put_off_by_ = std::move(answer);
    co_return;
  }
  if (const std::string& why = record_.mark().obstacle(); !why.empty() && answer.holders.empty())
    answer.text = fmt::format("this room cannot be re-run: {}. Besides, {}", why, answer.text);
  record_.set_answer(shared_memory::encode(answer));
  for (const os::Address& holder : answer.holders) record_.add_holders(holder);
  if (result) record_.set_share_used(result->share_used);
  record_.clear_attempt();
  attempts_.save();
  log::debug("mark answered", "mark", id(), "step", step(), "took_ms",
             (session_.now() - started_) / 1ms, "holders",
             fmt::to_string(fmt::join(answer.holders, ",")));
  if (session_.now() - started_ >= kSlowAnswer) {
    log::info("mark was slow", "mark", id(), "packing_ms", (packed_ - started_) / 1ms,
              "preparing_ms", (prepared - packed_) / 1ms, "holding_ms",
              (session_.now() - prepared) / 1ms, "asked",
              result ? fmt::to_string(fmt::join(result->asked, ",")) : "");
  }
  if (!answer.reason.empty())
    log::warning("mark not saved in full", "mark", id(), "why", answer.text);
}

bool MarkJob::must_put_off(const Result& result) const {
  const bool may_pass =
      result.answer == Result::Answer::kDenied || result.answer == Result::Answer::kShareFull;
  const bool nobody_hears = record_.mark().origin() == format::MarkInfo::CRASH ||
                            record_.mark().origin() == format::MarkInfo::HANG ||
                            !session_.room.hears_answers();
  return may_pass && nobody_hears && !session_.options.unsent.empty();
}

os::Task<> MarkJob::wait_for_history() {
  const bool is_running = !record_.unfinished_run().empty();
  while (!is_running && !context_.log.has_passed(step()) && !session_.ended)
    co_await context_.polled.wait();
  // A run for each press of a backlog would make each hold name hundreds, and answer none sooner.
  const os::Time regular_run_due = session_.now() + kRunInterval;
  while (context_.holds.has_backlog() && !is_running && !context_.history.has_logged(step()) &&
         session_.now() < regular_run_due)
    co_await context_.history.grew().wait_until(regular_run_due);
  if (!context_.history.has_logged(step())) context_.log.flush();
  context_.checkpointer.poll();
  if (context_.checkpointer.restarting_log()) session_.room.hurry_base();
  while (context_.checkpointer.restarting_log()) co_await context_.history.grew().wait();
  packed_ = session_.now();
  context_.pool.hurry();
  while (!context_.pool.ready()) co_await context_.pool.changed().wait();
}

os::Task<> MarkJob::recall_distant_past() {
  const std::vector<Piece> runs = context_.history.pieces({Piece::LOG});
  const bool remembers_all =
      !runs.empty() && Step(runs.front().steps().first()) <= session_.first_step();
  if (remembers_all || plan().whole()) co_return;
  const Recall take = [this](const protocol::ListPieces::Reply& listed) {
    for (const Piece& piece : listed.pieces()) {
      if (piece.kind() == Piece::LOG || piece.kind() == Piece::BASE) recalled_.push_back(piece);
    }
    return plan().whole();
  };
  co_await recall(take);
}

// Each is on one recorder, so all are heard out.
os::Task<> MarkJob::recall_uploads() {
  if (!context_.history.has_forgotten_uploads_from(asked().first)) co_return;
  const Recall take = [this](const protocol::ListPieces::Reply& listed) {
    for (const Piece& piece : listed.pieces()) {
      if (piece.kind() == Piece::FRAMES || piece.kind() == Piece::SCREENSHOT)
        recalled_uploads_.emplace(name_of(piece), piece);
    }
    return false;
  };
  co_await recall(take);
}

os::Task<> MarkJob::recall(Recall take) {
  protocol::ListPieces request;
  request.set_session(session_.info.id());
  // A hang that was put off for hours has its aftermath that far back too.
  *request.mutable_steps() = format::to_steps(with_aftermath(session_, record_));
  os::Group<os::Address, protocol::ListPieces::Reply> calls(session_.loop());
  for (const os::Address& to : context_.pool.used())
    calls.add(to, protocol::call(session_.host, to, request, kRecallWait));
  while (auto listed = co_await calls.next()) {
    if (listed->outcome && take(*listed->outcome)) break;
  }
}

os::Task<> MarkJob::find_shortcut(os::Duration wait) {
  const format::WindowPlan window = plan();
  if (record_.has_shortcut() || !window.runnable || !window.base) co_return;
  const Checkpointer::Shortcut shortcut = co_await context_.checkpointer.shortcut_for(
      window.runnable->first, *window.base, session_.now() + wait);
  late_shortcut_ = shortcut.late;
  if (shortcut.late && record_.answer().empty()) {
    stand_in_ = context_.checkpointer.waypoint_for(window.runnable->first, *window.base);
  } else if (shortcut.piece) {
    *record_.mutable_shortcut() = *shortcut.piece;
  }
}

std::optional<Hold> MarkJob::draft_window() {
  const format::WindowPlan window = plan();
  if (!window.runnable) return std::nullopt;
  Hold hold = format::hold_for(window);
  if (window.evicted || (attempts_.anything_gone() && !hold.shortened().empty()))
    hold.set_shortened("part of the window was already evicted, or is out of reach: " +
                       hold.shortened());
  if (record_.has_shortcut()) *hold.add_hints() = record_.shortcut();
  if (stand_in_) *hold.add_hints() = *stand_in_;
  if (late_shortcut_) hold.set_late_shortcut(late_shortcut_->number());
  hold.set_step_cpu_us(session_.room.step_cpu_us());

  record_.set_window_base(window.checkpoint().steps().first());
  record_.mutable_window_log()->set_first(window.log.front().steps().first());
  record_.mutable_window_log()->set_last(window.log.back().steps().last());
  const bool can_rerun = format::obstacle_of(hold, record_.mark()).empty();
  record_.set_shortened_by(can_rerun ? reason_for(window) : "cannot_rerun");
  format::withhold_guarantee(hold, record_.mark());
  return hold;
}

std::string MarkJob::reason_for(const format::WindowPlan& window) const {
  if (window.shortfall.empty()) return "";
  if (window.whole()) return "unhashed";
  return window.evicted || attempts_.anything_gone() ? "evicted" : "gap";
}

shared_memory::Answer MarkJob::answer_for(const std::optional<Result>& result) const {
  if (!result) {
    const format::WindowPlan window = plan();
    return {.reason = reason_for(window),
            .text = fmt::format("step {} cannot be re-run, so it was not saved: {}", step(),
                                window.shortfall)};
  }
  if (result->answer == Result::Answer::kShareFull && record_.share_percent() > 0) {
    return {
        .reason = result->only_past_limit ? "flooding" : word_for(result->answer),
        .text = fmt::format(
            "you have pressed very often, and on many recorders the share of storage for marks is "
            "over {}% full, so the rest is kept for other testers. List marks with `tickrec "
            "marks`, free some of yours with `tickrec release`, and try again",
            record_.share_percent())};
  }
  if (!result->held()) return {.reason = word_for(result->answer), .text = result->problem};
  TICKREC_ASSERT(record_.has_attempt() && !result->holders.empty());
  const Hold& hold = record_.attempt();
  shared_memory::Answer answer{.outcome = hold.shortened().empty()
                                              ? shared_memory::Answer::Outcome::kSaved
                                              : shared_memory::Answer::Outcome::kShortened,
                               .steps = format::to_range(hold.steps()),
                               .reason = record_.shortened_by(),
                               .text = hold.shortened()};
  for (const RecorderInfo& holder : result->holders) answer.holders.push_back(holder.address());
  tell_of_verification(answer, result->build_has_diverged);
  return answer;
}

// ---- The holds that follow ----

os::Task<> MarkJob::follow_up(Hold::Purpose purpose) {
  if (purpose == Hold::SHORTCUT) {
    co_await find_shortcut(kLateShortcutWait);
  } else if (is_at_late_screenshots(record_)) {
    if (record_.late_screenshots().empty() && record_.tester_late_from() == 0) co_return;
    co_await uploads_.wait_for_late_ones();
    if (record_.late_screenshots().empty()) co_return;
  } else {
    if (purpose == Hold::AFTERMATH) co_await hold_own_screenshot();
    co_await wait_for_aftermath();
  }
  os::Task<> holding = purpose == Hold::CLIENTS ? hold_clients() : settle_follow_up(purpose);
  co_await holding;
}

os::Task<> MarkJob::hold_clients() {
  if (!is_at_late_screenshots(record_)) co_await recall_uploads();
  std::deque<MarkId>& queue = context_.clients_queue;
  if (queue.size() >= kMaxQueuedClientHolds) {
    log::warning("mark keeps no frames or screenshots", "mark", id(), "why",
                 "too many are waiting");
    co_return;
  }
  queue.push_back(id());
  while (queue.front() != id()) co_await context_.clients_queue_moved.wait();
  if (!is_at_late_screenshots(record_)) uploads_.note_those_to_come();
  co_await settle_follow_up(Hold::CLIENTS);
  uploads_.note_those_out_of_reach();
  queue.pop_front();
  context_.clients_queue_moved.notify();
}

os::Task<> MarkJob::settle_follow_up(Hold::Purpose purpose) {
  const Attempts::Draft draft = [this, purpose] {
    if (purpose == Hold::CLIENTS) uploads_.report_what_is_out_of_reach();
    return draft_follow_up(purpose, session_, record_, surviving_pieces());
  };
  const std::optional<Result> result =
      co_await context_.holds.pass(purpose, attempts_.settle(purpose, draft));
  if (result && result->answer == Result::Answer::kEnded) record_.clear_holders();
}

bool MarkJob::has_aftermath() const {
  const Step last = step() + session_.steps_in(session_.options.aftermath_s);
  // A room that hangs or pauses may never get there.
  const os::Time give_up = started_ + 2 * std::chrono::seconds(session_.options.aftermath_s);
  return session_.closing || session_.now() >= give_up ||
         (context_.history.has_logged(last) && session_.now() >= started_ + kClientDelay);
}

os::Task<> MarkJob::wait_for_aftermath() {
  while (!has_aftermath()) co_await context_.history.grew().wait_for(1s);
}

// Only this uplink can hold it, and its machine may not outlast the aftermath.
os::Task<> MarkJob::hold_own_screenshot() {
  while (!record_.has_attempt() && !has_aftermath() && !uploads_.own_screenshot())
    co_await context_.history.grew().wait_for(1s);
  if (record_.has_attempt() ? record_.attempt().purpose() != Hold::CLIENTS : has_aftermath())
    co_return;
  const Attempts::Draft draft = [this]() -> std::optional<Hold> {
    const std::optional<Piece> screenshot = uploads_.own_screenshot();
    if (!screenshot) return std::nullopt;
    return draft_for_screenshot(record_, *screenshot);
  };
  co_await context_.holds.pass(Hold::CLIENTS, attempts_.settle(Hold::CLIENTS, draft));
  record_.clear_attempt();
  attempts_.save();
}

// ---- What the holds are made from ----

std::vector<Piece> MarkJob::surviving_pieces() const {
  std::vector<Piece> pieces = context_.history.pieces({Piece::BUILD, Piece::BASE, Piece::LOG});
  pieces.insert(pieces.end(), recalled_.begin(), recalled_.end());
  if (!record_.unfinished_run().empty())
    pieces.push_back(format::pack_run(format::decode_run(record_.unfinished_run())).piece);
  if (!record_.answer().empty()) {
    if (record_.has_shortcut()) pieces.push_back(record_.shortcut());
    for (Piece& piece :
         context_.history.pieces({Piece::FRAMES, Piece::SCREENSHOT, Piece::REPORT})) {
      if (recalled_uploads_.empty() || !recalled_uploads_.contains(name_of(piece)))
        pieces.push_back(std::move(piece));
    }
    for (const auto& [name, piece] : recalled_uploads_) pieces.push_back(piece);
  }
  std::erase_if(pieces, [&](const Piece& piece) { return attempts_.is_gone(piece); });
  return pieces;
}

format::WindowPlan MarkJob::plan() const {
  return format::plan_window(surviving_pieces(), format::to_range(record_.asked()),
                             context_.reporter.log_account());
}

}  // namespace tickrec::uplink
