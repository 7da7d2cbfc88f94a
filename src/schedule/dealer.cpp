#include "schedule/dealer.hpp"

#include "base/log.hpp"
#include "os/budget.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;
using protocol::Progress;
using protocol::Query;

// It also plans anew with no news, since silence is news too. A young job does so more often.
constexpr os::Duration kShortestTick = 25ms;
constexpr os::Duration kLongestTick = 200ms;
constexpr int kTicksInALifetime = 32;
// Of the workers that have the job, if no other can be found: until it is given up.
constexpr os::Duration kFinalSilence = 4s;
// If a tick takes this long, the caller itself was stopped, and has yet to hear its workers.
constexpr os::Duration kOwnPause = 1s;
// A segment may itself be what kills its workers, or they may all be overloaded (rule 18).
constexpr unsigned kMostFailures = 3;
// A worker that is not known to be there is given only offers.
constexpr os::Duration kFreshNews = 1s;
// All plays together may take twice the job's own processor time, and this many seconds.
constexpr double kSpareCpu = 0.5;
// The job's own estimate of a step counts as this many seconds of measured ones.
constexpr double kWeightOfEstimate = 0.05;
// More workers are probed if free ones would bring the finish down to this part.
constexpr double kWorthALook = 0.85;
// Others will join its line too. A play that can be split does better to start on a slower core.
constexpr int kDoubtOfABusyWorker = 2;
// A play that would take so many times as long for its segment as another is withdrawn.
constexpr double kClearlySlower = 1.5;
// In seconds. A holder that is only busy seldom holds a play up for longer.
constexpr double kLeastHoldUp = 1;
constexpr double kLongerWait = 1.5;
// A worker whose line proved too long is not given the next offer at once.
constexpr os::Duration kRestAfterWithdrawal = 500ms;
// For withdrawals to leave, since the process may be about to end.
constexpr os::Duration kTimeToSend = 1ms;

double seconds(os::Duration time) { return std::chrono::duration<double>(time).count(); }

// The lower of two in the middle. 0 if there are none.
double median_of(std::vector<double> values) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

Core core_of(const WorkerLoad& worker) {
  return {std::min(cores_of(worker), 1.0), kPartOfWaitExpected * seconds(wait_for_a_core(worker))};
}

}  // namespace

Dealer::Dealer(os::Host& host, Scheduler& scheduler, const Query& query, Job job,
               WorkerChoice choice)
    : host_(host),
      query_(query),
      job_(std::move(job)),
      choice_(std::move(choice)),
      began_(host.loop.now()),
      changed_(host.loop),
      course_(job_.segments),
      scout_(scheduler, choice_, query.urgency(),
             query.is_cold() || job_.play ? "" : digest_of(query), changed_),
      failures_(course_.size()),
      last_response_(began_),
      tasks_(host.loop) {
  TICKREC_ASSERT(job_.play || course_.size() == 1);
}

os::Task<Dealt> Dealer::run() {
  if (job_.later_starts) tasks_.spawn(await_later_starts());
  for (;;) {
    for (size_t play = 0; play < seats_.size() && !whole_play_; ++play) read_news(play);
    if (whole_play_ || course_.is_complete() || is_refused_) break;
    if (job_.is_wanted && !job_.is_wanted()) break;
    if (job_.on_progress) job_.on_progress(steps_done());
    has_tried_all_ = false;
    if (std::optional<Table> covered = cover_all()) improve(*covered);
    if (!has_hope()) break;
    const os::Duration age = host_.loop.now() - began_;
    co_await changed_.wait_for(std::clamp(age / kTicksInALifetime, kShortestTick, kLongestTick));
    if (host_.loop.now() - began_ > age + kOwnPause) woke_ = host_.loop.now();
  }
  Dealt dealt;
  std::vector<size_t> places;  // Of each seat among the plays.
  for (const Seat& seat : seats_) {
    places.push_back(dealt.plays.size());
    if (!seat.was_declined) dealt.plays.push_back(seat.hand->record());
  }
  co_await withdraw_all();
  if (whole_play_) {
    dealt.whole = std::move(*seats_[*whole_play_].hand->ending()->reply);
    dealt.whole_play = places[*whole_play_];
    co_return dealt;
  }
  if (!course_.is_complete()) throw Error(error_);
  dealt.segments = course_.take();
  for (Course::Finished& segment : dealt.segments) segment.play = places[segment.play];
  co_return dealt;
}

