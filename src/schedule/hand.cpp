#include "schedule/hand.hpp"

#include "base/limits.hpp"
#include "os/detector.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;
using protocol::Progress;
using protocol::Query;
using protocol::StillWaiting;
using protocol::detail::encode_request;
using protocol::detail::open_reply;

// A worker answers a ping when it has news, or after this long: sooner while a person's play is
// young, since a delay then counts for more.
constexpr os::Duration kShortestPingWait = 200ms;
constexpr os::Duration kLongestPingWait = 400ms;
constexpr int kPingsInALifetime = 8;
constexpr os::Duration kPingTimeout = 3s;
constexpr os::Duration kTimeToReply = 50ms;
// After this, another worker is given its segments, free or not.
constexpr os::Duration kLostAfter = 1200ms;
// What has gone before counts as this much of new evidence, in seconds.
constexpr double kWeightOfThePast = 0.1;
constexpr double kPartDeniedIfStarved = 0.7;
// Even a play that waits for its holders does more than this, unless it is stopped or its disk
// hangs.
constexpr double kPartUsedIfStill = 0.0002;
constexpr double kLongestStillness = 2;
constexpr double kLeastSpeed = 0.01;
// A larger query must not hold up pings.
constexpr size_t kSmallQueryBytes = 512 * limits::kKiB;
constexpr size_t kCheapQueryBytes = 4 * limits::kMiB;

double seconds(os::Duration time) { return std::chrono::duration<double>(time).count(); }
double from_us(uint64_t us) { return static_cast<double>(us) / 1e6; }
double seconds_run(const Progress& progress) {
  return (static_cast<double>(progress.opening_ms()) + progress.playing_ms()) / 1000;
}
uint32_t in_ms(os::Duration time) { return std::clamp<int64_t>(time / 1ms, 1, UINT32_MAX); }

}  // namespace

bool is_cheap_to_send(const Query& query) { return query.ByteSizeLong() < kCheapQueryBytes; }

Hand::Hand(os::Host& host, const Query& query, Terms terms, os::Time deadline, os::Signal& changed)
    : host_(host),
      terms_(std::move(terms)),
      changed_(changed),
      is_a_persons_(query.urgency() == Query::PERSON),
      id_(host.random() | 1),
      sent_(host.loop.now()),
      heard_(sent_),
      reported_(sent_),
      speed_(terms_.waits_for_a_core ? std::min(cores_of(terms_.worker), 1.0)
                                     : share_of_a_new_job(terms_.worker)),
      following_(host.loop),
      asking_(host.loop) {
  const bool waits = terms_.waits_for_a_core && !has_a_free_core(terms_.worker);
  progress_.set_state(waits ? Progress::WAITING : Progress::OPENING);
  if (waits) progress_.set_starts_in_ms(in_ms(wait_for_a_core(terms_.worker)));
  asking_.spawn(ask(query, deadline));
  following_.spawn(keep_following());
}

os::Task<> Hand::ask(const Query& query, os::Time deadline) {
  const os::Duration time_left = deadline - host_.loop.now();
  Query own;  // It merges with the query, whose build is too large to copy.
  own.set_id(id_);
  own.set_segments(end() - first());
  own.set_work_ms(in_ms(terms_.work));
  own.set_is_an_offer(terms_.is_an_offer);
  own.set_waits_for_a_core(terms_.waits_for_a_core);
  own.set_age_ms(in_ms(terms_.age));
  own.set_play(std::exchange(terms_.play, {}));
  Bytes request = encode_request(query, time_left);
  own.AppendToString(&request);
  // A play's answer is small too, so it saves a handshake by using the probe's connection.
  const bool is_small =
      request.size() < kSmallQueryBytes && !(query.play().empty() && own.play().empty());
  auto calling = protocol::exchange(host_, worker().address(), std::move(request), time_left,
                                    is_small ? os::Lane::kUrgent : os::Lane::kBulk);
  os::Outcome<Bytes> frame = co_await os::attempt(std::move(calling));
  following_.cancel();
  try {
    auto reply = format::parse<Query::Reply>(open_reply(*frame), "a reply");
    if (reply.has_progress()) note(std::move(*reply.mutable_progress()));
    ending_.emplace(std::move(reply));
  } catch (const Error& error) {
    ending_.emplace(error, static_cast<bool>(frame));
  }
  heard_ = host_.loop.now();
  changed_.notify();
}

