#include "uplink/mark_job.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "format/checkpoint.hpp"
#include "format/log.hpp"
#include "uplink/follow_ups.hpp"
#include "uplink/mark_answers.hpp"
#include "uplink/recall.hpp"
#include "uplink/saved_answers.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Hold;
using format::Piece;
using Result = protocol::HoldResult;

// A press that takes this long is logged, with where its time went.
constexpr os::Duration kSlowAnswer = 500ms;
// Nobody waits for this: the press has its answer, and a re-run can do without the shortcut.
constexpr os::Duration kLateShortcutWait = 10s;
// A press that takes longer is probably cut off, and gains nothing if others pause for it.
constexpr os::Duration kLongestAwaited = 10s;
// Recorders that have been silent for longer than this are taken to be lost.
constexpr os::Duration kLongestHolderWait = 10min;
// Each takes up to kRecallWait. A tester is waiting, and the step itself can be saved.
constexpr int kLooksForWindow = 30;
constexpr os::Duration kRefusalLife = 500ms;
// Clients upload their frames every two seconds.
constexpr os::Duration kClientDelay = 4s;

bool is_of_failure(const format::MarkInfo& mark) {
  return mark.origin() == format::MarkInfo::CRASH || mark.origin() == format::MarkInfo::HANG;
}

bool is_logged_back_to_a_gap(const format::WindowPlan& plan, const format::LogAccount& account) {
  return !plan.gaps.empty() && std::ranges::any_of(account.gaps(), [&](const format::Steps& gap) {
    return Step(gap.last()) == plan.gaps.back().last;
  });
}

std::string when_held(const Result& result) {
  std::vector<std::string> parts;
  parts.reserve(result.holders.size());
  for (size_t i = 0; i < result.holders.size(); ++i)
    parts.push_back(
        fmt::format("{}@{}ms", result.holders[i].address(), result.held_after[i] / 1ms));
  return fmt::to_string(fmt::join(parts, ","));
}

}  // namespace

MarkJob::MarkJob(MarkContext& context, SpooledMark record)
    : context_(context),
      session_(context.session),
      record_(std::move(record)),
      attempts_(session_, context.history, context.pool, context.streams, context.object_sender,
                context.ranges, record_),
      started_(session_.now()) {
  if (!record_.tail().empty()) lent_tail_ = context.history.lend(format::Object(record_.tail()));
  session_.need_first_base();
  if (!std::exchange(session_.recipe.is_pressed, true)) context.history.grew().notify();
  attempts_.save();
}