os::Task<> Dealer::await_later_starts() {
  awaits_starts_ = true;
  auto starts = co_await os::attempt(job_.later_starts());
  awaits_starts_ = false;
  if (!starts) co_return;  // They only save time.
  for (const size_t place : *starts) course_.allow_start(place);
  changed_.notify();
}

os::Task<> Dealer::withdraw_all() {
  bool has_any = false;
  for (const Seat& seat : seats_) {
    if (seat.hand->is_wanted()) seat.hand->steer(seat.hand->first(), {});
    has_any = has_any || seat.hand->has_orders_unsent();
  }
  if (has_any) co_await os::sleep(host_.loop, kTimeToSend);
}

// ---- News ----

void Dealer::read_news(size_t play) {
  Seat& seat = seats_[play];
  Hand& hand = *seat.hand;
  std::vector<protocol::PlayedSegment> segments = hand.take_segments();
  size_t place = hand.next() - segments.size();
  for (protocol::PlayedSegment& played : segments)
    course_.finish(place++, {std::move(played), play, hand.first()});
  if (!hand.ending()) {
    if (job_.on_news && !hand.news().empty()) job_.on_news(hand.news());
    if (waits_too_long_for_its_start(seat)) note_lost_start(hand.first());
    if (hand.is_starved()) scout_.note_share(hand.worker().address(), hand.share());
    last_response_ = std::max(last_response_, host_.loop.now() - hand.silence());
  } else if (std::exchange(seat.counted, nullptr)) {
    Hand::Ending& ending = *hand.ending();
    if (ending.reply) return read_reply(play, *ending.reply);
    read_failure(hand, ending.reply.error(), ending.is_from_worker);
  }
}

void Dealer::read_reply(size_t play, const Query::Reply& reply) {
  Seat& seat = seats_[play];
  const Hand& hand = *seat.hand;
  last_response_ = host_.loop.now();
  if (reply.has_too_busy()) {
    seat.was_declined = true;
    WorkerLoad load = reply.too_busy();
    load.set_address(hand.worker().address());
    if (has_a_free_core(load)) return scout_.rule_out(load.address());  // It makes no sense.
    if (seat.is_needed && !std::exchange(has_refreshed_, true)) scout_.refresh(load.address());
    return scout_.hear(std::move(load));
  }
  if (reply.is_cut()) return;
  if (hand.first() == 0) {
    whole_play_ = play;
  } else if (hand.state() != Progress::PLAYING) {
    note_lost_start(hand.first());
  } else if (hand.next() < hand.end()) {
    course_.note_failure(hand.next(), hand.first());
  }
}

void Dealer::note_lost_start(size_t place) {
  course_.distrust_start(place);
  has_lost_fragile_starts_ = has_lost_fragile_starts_ || course_[place].is_fragile;
}

// Waiting on costs at most as much again as playing from the first segment would have.
bool Dealer::waits_too_long_for_its_start(const Seat& seat) const {
  const Hand& hand = *seat.hand;
  return seat.is_needed && hand.is_wanted() && hand.state() == Progress::OPENING &&
         course_[hand.first()].is_fragile &&
         hand.held_up() > std::max(kLeastHoldUp, seconds(work_of(0, course_.size())));
}

void Dealer::read_failure(const Hand& hand, const Error& error, bool is_from_worker) {
  const os::Address& worker = hand.worker().address();
  if (is_refused_ || std::string_view(error.what()).ends_with(kQueryDropped)) return;
  const bool lacks_build = is_from_worker && error.cause() == Cause::kNotFound &&
                           query_.body().empty() && query_.params().contains("build");
  if (is_from_worker && !lacks_build && !is_workers_own(error)) {
    if (hand.first() > 0 && error.cause() != Cause::kDenied) return note_lost_start(hand.first());
    is_refused_ = true;
  }
  if (is_from_worker && hand.state() == Progress::OPENING && course_[hand.first()].is_fragile &&
      hand.held_up() > kLeastHoldUp)
    return note_lost_start(hand.first());
  if (!lacks_build && hand.next() < hand.end()) ++failures_[hand.next()];
  if (!scout_.has_ruled_any_out() || lacks_build || is_refused_) error_ = error;
  if (is_from_worker) return scout_.rule_out(worker);
  scout_.forget(worker);
}

