#include "plays/timed_player.hpp"

#include <cmath>
#include <sstream>

namespace tickrec::plays {
namespace {

using namespace std::chrono_literals;
using protocol::Query;

constexpr os::Duration kTimeForAPacket = 130us;
constexpr os::Duration kTimeForAHandshake = 1ms;
constexpr os::Duration kTimeToAskAgain = 1ms;
constexpr os::Duration kLongestSlice = 20ms;
constexpr uint64_t kStepsBetweenReports = 15;
constexpr double kWeightOfAPerson = 7;

os::Duration scaled(os::Duration time, double factor) {
  return std::chrono::ceil<os::Duration>(time * factor);
}

os::Task<std::vector<size_t>> all_starts_at(os::Loop& loop, os::Time time, size_t segments) {
  co_await os::sleep_until(loop, time);
  std::vector<size_t> starts;
  while (starts.size() < segments) starts.push_back(starts.size());
  co_return starts;
}

std::pair<Window, size_t> read_play(const Bytes& play) {
  std::istringstream in(play);
  Window window;
  size_t first = 0;
  in >> first >> window.segments >> window.steps_in_a_segment >> window.counts_steps;
  for (os::Duration* time : {&window.step, &window.opening, &window.wait_to_open,
                             &window.world_comes, &window.between_points}) {
    int64_t count = 0;
    in >> count;
    *time = os::Duration(count);
  }
  in >> window.name;
  return {window, first};
}

}  // namespace

Bytes Window::play_from(size_t first) const {
  return fmt::format("{} {} {} {:d} {} {} {} {} {} {}", first, segments, steps_in_a_segment,
                     counts_steps, step.count(), opening.count(), wait_to_open.count(),
                     world_comes.count(), between_points.count(), name);
}

schedule::Job Window::job(os::Loop& loop, os::Time points_come) const {
  const bool are_there = points_come <= loop.now();
  schedule::Job job{
      .segments = std::vector(segments, schedule::Segment{steps_in_a_segment, are_there, opening}),
      .time_for_a_step = step,
      .play = [window = *this](size_t first, size_t) { return window.play_from(first); }};
  if (!are_there)
    job.later_starts = std::bind_front(all_starts_at, std::ref(loop), points_come, segments);
  return job;
}

TimedPlayer::TimedPlayer(sim::Universe& universe, os::Loop& loop, std::string machine)
    : universe_(universe), loop_(loop), machine_(std::move(machine)) {}

os::Duration TimedPlayer::network_time() const {
  os::Duration time = burden;
  if (sim::Packets* const packets = universe_.wires.packets()) {
    for (const sim::Packets::Tally& tally : packets->machine(machine_).tallies)
      time += kTimeForAPacket * tally.packets + kTimeForAHandshake * tally.first_contacts;
  }
  return time;
}

double TimedPlayer::spare_cores_now() {
  constexpr os::Duration kMemory = 300ms;
  if (const os::Duration passed = loop_.now() - measured_; passed >= 100ms) {
    const double part = std::min((burden - burden_measured_) * 1.0 / passed, 1.0);
    burden_lately_ = std::lerp(part, burden_lately_, std::exp(passed * -1.0 / kMemory));
    measured_ = loop_.now();
    burden_measured_ = burden;
  }
  return burden_lately_ > 0.3 * spare_cores ? std::max(spare_cores - burden_lately_, 0.05)
                                            : spare_cores;
}

void TimedPlayer::share_out() {
  // A process that was paused has computed nothing meanwhile.
  const os::Duration passed =
      std::min(loop_.now() - std::exchange(shared_until_, loop_.now()), kLongestSlice);
  const os::Duration network = network_time();
  const os::Duration spare = scaled(passed, spare_cores);
  const os::Duration paid = std::clamp(network - network_paid_, os::Duration(), spare);
  network_paid_ = computing_.empty() ? network : std::min(network_paid_ + paid, network);
  double weights = 0;
  for (const Computing& one : computing_) weights += one.weight;
  for (Computing& one : computing_) {
    const os::Duration had =
        std::min({scaled(spare - paid, one.weight / weights), passed, one.left});
    one.left -= had;
    one.used->cpu += had;
    if (one.left > 0s) one.used->denied += passed - had;
    cpu += had;
  }
}

os::Task<> TimedPlayer::compute(os::Duration time, schedule::Urgency urgency,
                                schedule::Play::Usage& used) {
  share_out();
  const auto own = computing_.insert(
      computing_.end(),
      {urgency == Query::PERSON ? kWeightOfAPerson : 1, scaled(time, slowness), &used});
  const std::shared_ptr<void> at_exit(nullptr, [this, own](void*) { computing_.erase(own); });
  while (own->left > 0s) {
    const os::Duration soonest = scaled(own->left, 1 / std::clamp(spare_cores, 0.01, 1.0));
    co_await os::sleep(loop_, std::clamp<os::Duration>(soonest, 200us, kLongestSlice));
    share_out();
  }
}

os::Task<Query::Reply> TimedPlayer::play(const Query& query, schedule::Play& play) {
  const auto [window, first] = read_play(query.play());
  const auto used = std::make_shared<schedule::Play::Usage>();
  play.set_meter([used] { return *used; });
  Query::Reply reply;
  co_await compute(window.opening / 2, query.urgency(), *used);
  if (on_fetch) on_fetch();
  const os::Time comes(window.world_comes + window.between_points * first);
  while (universe_.now() < comes) {
    co_await compute(kTimeToAskAgain, query.urgency(), *used);
    co_await os::sleep(loop_, std::min(comes - universe_.now(), 100 * kTimeToAskAgain));
  }
  co_await os::sleep(loop_, window.wait_to_open);
  co_await compute(window.opening / 2, query.urgency(), *used);
  if (meddle && !meddle(first, first, nullptr)) co_return reply;
  if (window.counts_steps) play.note_steps(0);
  uint64_t steps = 0;
  for (size_t place = first; place < window.segments; ++place) {
    for (uint64_t left = window.steps_in_a_segment; left > 0;) {
      const uint64_t some = std::min(left, kStepsBetweenReports);
      co_await compute(window.step * some, query.urgency(), *used);
      left -= some;
      if (window.counts_steps) play.note_steps(steps += some);
    }
    protocol::PlayedSegment played;
    played.set_entry_hash(std::to_string(place));
    played.set_exit_hash(std::to_string(place + 1));
    played.set_evidence(fmt::format("{} {}", window.name, place));
    if (meddle && !meddle(first, place, &played)) {
      reply.set_body(fmt::format("{} failed in {}", window.name, place));
      co_return reply;
    }
    if (window.counts_steps && (first > 0 || place + 1 < window.segments))
      play.finish(std::move(played));
  }
  reply.set_body(window.name);
  co_return reply;
}

TimedWorker::TimedWorker(sim::Universe& universe, sim::Process& process, const std::string& machine,
                         unsigned slots)
    : machine(machine),
      player(universe, process.host().loop, machine),
      queue(process.host().loop, slots),
      station(process.host(), queue,
              {.admit = [](protocol::Caller, const Query&) -> os::Task<> { co_return; },
               .check = [](const protocol::Caller&) {},
               .load = std::bind_front(&TimedWorker::load, this),
               .work = std::bind_front(&TimedPlayer::play, &player),
               .trouble = [] { return ""; }}),
      server(process.host(), process.gatekeeper(), machine + ":1") {
  station.serve(server);
}

protocol::WorkerLoad TimedWorker::load(schedule::Urgency urgency) {
  protocol::WorkerLoad load = queue.load_for(
      urgency, told_cores.value_or(player.spare_cores_now()) * (waver ? waver() : 1));
  load.set_address(machine + ":1");
  load.set_machine(machine);
  load.set_plays_segments(true);
  return load;
}

}  // namespace tickrec::plays