os::Task<> MarkJob::run() {
  if (phase() == MarkPhase::kSaving) co_await acknowledge();
  send_answer();
  while (!put_off_by_ && phase() != MarkPhase::kDone) {
    co_await follow_up();
    record_.clear_attempt();
    drop_tail_once_logged();
    plan_ = {};
    planned_version_.reset();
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
         !context_.checkpoints.restarting_log();
}

bool MarkJob::is_late_with_tail(os::Duration time) const {
  return !is_answered() && !record_.tail().empty() && session_.now() >= started_ + time &&
         !context_.history.has_logged(step());
}

bool MarkJob::is_awaited() const {
  return phase() <= MarkPhase::kShortcut && session_.now() < started_ + kLongestAwaited;
}

// Packing a base takes about as long as sending its copies.
double MarkJob::progress() const {
  if (!has_waited_for_base_) return attempts_.part_sent();
  if (!context_.checkpoints.restarting_log()) return (1 + attempts_.part_sent()) / 2;
  const double chunks = std::max<size_t>(1, format::chunk_count(session_.room.world_bytes()));
  return std::min(1.0, context_.history.staged_objects() / chunks) / 2;
}

void MarkJob::send_answer() const {
  if (is_answered()) session_.room.answer(id(), shared_memory::decode_answer(record_.answer()));
}

void MarkJob::add_wants(Wants& wants) const {
  if (phase() > MarkPhase::kShortcut) return;
  if (phase() == MarkPhase::kSaving) wants.from = std::min(wants.from, asked().first);
  if (record_.has_shortcut()) wants.shortcuts.emplace(record_.shortcut().steps().first());
  if (late_shortcut_) wants.shortcuts.emplace(*late_shortcut_);
}

// ---- The first hold ----

os::Task<> MarkJob::acknowledge() {
  if (!record_.has_attempt()) {
    co_await wait_for_history();
    co_await wait_for_holders_of_step();
    co_await recall_distant_past();
    if (fall_back_before_gap()) co_await recall_distant_past();
    co_await find_shortcut(0s);
  }
  const os::Time prepared = session_.now();
  const std::optional<Result> result = co_await context_.holds.pass(Hold::WINDOW, hold_window());
  shared_memory::Answer answer = result ? answer_for(record_, *result) : answer_for_no_window();
  const bool is_released = result && result->answer == Result::Answer::kEnded;
  const auto earlier = recall_saved(session_.spool, id());
  if (result && result->held()) {
    remember_saved(session_.spool, id(), answer);
  } else if (earlier && !is_released) {
    record_.set_answer(shared_memory::encode(*earlier));
    record_.clear_attempt();
    co_return attempts_.save();
  }
  if (result && must_put_off(*result)) {
    log::warning("mark not saved yet, and kept for later", "mark", id(), "why", answer.text);
    put_off_by_ = std::move(answer);
    co_return;
  }
  record_.set_answer(shared_memory::encode(answer));
  for (const os::Address& holder : answer.holders) record_.add_holders(holder);
  if (result && result->held()) record_.set_saved_window(record_.attempt().id());
  if (result) record_.set_share_used(result->share_used);
  record_.clear_attempt();
  attempts_.save();
  if (!earlier && !is_of_failure(record_.mark()))
    context_.reporter.count_press(answer.outcome, session_.now() - started_);
  log::debug("mark answered", "mark", id(), "step", step(), "took_ms",
             (session_.now() - started_) / 1ms, "holders",
             fmt::to_string(fmt::join(answer.holders, ",")));
  if (session_.now() - started_ >= kSlowAnswer) {
    log::info("mark was slow", "mark", id(), "step", step(), "packing_ms",
              (packed_ - started_) / 1ms, "preparing_ms", (prepared - packed_) / 1ms, "holding_ms",
              (session_.now() - prepared) / 1ms, "asked",
              result ? fmt::to_string(fmt::join(result->asked, ",")) : "", "held",
              result ? when_held(*result) : "");
  }
  if (!answer.reason.empty())
    log::warning("mark not saved in full", "mark", id(), "why", answer.text);
}

// A refusal asks every recorder and then withdraws, so it is the dearest of answers. In a backlog,
// one serves for a moment for all who flood as much or more (rule 39).
os::Task<std::optional<Result>> MarkJob::hold_window() {
  MarkContext::PastLimit& latest = context_.past_limit;
  const uint32_t percent = record_.share_percent();
  if (percent > 0 && percent <= latest.share_percent && session_.now() < latest.at + kRefusalLife &&
      context_.holds.has_backlog() && !record_.has_attempt())
    co_return latest.result;
  const Attempts::Draft draft = [this] { return draft_window(); };
  std::optional<Result> result = co_await attempts_.settle(Hold::WINDOW, draft);
  if (result && result->only_past_limit) latest = {*result, percent, session_.now()};
  co_return result;
}

shared_memory::Answer MarkJob::answer_for_no_window() {
  const format::WindowPlan& window = plan();
  return answer_for_missing_step(record_, reason_for(window), window.shortfall);
}

bool MarkJob::must_put_off(const Result& result) const {
  const bool may_pass =
      result.answer == Result::Answer::kDenied || result.answer == Result::Answer::kShareFull;
  const bool nobody_hears = is_of_failure(record_.mark()) || !session_.room.hears_answers();
  return may_pass && nobody_hears && !session_.options.unsent.empty();
}

os::Task<> MarkJob::wait_for_history() {
  const bool is_running = !record_.unfinished_run().empty();
  while (!is_running && !context_.log.has_passed(step()) && !session_.ended)
    co_await context_.polled.wait();
  if (!context_.history.has_logged(step()) && (is_running || !take_tail())) context_.log.flush();
  context_.checkpoints.poll();
  has_waited_for_base_ = context_.checkpoints.restarting_log();
  if (has_waited_for_base_) session_.room.hurry_base();
  while (context_.checkpoints.restarting_log()) co_await context_.history.grew().wait();
  packed_ = session_.now();
  context_.pool.hurry();
  while (!context_.pool.ready()) co_await context_.pool.changed().wait();
}

bool MarkJob::take_tail() {
  std::optional<format::Packed> tail = context_.log.tail_with(step());
  if (!tail) return false;
  record_.set_tail(tail->objects.front().content());
  *record_.mutable_tail_piece() = std::move(tail->piece);
  lent_tail_ = context_.history.lend(std::move(tail->objects.front()));
  return true;
}

void MarkJob::drop_tail_once_logged() {
  if (!context_.history.has_logged(step())) return;
  record_.clear_tail();
  record_.clear_tail_piece();
  lent_tail_.reset();
}

// A step that has left the spool is only on the recorders that had it. While as many are silent as
// it has copies, nothing shows that it was evicted, so the press waits.
os::Task<> MarkJob::wait_for_holders_of_step() {
  const std::vector<StepRange> resident = context_.history.resident_stretches();
  if (resident.empty()) co_return;
  if (step() >= resident.front().first)
    co_return co_await look_for_holders_of_window(resident.front().first);
  std::vector<Piece> found = context_.history.pieces({Piece::BUILD});
  const TakeRecalled take = [&](const protocol::ListPieces::Reply& listed) {
    found.insert(found.end(), listed.pieces().begin(), listed.pieces().end());
    return format::plan_window(found, {step(), step()}).whole();
  };
  // A sender begins anew at each turn, so it must decide within one.
  const UplinkOptions& options = session_.options;
  const os::Duration longest =
      options.is_from_unsent_file ? options.linger * 4 / 5 : kLongestHolderWait;
  while (session_.now() < started_ + longest) {
    const size_t silent = co_await recall(context_, record_, take);
    if (silent < options.copies) co_return;
    co_await context_.pool.follow_moves();
    co_await os::sleep(session_.loop(), kRecallWait);
  }
  lost_before_ = resident.front().first;  // To fetch from them would never end.
}

// The step is in the spool, which begins at `spooled`. If its window's earlier part is only on
// recorders that stay silent while others take the stream, the mark does without that part.
os::Task<> MarkJob::look_for_holders_of_window(Step spooled) {
  const format::WindowPlan& window = plan();
  if (!window.runnable || Step(window.log.front().steps().first()) >= spooled) co_return;
  std::vector<Piece> found = context_.history.pieces({Piece::BUILD});
  const TakeRecalled take = [&](const protocol::ListPieces::Reply& listed) {
    found.insert(found.end(), listed.pieces().begin(), listed.pieces().end());
    return format::plan_window(
               found, {window.runnable->first, std::max(window.runnable->first, spooled - 1)})
        .whole();
  };
  for (int looks = 0; looks < kLooksForWindow;) {
    const size_t silent = co_await recall(context_, record_, take);
    if (silent < session_.options.copies) co_return;
    if (context_.streams.flowing()) {
      ++looks;
    } else {
      co_await context_.streams.changed().wait_for(kRecallWait);
    }
  }
  lost_before_ = spooled;
}

os::Task<> MarkJob::recall_distant_past() {
  // Pieces are not forgotten in order, so knowing the first run does not show that all are known.
  if (plan().whole()) co_return;
  const TakeRecalled take = [this](const protocol::ListPieces::Reply& listed) {
    for (const Piece& piece : listed.pieces()) {
      if (piece.kind() == Piece::LOG || piece.kind() == Piece::BASE) recalled_.push_back(piece);
    }
    return plan().whole();
  };
  // What lies before a gap is worth keeping, but cannot make the window longer.
  const bool is_final = is_logged_back_to_a_gap(plan(), context_.reporter.log_account());
  co_await recall(context_, record_, take, is_final ? kRecallWait / 3 : kRecallWait);
}

// A room that has failed gives no checkpoint for the steps after a gap, and nobody can press again.
// So its mark goes on the last step that can be re-run. Returns whether it has moved.
bool MarkJob::fall_back_before_gap() {
  format::MarkInfo& mark = *record_.mutable_mark();
  if (!is_of_failure(mark) || plan().runnable) return false;
  const std::vector<Piece> pieces = surviving_pieces();
  std::set<Step, std::greater<>> ends;
  for (const Piece& piece : pieces) {
    if (piece.kind() == Piece::LOG) ends.emplace(piece.steps().last());
  }
  for (const Piece& piece : pieces) {
    if (piece.kind() == Piece::LOG && piece.steps().first() > 0)
      ends.erase(Step(piece.steps().first() - 1));
  }
  for (const Step end : ends) {
    if (end >= step() || !format::plan_window(pieces, {end, end}).runnable) continue;
    const Step first = std::max(session_.first_step(), end - (asked().last - asked().first));
    *record_.mutable_asked() = format::to_steps({first, end});
    mark.set_unreached_step(std::max(mark.unreached_step(), mark.step()));
    mark.set_step(end.number());
    return true;
  }
  return false;
}

os::Task<> MarkJob::find_shortcut(os::Duration wait) {
  if (record_.has_shortcut()) co_return;
  const format::WindowPlan& window = plan();
  if (!window.runnable || !window.base) co_return;
  const CheckpointPicker::Shortcut shortcut = co_await context_.checkpoints.shortcut_for(
      window.runnable->first, *window.base, session_.now() + wait);
  late_shortcut_ = shortcut.late;
  if (shortcut.late && phase() == MarkPhase::kSaving) {
    stand_in_ = context_.checkpoints.waypoint_for(window.runnable->first, *window.base);
  } else if (shortcut.piece) {
    *record_.mutable_shortcut() = *shortcut.piece;
  }
}

std::optional<Hold> MarkJob::draft_window() {
  const format::WindowPlan& window = plan();
  if (!window.runnable) return std::nullopt;
  Hold hold = format::hold_for(window);
  if (window.evicted || (attempts_.anything_gone() && !hold.shortened().empty()))
    hold.set_shortened("part of the window was already evicted, or is out of reach: " +
                       hold.shortened());
  if (record_.has_shortcut()) *hold.add_hints() = record_.shortcut();
  if (stand_in_) *hold.add_hints() = *stand_in_;
  if (late_shortcut_) hold.set_late_shortcut(late_shortcut_->number());
  choose_splits(window);
  for (const Step split : split_steps_) {
    if (split > window.runnable->first) hold.add_split_steps(split.number());
  }
  hold.set_step_cpu_us(session_.room.step_cpu_us());

  record_.set_window_base(window.checkpoint().steps().first());
  record_.mutable_window_log()->set_first(window.log.front().steps().first());
  record_.mutable_window_log()->set_last(window.log.back().steps().last());
  const bool can_rerun = format::obstacle_of(hold, record_.mark()).empty();
  record_.set_shortened_by(can_rerun ? reason_for(window) : "cannot_rerun");
  format::withhold_guarantee(hold, record_.mark());
  return hold;
}

void MarkJob::choose_splits(const format::WindowPlan& window) {
  split_steps_.clear();
  if (context_.holds.has_backlog() || context_.streams.tight()) return;
  const Piece& ready = record_.has_shortcut() ? record_.shortcut() : window.checkpoint();
  const Step start = late_shortcut_.value_or(Step(ready.steps().first()));
  split_steps_ = context_.splits.choose({start, window.runnable->last});
}

std::string MarkJob::reason_for(const format::WindowPlan& window) const {
  if (window.shortfall.empty()) return "";
  if (window.whole()) return "unhashed";
  return window.evicted || attempts_.anything_gone() ? "evicted" : "gap";
}

// ---- The holds that follow ----

os::Task<> MarkJob::follow_up() {
  if (phase() == MarkPhase::kShortcut) return hold_shortcut();
  if (phase() == MarkPhase::kAftermath) return hold_aftermath();
  if (phase() == MarkPhase::kLeadUp) return hold(Hold::LEAD_UP);
  if (phase() == MarkPhase::kUploads) return uploads_.hold_all_so_far();
  TICKREC_ASSERT(phase() == MarkPhase::kLateUploads);
  return uploads_.hold_late_ones();
}

os::Task<> MarkJob::hold_shortcut() {
  co_await find_shortcut(kLateShortcutWait);
  os::Scope beside(session_.loop());
  if (const std::optional<Piece> start = record_.has_shortcut() ? record_.shortcut() : plan().base;
      start && !split_steps_.empty())
    beside.spawn(context_.splits.hold(record_, *start, split_steps_));
  co_await hold(Hold::SHORTCUT);
  co_await beside.join();
}

os::Task<> MarkJob::hold_aftermath() {
  const auto is_played = [this] { return has_aftermath(); };
  co_await uploads_.hold_own_screenshot(is_played);
  while (!is_played()) co_await context_.history.grew().wait_for(1s);
  co_await hold(Hold::AFTERMATH);
}

os::Task<> MarkJob::hold(Hold::Purpose purpose) {
  const Attempts::Draft draft = [this, purpose] {
    std::vector<Piece> pieces;
    if (purpose != Hold::SHORTCUT) {
      const Step first = purpose == Hold::LEAD_UP ? start_of_lead_up(session_, record_) : step();
      pieces = surviving_pieces(std::min(Step(record_.window_base()), first));
    } else if (record_.has_shortcut() && !attempts_.is_gone(record_.shortcut())) {
      pieces.push_back(record_.shortcut());
    }
    return draft_follow_up(purpose, session_, record_, std::move(pieces));
  };
  co_await context_.holds.pass(purpose, attempts_.settle(purpose, draft));
}

bool MarkJob::has_aftermath() const {
  const Step last = step() + session_.steps_in(session_.options.aftermath_s);
  // A room that hangs or pauses may never get there.
  const os::Time give_up = started_ + 2 * std::chrono::seconds(session_.options.aftermath_s);
  return session_.closing || session_.now() >= give_up ||
         (context_.history.has_logged(last) && session_.now() >= started_ + kClientDelay);
}

// ---- What the holds are made from ----

std::vector<Piece> MarkJob::surviving_pieces(Step from) const {
  // An earlier base may have to stand in for one that is gone.
  if (attempts_.anything_gone()) from = Step();
  std::vector<Piece> pieces = context_.history.pieces_from(from);
  std::erase_if(pieces, [&](const Piece& piece) {
    return piece.kind() != Piece::BUILD && Step(piece.steps().last()) < lost_before_;
  });
  pieces.insert(pieces.end(), recalled_.begin(), recalled_.end());
  if (record_.has_unfinished_piece()) {
    pieces.push_back(record_.unfinished_piece());
  } else if (!record_.unfinished_run().empty()) {
    pieces.push_back(format::pack_run(format::decode_run(record_.unfinished_run())).piece);
  }
  if (record_.has_tail_piece()) pieces.push_back(record_.tail_piece());
  if (is_answered() && record_.has_shortcut()) pieces.push_back(record_.shortcut());
  std::erase_if(pieces, [&](const Piece& piece) { return attempts_.is_gone(piece); });
  return pieces;
}

const format::WindowPlan& MarkJob::plan() {
  const bool is_plain = recalled_.empty() && lost_before_ == Step() && !attempts_.anything_gone();
  if (is_plain && planned_version_ == context_.history.version()) return plan_;
  const format::LogAccount account = context_.reporter.log_account();
  plan_ = format::plan_window(surviving_pieces(asked().first), asked(), account);
  planned_version_.reset();
  if (is_plain && plan_.whole()) planned_version_ = context_.history.version();
  // Why it falls short may lie further back.
  if (!plan_.whole()) plan_ = format::plan_window(surviving_pieces(), asked(), account);
  return plan_;
}

}  // namespace tickrec::uplink