// A worker that is up and has declined is an answer, which is not held back for one that is down.
bool Dealer::has_hope() const {
  const os::Time now = host_.loop.now();
  if (now >= began_ + choice_.timeout) return false;
  const auto is_heard = [](const Hand& hand) {
    return hand.is_wanted() && hand.silence() < kFinalSilence;
  };
  if (!has_tried_all_ || !workers_where(is_heard).empty()) return true;
  if (now < woke_ + kFinalSilence && !workers_where(&Hand::is_wanted).empty()) return true;
  if (!choice_.waits || scout_.has_ruled_any_out()) return false;
  return !workers_where(&Hand::is_wanted).empty() ||
         (std::ranges::max(failures_) < kMostFailures && now < last_response_ + kWorkerReturn);
}

// ---- Estimates ----

double Dealer::time_for_a_step() const {
  const double estimate = seconds(job_.time_for_a_step);
  if (estimate == 0) return 0;
  double cpu = kWeightOfEstimate;
  double steps = kWeightOfEstimate / estimate;
  for (const Seat& seat : seats_) {
    if (seat.hand->cpu_of_steps() == 0) continue;
    cpu += seat.hand->cpu_of_steps();
    steps += static_cast<double>(seat.hand->steps());
  }
  return cpu / steps;
}

uint64_t Dealer::steps_between(size_t first, size_t end) const {
  uint64_t steps = 0;
  for (size_t place = first; place < end; ++place) steps += course_[place].steps;
  return steps;
}

uint64_t Dealer::steps_done() const {
  std::vector<uint64_t> done(course_.size());
  for (const Seat& seat : seats_) {
    const Hand& hand = *seat.hand;
    const uint64_t before = steps_between(hand.first(), hand.next());
    if (hand.is_wanted() && hand.steps() > before)
      done[hand.next()] = std::max(done[hand.next()], hand.steps() - before);
  }
  uint64_t steps = 0;
  for (size_t place = 0; place < done.size(); ++place)
    steps += std::min(course_.is_finished(place) ? UINT64_MAX : done[place], course_[place].steps);
  return steps;
}

os::Duration Dealer::work_of(size_t first, size_t end) const {
  const std::chrono::duration<double> steps(time_for_a_step() *
                                            static_cast<double>(steps_between(first, end)));
  return course_[first].time_to_open + std::chrono::duration_cast<os::Duration>(steps);
}

// All plays fetch from the same holders, so one that waits as long as most is not raced. One that
// has not opened may wait half as long again. A play alone is given the benefit of the doubt.
double Dealer::usual_hold_up() const {
  std::vector<double> waits;
  for (const Seat& seat : seats_) {
    const Hand& hand = *seat.hand;
    if (!hand.has_reported() || hand.state() == Progress::WAITING || hand.stands_still()) continue;
    const bool has_opened = hand.state() == Progress::PLAYING;
    if (waits.empty() && !has_opened) waits.push_back(0);
    waits.push_back(has_opened ? hand.held_up() : kLongerWait * hand.held_up());
  }
  return median_of(std::move(waits));
}

// The processor time that later plays have taken for it. 0 if none has opened.
double Dealer::usual_opening() const {
  std::vector<double> times;
  for (const Seat& seat : seats_) {
    const Hand& hand = *seat.hand;
    if (hand.first() > 0 && hand.state() == Progress::PLAYING) times.push_back(hand.opening(0));
  }
  return median_of(std::move(times));
}

// Whoever waits for it, and whether or not it was itself a replacement. But if one play after
// another stands still there, the cause is not in their workers.
bool Dealer::is_to_be_replaced(const Hand& hand) const {
  const auto is_as_still = [&](const Seat& other) {
    return other.hand->stands_still() && other.hand->next() == hand.next();
  };
  const auto is_a_successor = [&](const Seat& other) {
    return other.is_a_hedge && other.hand->is_wanted() && !other.hand->is_lost() &&
           !other.hand->stands_still() && other.hand->next() == hand.next();
  };
  return hand.stands_still() && std::ranges::count_if(seats_, is_as_still) < kMostFailures &&
         std::ranges::none_of(seats_, is_a_successor);
}

