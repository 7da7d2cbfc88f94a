#include "recorder/workers/attendance.hpp"

#include <ranges>

#include "protocol/heartbeat.hpp"
#include "protocol/worker.pb.h"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::Attend;
using protocol::CheckWorker;
using protocol::kHeartbeat;

// Beyond its heartbeat. A worker that has gone to try another recorder is back in less.
constexpr os::Duration kSilence = 2500ms;
// Where workers far outnumber recorders, they call less often.
constexpr size_t kAttendsEachSecond = 25;
constexpr os::Duration kSlowestHeartbeat = 5s;
constexpr size_t kMostAttendees = 4096;
constexpr size_t kFallbacks = 3;
constexpr os::Duration kSwapPeriod = 2s;
constexpr os::Duration kCheckTime = 2s;
constexpr os::Duration kCheckPeriod = 10min;
// One that has just stopped fails for as many checks as it takes to be missed.
constexpr unsigned kFailuresToWarn = 4;
constexpr os::Duration kFailedCheckPeriod = 5s;

}  // namespace

Attendance::Attendance(os::Host& host, const Roster& ring, Overlay& overlay,
                       std::function<void()> on_news)
    : host_(host),
      ring_(ring),
      overlay_(overlay),
      on_news_(std::move(on_news)),
      roster_(host),
      tasks_(host.loop) {
  tasks_.spawn(keep_watch());
}

Attend::Reply Attendance::answer(const Attend& request) {
  const protocol::WorkerLoad& load = request.worker().load();
  if (load.address().empty()) fail(Cause::kInvalid, "a worker must give its address");
  if (attendees_.size() >= kMostAttendees && !attendees_.contains(load.address()))
    fail(Cause::kUnavailable, "this recorder has {} workers; try another", kMostAttendees);
  Attend::Reply reply;
  reply.set_better(better_for(request));
  reply.set_heartbeat_ms(heartbeat() / 1ms);
  for (const os::Address& link : sound_links() | std::views::take(kFallbacks))
    reply.add_fallbacks(link);
  if (request.is_first_contact() && !reply.better().empty()) return reply;

  const auto [entry, is_new] = attendees_.try_emplace(load.address());
  Attendee& attendee = entry->second;
  if (is_new || attendee.state.trouble() != request.worker().trouble()) on_news_();
  attendee.state = request.worker();
  attendee.heard = host_.loop.now();
  roster_.hear(load);
  if (is_new && overlay_.is_small()) {
    for (const os::Address& link : sound_links()) tasks_.spawn(swap_news(link));
  }
  return reply;
}

// Seeds are for a first contact (rule 37), so they share out the workers that have no recorder.
os::Address Attendance::better_for(const Attend& request) {
  const protocol::WorkerLoad& load = request.worker().load();
  if (load.machine() == ring_.self().recorder().machine()) return {};
  if (const auto known = attendees_.find(load.address());
      known != attendees_.end() && !known->second.home.empty())
    return known->second.home;
  std::vector<os::Address> others;
  for (const auto& [distance, member] : ring_.ring() | std::views::drop(1)) {
    const os::Address& address = member.recorder().address();
    if (overlay_.is_silent(address)) continue;
    if (member.recorder().machine() == load.machine()) return address;
    others.push_back(address);
  }
  const bool sends_on = request.is_first_contact() && !overlay_.is_small() && !others.empty();
  return sends_on ? others[host_.random.below(others.size())] : os::Address();
}

std::vector<os::Address> Attendance::sound_links() {
  std::vector<os::Address> addresses;
  for (const auto& [distance, link] : overlay_.links()) {
    if (!link.silent) addresses.push_back(link.address);
  }
  return addresses;
}

os::Duration Attendance::heartbeat() const {
  const auto slowing = static_cast<int64_t>(attendees_.size() / kAttendsEachSecond);
  return std::min<os::Duration>(kHeartbeat * (1 + slowing), kSlowestHeartbeat);
}