os::Duration Hand::ping_wait() const {
  if (!is_a_persons_) return kLongestPingWait;
  return std::clamp((heard_ - sent_ + terms_.age) / kPingsInALifetime, kShortestPingWait,
                    kLongestPingWait);
}

os::Task<> Hand::keep_following() {
  for (;;) {
    const os::Time asked = host_.loop.now();
    const os::Duration wait = ping_wait();
    const Progress::State known = state();
    StillWaiting ping;
    ping.set_query(id_);
    ping.set_revision(sent_revision_ = revision_);
    ping.set_segments(end() - first());
    ping.set_work_ms(in_ms(terms_.work));
    ping.set_wait_ms(in_ms(wait));
    // How long it must wait was only a guess, so that is asked at once.
    ping.set_known_state(has_reported_ || known != Progress::WAITING ? known : Progress::UNKNOWN);
    ping.set_known_segments(finished_);
    auto pinging = protocol::call(host_, worker().address(), ping, wait + kPingTimeout);
    os::Outcome<StillWaiting::Reply> reply = co_await os::attempt(std::move(pinging));
    // Any refusal shows that it is there, but for that of one whose plays are stalled.
    if (reply || !is_workers_own(reply.error())) heard_ = host_.loop.now();
    if (reply && reply->has_progress()) note(std::move(*reply->mutable_progress()));
    changed_.notify();
    const bool is_first_report = has_reported_ && ping.known_state() == Progress::UNKNOWN;
    if (state() == known && finished_ == ping.known_segments() && !is_first_report)
      co_await os::sleep_until(host_.loop, asked + wait);
  }
}

void Hand::note(Progress progress) {
  if (progress.left_out() <= finished_) {
    for (size_t place = finished_ - progress.left_out();
         std::cmp_less(place, progress.segments_size()) && next() < limit(); ++place, ++finished_)
      segments_.push_back(std::move(*progress.mutable_segments(static_cast<int>(place))));
  }
  progress.clear_segments();
  const Progress before = std::exchange(progress_, std::move(progress));
  const double took = seconds_run(progress_) - seconds_run(before);
  const double had = cpu() - from_us(before.cpu_us());
  const double denied = std::clamp(from_us(progress_.denied_us()) - from_us(before.denied_us()),
                                   0.0, std::max(took - had, 0.0));
  if (progress_.cores() > 0 && (seconds_run(before) == 0 || progress_.denied_us() == 0) &&
      before.state() != Progress::PLAYING)
    speed_ = std::min(progress_.cores(), 1.0F);
  // While it opens, the rest of the time went in fetching, which says nothing of its steps.
  const double wanted = before.state() == Progress::PLAYING ? took : had + denied;
  if (progress_.has_cpu_us() && took > 0 && had >= 0)
    speed_ = (had + speed_ * kWeightOfThePast) / (wanted + kWeightOfThePast);
  if (progress_.has_cpu_us())
    still_for_ = had + denied <= took * kPartUsedIfStill ? still_for_ + took : 0;
  if (progress_.has_cpu_us() && before.state() != Progress::PLAYING) {
    const double opening = progress_.opening_ms() / 1000.0;
    const double part_denied =
        from_us(progress_.denied_us()) / std::max(seconds_run(progress_), 0.001);
    held_up_ = std::max(opening * (1 - part_denied) - from_us(progress_.opening_cpu_us()), 0.0);
  }
  if (took >= kWeightOfThePast) is_starved_ = denied > took * kPartDeniedIfStarved;
  speed_ = std::max(speed_, kLeastSpeed);
  reported_ = host_.loop.now();
  has_reported_ = true;
}

bool Hand::is_lost() const {
  return !ending_ && silence() >= host_.detector.patience(worker().address(), kLostAfter);
}