Dealer::Table Dealer::table() {
  const double step = time_for_a_step();
  Table table;
  table.held_up = usual_hold_up();
  const double later_opening = usual_opening();
  double own_cpu = 0;
  for (size_t place = 0; place < course_.size(); ++place) {
    const Segment& segment = course_[place];
    table.legs.push_back(
        {.work = step * static_cast<double>(segment.steps),
         .opening = std::max(seconds(segment.time_to_open), place > 0 ? later_opening : 0),
         .preparing = seconds(segment.time_to_prepare),
         .can_start = course_.can_start(place) && !(segment.is_fragile && has_lost_fragile_starts_),
         .is_finished = course_.is_finished(place),
         .may_hedge = is_awaited()});
    own_cpu += table.legs.back().work + table.legs.back().preparing;
  }
  for (Seat& seat : seats_) {
    if (seat.was_declined) continue;
    Hand& hand = *seat.hand;
    Leg& first = table.legs[hand.first()];
    // If a hedge is as slow for no fault of its worker, a further one would be too.
    if (seat.is_a_hedge && hand.is_wanted() && !hand.is_lost() && !hand.is_starved())
      first.may_hedge = false;
    double preparing = 0;
    for (size_t place = hand.first(); place < hand.limit(); ++place)
      preparing += table.legs[place].preparing;
    const double opening = hand.opening(seconds(course_[hand.first()].time_to_open) + preparing);
    first.opening = std::max(first.opening, opening - preparing);
    table.cpu_left -= hand.cpu();
    if (hand.is_wanted() &&
        !(hand.state() == Progress::PLAYING ? course_.can_start(hand.first()) : first.can_start))
      hand.steer(hand.first(), {});
    if (!hand.is_wanted() || hand.is_lost()) continue;
    table.runners.push_back(hand.as_runner(opening, table.legs[hand.next()],
                                           steps_between(hand.first(), hand.next()), step,
                                           table.held_up));
    table.seats.push_back(&seat);
  }
  for (const Seat* seat : table.seats) {
    if (is_to_be_replaced(*seat->hand))
      table.legs[table.start_for(seat->hand->next())].may_hedge = table.has_still_play = true;
  }
  table.cpu_left += 2 * (own_cpu + table.legs[0].opening) + kSpareCpu;
  return table;
}

std::set<os::Address> Dealer::workers_where(const std::function<bool(const Hand&)>& is_so) const {
  std::set<os::Address> workers;
  for (const Seat& seat : seats_) {
    if (is_so(*seat.hand)) workers.insert(seat.hand->worker().address());
  }
  return workers;
}

// ---- Dealing ----

bool Dealer::is_awaited() const { return job_.is_awaited || query_.urgency() == Query::PERSON; }

// A view mostly waits for its holders, and a batch has nobody to be quick for.
bool Dealer::waits_for_cores() const {
  return query_.urgency() == Query::PERSON && (job_.play || !query_.play().empty());
}

std::optional<Dealer::Table> Dealer::cover_all() {
  for (;;) {
    Table now = table();
    const std::optional<size_t> uncovered = now.first_uncovered();
    if (!uncovered) return now;
    if (!cover(now, *uncovered)) return std::nullopt;
  }
}

// A silent worker keeps its play, and may yet answer first.
bool Dealer::cover(const Table& table, size_t uncovered) {
  const auto has_lost_it = [&](const Hand& hand) {
    return hand.is_lost() && hand.next() <= uncovered && uncovered < hand.end();
  };
  has_tried_all_ = failures_[uncovered] + workers_where(has_lost_it).size() >= kMostFailures;
  // A play that waits for a core is moved if the news is better, so it need not wait for that.
  if (has_tried_all_ || (scout_.is_refreshing() && !waits_for_cores())) return false;
  const std::set<os::Address> lost = workers_where(&Hand::is_lost);
  for (const WorkerLoad& worker : scout_.known()) {
    if (course_.size() > 1 && !worker.plays_segments()) scout_.rule_out(worker.address());
  }
  std::vector<WorkerLoad> workers = scout_.known(kFreshNews);
  std::erase_if(workers, [&](const WorkerLoad& worker) { return lost.contains(worker.address()); });
  if (workers.empty()) {
    scout_.find_any(lost);
    has_tried_all_ = scout_.has_found_none();
    return false;
  }
  last_response_ = host_.loop.now();

  const size_t first = table.start_for(uncovered);
  size_t end = uncovered + 1;
  const auto is_taken = [&](size_t place) {
    return course_.is_finished(place) ||
           std::ranges::count(table.runners, place, &Runner::next) > 0;
  };
  while (end < course_.size() && !is_taken(end)) ++end;

  const os::Duration work = work_of(first, end);
  const auto part_for = [&](const WorkerLoad& worker) {
    if (worker.has_equal_job()) return 0.0;
    return worker.address() == choice_.favourite ? choice_.favourites_work : 1;
  };
  const WorkerLoad& best = *std::ranges::min_element(workers, {}, [&](const WorkerLoad& worker) {
    const auto own = std::chrono::duration_cast<os::Duration>(work * part_for(worker));
    const int doubt = course_.size() > 1 && !has_a_free_core(worker) ? kDoubtOfABusyWorker : 1;
    return std::pair(worker.has_equal_job() ? own : doubt * expected_cost(worker, own),
                     worker.address() != choice_.favourite);
  });
  const bool stays = part_for(best) < 1 || !best.plays_segments() || !is_cheap_to_send(query_);
  // Others may have chosen the same free core since.
  const bool is_an_offer = !stays && workers.size() > 1 && has_a_free_core(best);
  Seat& seat = start(best, first, end, is_an_offer ? Dealing::kIfFree : Dealing::kInLine);
  seat.is_needed = true;
  seat.stays = stays;
  return true;
}