std::vector<protocol::WorkerLoad> Attendance::on_this_machine() const {
  std::vector<protocol::WorkerLoad> loads;
  for (const auto& [address, attendee] : attendees_) {
    if (attendee.state.load().machine() == ring_.self().recorder().machine())
      loads.push_back(attendee.state.load());
  }
  return loads;
}

void Attendance::tell(protocol::WorkerNews& news) const {
  for (const auto& [address, attendee] : attendees_) {
    protocol::WorkerState& state = *news.add_workers() = attendee.state;
    state.set_cannot_be_called(attendee.failed_checks >= kFailuresToWarn);
    state.mutable_load()->set_age_ms((host_.loop.now() - attendee.heard) / 1ms);
  }
}

void Attendance::hear(const protocol::WorkerNews::Reply& reply) {
  roster_.hear(reply.promising());
  for (auto& [address, attendee] : attendees_) {
    const auto home = reply.homes().find(address);
    attendee.home = home == reply.homes().end() ? "" : home->second;
  }
}

os::Task<> Attendance::keep_watch() {
  for (os::Time swap_due;;) {
    co_await os::sleep(host_.loop, kHeartbeat);
    const os::Time now = host_.loop.now();
    const os::Time missed = now - heartbeat() - kSilence;
    if (std::erase_if(attendees_, [&](const auto& any) { return any.second.heard < missed; }) > 0)
      on_news_();
    // One at a time, since a new fleet's workers come all at once, and most move on.
    const auto due = std::ranges::min_element(attendees_, {},
                                              [](const auto& any) { return any.second.check_due; });
    if (due != attendees_.end() && due->second.check_due <= now) {
      due->second.check_due = now + kCheckPeriod;
      tasks_.spawn(check(due->first));
    }
    if (now < swap_due || roster_.size() == 0) continue;
    swap_due = now + kSwapPeriod;
    const std::vector<os::Address> links = sound_links();
    if (!links.empty()) tasks_.spawn(swap_news(links[host_.random.below(links.size())]));
  }
}

os::Task<> Attendance::swap_news(os::Address with) {
  protocol::Enlist news;
  roster_.name_some(schedule::kPassedOn, *news.mutable_others());
  for (const auto& [address, attendee] : attendees_ | std::views::take(schedule::kMostListed)) {
    protocol::WorkerLoad& own = *news.add_others() = attendee.state.load();
    own.set_age_ms((host_.loop.now() - attendee.heard) / 1ms);
  }
  auto reply = co_await os::attempt(protocol::call(host_, with, news, kSwapPeriod));
  if (reply) roster_.hear(reply->others());
}

// From another machine if there is one, since a firewall lets the worker's own through.
os::Task<> Attendance::check(os::Address worker) {
  CheckWorker request;
  request.set_address(worker);
  os::Address checker;
  if (const auto attendee = attendees_.find(worker); attendee != attendees_.end()) {
    const std::string& machine = attendee->second.state.load().machine();
    for (const os::Address& link : sound_links()) {
      if (checker.empty() && machine == ring_.self().recorder().machine() &&
          ring_.ring().at(ring_.distance_to(link)).recorder().machine() != machine)
        checker = link;
    }
  }
  os::Task<CheckWorker::Reply> checking =
      checker.empty() ? answer(request) : protocol::call(host_, checker, request, 2 * kCheckTime);
  auto checked = co_await os::attempt(std::move(checking));
  const auto found = attendees_.find(worker);
  if (!checked || found == attendees_.end()) co_return;
  Attendee& attendee = found->second;
  attendee.failed_checks = checked->has_answered() ? 0 : attendee.failed_checks + 1;
  if (attendee.failed_checks == 0) co_return;
  attendee.check_due =
      host_.loop.now() + (attendee.failed_checks < kFailuresToWarn ? 0s : kFailedCheckPeriod);
}

os::Task<CheckWorker::Reply> Attendance::answer(CheckWorker request) {
  const protocol::Probe probe;
  const auto probed =
      co_await os::attempt(protocol::call(host_, request.address(), probe, kCheckTime));
  CheckWorker::Reply reply;
  reply.set_has_answered(static_cast<bool>(probed));
  co_return reply;
}

}  // namespace tickrec::recorder
