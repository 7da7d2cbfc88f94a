#include "uplink/first_base.hpp"

#include "base/log.hpp"
#include "format/log.hpp"
#include "format/recipe.hpp"
#include "protocol/patient_call.hpp"
#include "protocol/remaking/youth.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Piece;

// The recipe follows from the log's first run, which takes up to 1.5 s to fill.
constexpr os::Duration kTimeForRecipe = 3s;
// A worker takes a tenth of a second for each, and up to 256 rooms stand in line. A room that gave
// up on a recorder that answers would only add to the overload.
constexpr os::Duration kTimeForTrial = 2min;
constexpr os::Duration kPatienceForTrial = 3s;
constexpr os::Duration kTimeForWarning = 8s;
// An ended room that has not found its recorders by then goes to the disk, which takes the base.
constexpr os::Duration kTimeToEnd = 2s;
// The same if they are neither silent nor failing, but still lack its log. From the disk it would
// cost them three bases.
constexpr os::Duration kTimeForLateRecorders = 30s;

bool is_first_base(const Entry& entry) {
  return entry.kind() == Piece::BASE && entry.steps().first == Step();
}

std::optional<StateHash> first_hash(History& history) {
  const Entry* run = history.latest(Piece::LOG, Step());
  if (run == nullptr) return std::nullopt;
  const std::optional<Bytes> content = history.read(ObjectId(run->piece.objects(0)));
  return content ? format::decode_run(*content).front().hash : std::nullopt;
}

// A waypoint or a second base would name the first one's keys.
bool has_few_steps(const LiveSession& session, const History& history) {
  const uint64_t seconds =
      std::min<uint64_t>({protocol::kYouth / 1s, session.options.waypoint_interval_s,
                          session.options.base_interval_s / 2});
  return !history.has_logged(Step(session.steps_in(seconds)));
}

bool is_young(const LiveSession& session, const History& history) {
  return session.now() < session.opened + protocol::kYouth && has_few_steps(session, history);
}

// A usual world compresses 2:1.
bool may_do_without_base(const LiveSession& session, const History& history,
                         const protocol::ObjectSender& object_sender) {
  return format::may_be_only_a_recipe(session.info) && is_young(session, history) &&
         object_sender.would_have_made(session.info, session.info.world_bytes() / 2);
}

}  // namespace

FirstPacking::FirstPacking(LiveSession& session, History& history,
                           const protocol::ObjectSender& object_sender)
    : session_(session), history_(history) {
  if (session.recipe.is_pressed || history.latest(Piece::BASE) != nullptr ||
      !may_do_without_base(session, history, object_sender)) {
    session.need_first_base();
  } else {
    session.put_off_first_base(true);
  }
}

void FirstPacking::poll(StreamsState streams) {
  if (session_.recipe.is_base_needed) return;
  const os::Time now = session_.now();
  if (session_.ended) ended_at_ = std::min(ended_at_, now);
  const os::Time due = !session_.ended
                           ? session_.opened + protocol::kShortLife
                           : ended_at_ + (streams.are_placed ? kTimeForLateRecorders : kTimeToEnd);
  const bool is_late = !streams.are_flowing && now >= due;
  const std::optional<StepRange> log = history_.unbroken_log();
  const bool has_gap = session_.room.last_dropped_step() || (log && log->first > Step());
  if (streams.have_lost_a_recorder || is_late || has_gap) return session_.need_first_base();
  // It was being packed only in case of a press.
  if (session_.ended && history_.latest(Piece::BASE) == nullptr) session_.put_off_first_base(true);
}

FirstBase::FirstBase(LiveSession& session, History& history, protocol::ObjectSender& object_sender)
    : session_(session), history_(history), object_sender_(object_sender), tasks_(session.loop()) {
  if (may_do_without_base(session, history, object_sender)) {
    state_ = State::kUnheard;
  } else {
    session.need_first_base();
  }
}

bool FirstBase::withholds(const Entry& entry) const {
  if (entry.kind() == Piece::RECIPE) return state_ != State::kWithheld;
  return state_ != State::kOffered && is_first_base(entry);
}

void FirstBase::hear(const protocol::Store::Reply& reply, const os::Address& address,
                     const std::function<bool(const Entry&)>& has_taken) {
  if (state_ == State::kOffered) return;
  if (!reply.remakes() || object_sender_.has_recipe_failed()) {
    tasks_.cancel();
    return offer();
  }
  recorder_ = reply.recorder();
  recorder_.set_address(address);
  const auto has = [&](Kind kind) {
    const Entry* entry = history_.latest(kind, Step());
    return entry != nullptr && has_taken(*entry);
  };
  has_build_ = has_build_ || has(Piece::BUILD);
  has_recipe_ = has(Piece::RECIPE);
  if (std::exchange(state_, State::kWithheld) == State::kUnheard) {
    are_rooms_short_ = reply.rooms_are_short();
    tasks_.spawn(run());
  }
  add_recipe();
  history_.grew().notify();
}