double Dealer::finish_of_a_segment(Core core) const {
  const size_t middle = course_.size() / 2;
  return core.wait + seconds(work_of(middle, middle + 1)) / core.speed;
}

std::vector<WorkerLoad> Dealer::best_cores(size_t most, bool may_wait) const {
  const std::set<os::Address> left_out = workers_where([](const Hand& hand) {
    const bool was_withdrawn = hand.state() == Progress::WAITING && hand.end() == hand.first();
    return hand.is_lost() || (was_withdrawn && hand.silence() < kRestAfterWithdrawal);
  });
  const std::set<os::Address> own = workers_where(&Hand::is_wanted);
  std::vector<WorkerLoad> cores;
  for (WorkerLoad& worker : scout_.known()) {
    if (!worker.plays_segments() || left_out.contains(worker.address())) continue;
    if (may_wait && !has_a_free_core(worker) && !has_a_line(worker) &&
        !own.contains(worker.address()))
      cores.push_back(worker);
    for (size_t count = 0; count < most && has_a_free_core(worker); ++count) {
      cores.push_back(worker);
      add_job(worker, {});
    }
  }
  std::ranges::stable_sort(cores, {}, [this](const WorkerLoad& worker) {
    return std::pair(finish_of_a_segment(core_of(worker)), worker.jobs_ahead());
  });
  if (cores.size() > most) cores.resize(most);
  return cores;
}

void Dealer::improve(Table& now) {
  // With one play allowed there is one segment, so that a second can only race or replace it.
  const size_t most_plays = std::max<size_t>(std::min(job_.most_plays, 2 * course_.size()), 2);
  const bool may_add = std::ranges::none_of(now.seats, &Seat::stays);
  // One that stands still takes no core, and must leave room for its replacement.
  const size_t moving = std::ranges::count_if(
      now.seats, [](const Seat* seat) { return !seat->hand->stands_still(); });
  const size_t room = may_add ? most_plays - std::min(most_plays, moving) : 0;
  const bool may_wait = waits_for_cores() || now.has_still_play;
  std::vector<WorkerLoad> cores = best_cores(room, may_wait);
  std::ranges::transform(cores, std::back_inserter(now.cores), core_of);
  const Plan plan = plan_for(now);
  for (size_t place = 0; place < plan.new_plays.size(); ++place) {
    const Plan::NewPlay& play = plan.new_plays[place];
    if (play.is_a_hedge && !host_.budget.take_hedge()) continue;
    start(cores[place], play.first, play.end, may_wait ? Dealing::kOnceFree : Dealing::kIfFree)
        .is_a_hedge = play.is_a_hedge;
  }
  steer(now, plan);

  if (room > 0 && (is_awaited() || now.has_still_play)) look_for_cores(now, plan.finish, room);
}

void Dealer::look_for_cores(Table& now, double finish, size_t room) {
  const size_t unfinished = std::ranges::count(now.legs, false, &Leg::is_finished);
  const size_t wanted = std::min(room, unfinished - std::min(unfinished, now.runners.size()));
  std::vector<WorkerLoad> prospects = scout_.prospects(workers_where(&Hand::is_wanted), wanted);
  if (prospects.empty()) return;
  // The time until more plays can start is used to find them cores.
  if (awaits_starts_) {
    for (Leg& leg : now.legs) leg.can_start = true;
    if (now.first_uncovered()) return;
    finish = plan_for(now).finish;
  }
  for (WorkerLoad hoped : prospects) {
    hoped.set_jobs_ahead(0);
    now.cores.push_back(core_of(hoped));
  }
  std::ranges::sort(now.cores, {}, std::bind_front(&Dealer::finish_of_a_segment, this));
  now.cores.resize(std::min(now.cores.size(), room));
  if (plan_for(now).finish < finish * kWorthALook) scout_.look_at(std::move(prospects));
}