bool Hand::stands_still() const { return still_for_ > kLongestStillness; }

void Hand::steer(size_t end, os::Duration work) {
  TICKREC_ASSERT(first() <= end && end <= limit());
  if (ending_ || end == terms_.end) return;
  terms_.end = end;
  terms_.work = work;
  ++revision_;
  following_.cancel();
  following_.spawn(keep_following());
}

double Hand::cpu() const { return from_us(progress_.cpu_us()); }

double Hand::cpu_of_steps() const {
  return std::max(cpu() - from_us(progress_.opening_cpu_us()), 0.0);
}

// One that has outrun its estimate will probably take a while yet.
double Hand::opening(double estimate) const {
  if (state() == Progress::PLAYING)
    return progress_.has_cpu_us() ? from_us(progress_.opening_cpu_us()) : estimate;
  constexpr int kLeastPartLeft = 8;
  return cpu() + std::max({estimate - cpu(), (cpu() - estimate) / 2, estimate / kLeastPartLeft});
}

Runner Hand::as_runner(double opening, const Leg& next, uint64_t steps_before, double step,
                       double usual_hold_up) const {
  // It is taken to have got on as before, for as long as no news is due.
  const os::Duration due_after =
      ping_wait() + host_.detector.patience(worker().address(), kTimeToReply);
  const double overdue = seconds(std::max(silence() - due_after, os::Duration()));
  const double since = seconds(host_.loop.now() - reported_) - overdue;
  Runner runner{.next = this->next(), .limit = limit(), .lead = 2 * overdue, .speed = speed_};
  if (state() == Progress::WAITING) {
    runner.has_begun = false;
    runner.opening = opening;
    // Older jobs may keep going ahead of it, so a wait that has outrun its estimate may yet be
    // long.
    const os::Duration overrun = host_.loop.now() - sent_ - wait_for_a_core(worker());
    const double wait = kPartOfWaitExpected * progress_.starts_in_ms() / 1000.0;
    runner.lead += usual_hold_up + std::max(wait, seconds(overrun)) + runner.opening / speed_;
  } else if (state() == Progress::OPENING) {
    runner.opening = std::max(opening - cpu() - since * speed_, 0.0);
    // Whatever else has held it up may do so again, but may hold up another too.
    runner.hold_up = std::max(held_up_ / 2, usual_hold_up - held_up_);
    runner.lead += runner.opening / speed_ + runner.hold_up;
  } else {
    // Machines differ in what they do with a second.
    const double usual = static_cast<double>(steps()) * step;
    if (progress_.has_cpu_us())
      runner.speed *= (usual + kWeightOfThePast) / (cpu_of_steps() + kWeightOfThePast);
    const double done = usual - static_cast<double>(steps_before) * step + since * runner.speed;
    runner.done = std::clamp(done, 0.0, next.work);
  }
  if (stands_still()) {
    runner.speed = kLeastSpeed;
    runner.lead = std::max(runner.lead, runner.opening / kLeastSpeed);
  }
  return runner;
}

Played Hand::record() const {
  using std::chrono::milliseconds;
  Played played{.worker = worker(),
                .first = first(),
                .unfinished = next() != end() || finished_ == 0 ? next() : SIZE_MAX,
                .sent = sent_,
                .ended = ending_ || !is_wanted() ? heard_ : host_.loop.now(),
                .cpu = std::chrono::microseconds(progress_.cpu_us()),
                .was_withdrawn_unbegun = state() == Progress::WAITING && end() == first()};
  if (!has_reported_ || state() == Progress::WAITING) return played;
  const os::Time opened = reported_ - milliseconds(progress_.playing_ms());
  played.started = std::max(sent_, opened - milliseconds(progress_.opening_ms()));
  if (state() == Progress::PLAYING) played.opened = std::max(*played.started, opened);
  // What it has used since is not known, so it is charged with all that it could.
  if (!ending_ && progress_.has_cpu_us() && is_wanted())
    played.cpu += std::min(host_.loop.now() - reported_, ping_wait());
  return played;
}

}  // namespace tickrec::schedule