void FirstBase::add_recipe() {
  if (history_.latest(Piece::RECIPE) != nullptr) return;
  if (const std::optional<StateHash> hash = first_hash(history_))
    history_.add(format::pack_recipe(*hash));
}

void FirstBase::offer() {
  state_ = State::kOffered;
  session_.need_first_base();
  history_.grew().notify();
}

os::Task<> FirstBase::run() {
  bool is_proving = false;
  bool is_making = false;
  bool has_warned = false;
  while (state_ == State::kWithheld && !object_sender_.has_recipe_failed()) {
    const bool may_end_soon =
        are_rooms_short_ && session_.now() < session_.opened + protocol::kShortLife;
    const bool may_stay_away = !session_.recipe.is_pressed && (session_.ended || may_end_soon);
    if (has_ended_unmarked() && is_proven()) co_return;
    if (session_.ended ? !may_stay_away || !has_few_steps(session_, history_)
                       : !is_young(session_, history_))
      break;
    if (!may_stay_away) session_.put_off_first_base(false);
    if (may_stay_away) {
      if (!std::exchange(is_proving, true)) tasks_.spawn(prove());
    } else if (has_build_ && history_.latest(Piece::BASE, Step()) != nullptr) {
      if (!std::exchange(is_making, true)) tasks_.spawn(have_keys_made());
    } else if (has_build_ && session_.recipe.is_pressed) {
      if (!std::exchange(has_warned, true)) tasks_.spawn(warn_of_press());
    }
    const os::Time grown_up =
        session_.opened + (may_end_soon ? protocol::kShortLife : protocol::kYouth);
    co_await history_.grew().wait_until(has_ended_unmarked() ? os::kNever : grown_up);
  }
  offer();
}

// Whether a recipe is on its way to this recorder, or to another that will try it. One that is slow
// to take that would be slower to take a base.
bool FirstBase::is_only_late() const {
  return !session_.recipe.is_base_needed && first_hash(history_) &&
         (!has_recipe_ || session_.options.copies > 1);
}

// The session's recipe is tried by the first recorder that is ready to, on another machine.
os::Task<> FirstBase::prove() {
  LiveSession::Recipe& recipe = session_.recipe;
  const bool is_elsewhere = recorder_.machine() != session_.options.machine;
  const os::Time began = session_.now();
  while (!is_proven()) {
    const os::Time deadline = began + (is_only_late() ? kTimeForLateRecorders : kTimeForRecipe);
    if (has_recipe_ && is_elsewhere && !recipe.has_worked && recipe.trial.expired()) {
      const auto trial = std::make_shared<bool>();
      recipe.trial = trial;
      has_worked_here_ = co_await have_recipe_tried(false);
      if (!has_worked_here_) break;
    } else if (has_recipe_ && !has_worked_here_) {
      has_worked_here_ = co_await have_recipe_tried(true);
      if (!has_worked_here_) break;
    } else if (!recipe.trial.expired()) {
      co_await history_.grew().wait_for(kPatienceForTrial);
    } else if (session_.now() < deadline) {
      co_await history_.grew().wait_until(deadline);
    } else {
      break;
    }
  }
  is_proven() ? history_.grew().notify() : offer();
}

os::Task<bool> FirstBase::have_recipe_tried(bool build_will_do) {
  protocol::Remake request;
  *request.mutable_session() = session_.info;
  request.set_session_key(session_.key());
  request.set_build_will_do(build_will_do);
  auto trial = protocol::call_while_alive(session_.host, recorder_.address(), std::move(request),
                                          kTimeForTrial, kPatienceForTrial);
  os::Outcome<protocol::Remake::Reply> reply = co_await os::attempt(std::move(trial));
  if (!reply) {
    log::debug("the recipe was not tried", "recorder", recorder_.address(), "why",
               reply.error().what());
    co_return false;
  }
  if (reply->differs()) {
    object_sender_.note_failed_recipe();
    co_return false;
  }
  if (!build_will_do) session_.recipe.has_worked = true;
  co_return true;
}

// The worker then makes and packs the world while the room is still packing its own.
os::Task<> FirstBase::warn_of_press() {
  protocol::Remake request;
  *request.mutable_session() = session_.info;
  request.set_is_awaited(true);
  request.set_gets_ready(true);
  co_await object_sender_.remake(recorder_.address(), std::move(request), kTimeForWarning);
}

// Whatever comes of it, the stream then sends what is still missing, unless the recipe will do.
os::Task<> FirstBase::have_keys_made() {
  const Entry* base = history_.latest(Piece::BASE, Step());
  if (base == nullptr) co_return offer();
  protocol::Store request;
  *request.mutable_session() = session_.info;
  *request.add_pieces() = base->piece;
  const os::Duration timeout = session_.opened + protocol::kYouth - session_.now();
  co_await os::attempt(object_sender_.prepare(recorder_.address(), std::move(request), timeout));
  if (!has_ended_unmarked()) offer();
}

}  // namespace tickrec::uplink