// For a play that the plan has no use for. A wait, for a core or for a world, costs nothing and may
// end sooner than was thought. One that has begun would often be dealt again once the estimates
// have wavered back.
bool Dealer::may_yet_help(const Table& table, const Plan& plan, size_t place) const {
  const Hand& hand = *table.seats[place]->hand;
  const auto is_at_it = [&](const Seat* other) {
    const Hand& rival = *other->hand;
    if (&rival == &hand || !rival.is_wanted() || rival.next() != hand.next()) return false;
    // Of two that are opening, the one that has got further stays.
    if (rival.state() == Progress::OPENING && hand.state() == Progress::OPENING)
      return rival.cpu() >= hand.cpu();
    return rival.state() != Progress::WAITING;
  };
  if (course_.is_finished(hand.next()) || std::ranges::any_of(table.seats, is_at_it)) return false;
  if (hand.state() == Progress::WAITING) return waits_for_cores();
  const Runner& runner = table.runners[place];
  const double work = table.legs[hand.next()].work - runner.done;
  return runner.lead - runner.hold_up + work / runner.speed <
         kClearlySlower * plan.finishes[hand.next()];
}

void Dealer::steer(const Table& table, const Plan& plan) {
  for (size_t runner = 0; runner < table.runners.size(); ++runner) {
    Hand& hand = *table.seats[runner]->hand;
    const auto has_taken_over = [&](size_t place) {
      if (course_.is_finished(place)) return true;
      if (plan.players[place] >= table.runners.size()) return false;
      const Hand& other = *table.seats[plan.players[place]]->hand;
      if (other.state() == Progress::PLAYING) return true;
      // One from the first segment needs nothing that this one has.
      return other.has_reported() && other.state() != Progress::WAITING &&
             (hand.state() == Progress::WAITING || (hand.is_starved() && other.first() == 0));
    };
    size_t end = hand.next();
    for (size_t place = hand.next(); place < hand.limit(); ++place) {
      if (plan.players[place] == runner) end = place + 1;
    }
    // It goes on through what others have finished only if it has to.
    for (size_t place = end; place < hand.end(); ++place) {
      if (!table.can_reach(table.runners[runner], place)) break;
      if (course_.is_finished(place)) continue;
      if (has_taken_over(place)) break;
      end = place + 1;
    }
    if (end == hand.next() && may_yet_help(table, plan, runner))
      end = hand.state() == Progress::WAITING ? hand.end() : end + 1;
    if (end == hand.next()) end = hand.first();
    if (end != hand.end()) {
      log::debug("play steered", "worker", hand.worker().address(), "next", hand.next(), "end", end,
                 "share", hand.share(), "finish_s", plan.finish);
    }
    hand.steer(end, work_of(hand.first(), end));
  }
}

Dealer::Seat& Dealer::start(const WorkerLoad& worker, size_t first, size_t end, Dealing dealing) {
  const bool is_an_offer = dealing != Dealing::kInLine;
  const bool waits = is_an_offer ? dealing == Dealing::kOnceFree : waits_for_cores();
  const size_t meant_end = first == 0 ? course_.size() : end;
  size_t limit = meant_end;
  while (limit < course_.size() && course_[limit].time_to_prepare == 0s) ++limit;
  Hand::Terms terms{.worker = worker,
                    .first = first,
                    .end = end,
                    .limit = limit,
                    .work = work_of(first, end),
                    .is_an_offer = is_an_offer,
                    .waits_for_a_core = waits && worker.plays_segments(),
                    .age = host_.loop.now() - began_,
                    .play = job_.play ? job_.play(first, meant_end) : ""};
  log::debug("play dealt", "worker", worker.address(), "first", first, "end", end, "is_an_offer",
             is_an_offer, "share", share_of_a_new_job(worker));
  std::shared_ptr<void> counted = scout_.count(worker.address(), terms.work);
  return seats_.emplace_back(
      std::make_unique<Hand>(host_, query_, std::move(terms), began_ + choice_.timeout, changed_),
      std::move(counted));
}

}  // namespace tickrec::schedule
