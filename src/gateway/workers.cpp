#include "gateway/workers.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "gateway/index/timing.hpp"
#include "schedule/scheduler.hpp"
#include "schedule/verification.hpp"

namespace tickrec::gateway {
namespace {

// If more call directly, they are asked to do so less often. One that hears nothing for 10 s takes
// itself for cut off.
constexpr size_t kCallsEachSecond = 100;
constexpr auto kSlowestCalling = 5s;
// Half of them are the quickest. News that only recorders pass on is 15 s old in a large fleet.
constexpr size_t kPromising = 128;
constexpr size_t kNamedInReply = 12;

bool takes_workers(const Recorder* recorder) {
  return recorder != nullptr && recorder->up() && recorder->orders_proofs;
}

}  // namespace

void Workers::hear(const Recorder& from, const protocol::WorkerNews& news,
                   protocol::WorkerNews::Reply& reply) {
  const std::string& machine = from.info.machine();
  if (takes_workers(&from) && recorder_on(machine) == nullptr) by_machine_[machine] = from.id;
  std::vector<os::Address>& named = named_[from.id];
  for (const os::Address& address : std::exchange(named, {})) {
    if (const auto worker = workers_.find(address); worker != workers_.end())
      worker->second.up_until.erase(from.id);
  }
  for (const protocol::WorkerState& state : news.workers()) {
    const protocol::WorkerLoad& load = state.load();
    named.push_back(load.address());
    note(state, from.id, kSilence + from.slowed_by + (from.is_delegated ? kLongestDoubt : 0s));
    const Recorder* home = load.machine() == machine ? nullptr : recorder_on(load.machine());
    if (home != nullptr) (*reply.mutable_homes())[load.address()] = home->info.address();
  }
  review();
  for (size_t left = std::min(kNamedInReply, promising_.size()); left > 0; --left) {
    const Worker& worker = workers_.at(promising_[next_promising_++ % promising_.size()]);
    if (is_up(worker)) *reply.add_promising() = load_of(worker);
  }
}

protocol::WorkerLoad Workers::load_of(const Worker& worker) const {
  protocol::WorkerLoad load = worker.state.load();
  load.set_age_ms((clock_.now() - worker.measured) / 1ms);
  return load;
}

os::Duration Workers::hear_directly(const protocol::WorkerState& state) {
  review();
  const os::Duration slowed_by = std::min(std::chrono::seconds(direct_callers_ / kCallsEachSecond),
                                          kSlowestCalling - kHeartbeat);
  note(state, RecorderId(), kSilence + slowed_by);
  return kHeartbeat + slowed_by;
}

void Workers::note(const protocol::WorkerState& state, const RecorderId& by, os::Duration lasting) {
  const os::Time now = last_heard_ = clock_.now();
  Worker& worker = workers_[state.load().address()];
  worker.up_until[by] = now + lasting;
  const os::Time measured = time_before(now, state.load().age_ms());
  if (measured < worker.measured) return;
  worker.measured = measured;
  worker.state = state;
  worker.state.set_trouble(printable(state.trouble().substr(0, limits::kNoteBytes)));
  if (state.load().jobs_ahead() > 0) last_person_ = now;
}

void Workers::review() {
  const os::Time now = clock_.now();
  if (now < next_review_) return;
  next_review_ = now + kHeartbeat;
  std::erase_if(named_, [this](const auto& any) { return fleet_.find(any.first) == nullptr; });
  std::erase_if(by_machine_,
                [this](const auto& any) { return fleet_.find(any.second) == nullptr; });
  std::erase_if(workers_, [this](const auto& any) { return !is_up(any.second); });
  direct_callers_ = 0;
  double spare_cores = 0;
  double filled_cores = 0;
  for (auto& [address, worker] : workers_) {
    std::erase_if(worker.up_until, [&](const auto& any) { return any.second <= now; });
    direct_callers_ += worker.up_until.count(RecorderId());
    const protocol::WorkerLoad& load = worker.state.load();
    spare_cores += load.spare_cores();
    if (load.jobs_ahead() >= std::max(load.slots(), 1U)) filled_cores += load.spare_cores();
  }
  are_full_ = 2 * filled_cores > spare_cores;
  promising_.clear();
  for (const protocol::WorkerLoad& load : schedule::most_promising(list(), kPromising, random_))
    promising_.push_back(load.address());
  std::ranges::shuffle(promising_, random_);
}

const Recorder* Workers::recorder_on(const std::string& machine) const {
  const auto found = by_machine_.find(machine);
  const Recorder* recorder = found == by_machine_.end() ? nullptr : fleet_.find(found->second);
  return takes_workers(recorder) && recorder->info.machine() == machine ? recorder : nullptr;
}

os::Address Workers::home_for(const protocol::WorkerLoad& worker) const {
  if (const Recorder* home = recorder_on(worker.machine())) return home->info.address();
  std::vector<const Recorder*> others;
  for (const auto& [id, recorder] : fleet_.all()) {
    if (takes_workers(&recorder)) others.push_back(&recorder);
  }
  return others.empty() ? "" : others[random_.below(others.size())]->info.address();
}

void Workers::warn(protocol::GetStatus::Reply& status) const {
  for (const auto& [address, worker] : workers_) {
    if (!is_up(worker) || worker.state.trouble().empty()) continue;
    status.add_warnings(
        fmt::format("the worker at {}: {}", printable(address), worker.state.trouble()));
  }
}

std::vector<protocol::WorkerLoad> Workers::list() const {
  std::vector<protocol::WorkerLoad> loads;
  for (const auto& [address, worker] : workers_) {
    if (is_up(worker)) loads.push_back(load_of(worker));
  }
  return loads;
}

std::vector<os::Address> Workers::uncallable() const {
  std::vector<os::Address> addresses;
  for (const auto& [address, worker] : workers_) {
    if (is_up(worker) && worker.state.cannot_be_called()) addresses.push_back(address);
  }
  return addresses;
}

os::Address Workers::verifier_of(BytesView mark) const {
  const auto best = std::ranges::min_element(workers_, {}, [&](const auto& entry) {
    return std::pair(!is_up(entry.second), schedule::rank_for(mark, entry.first));
  });
  return best != workers_.end() && is_up(best->second) ? best->first : "";
}

bool Workers::is_up(const os::Address& address) const {
  const auto found = workers_.find(address);
  return found != workers_.end() && is_up(found->second);
}

bool Workers::is_up(const Worker& worker) const {
  return std::ranges::any_of(worker.up_until,
                             [this](const auto& any) { return clock_.now() < any.second; });
}

bool Workers::any_expected() const { return clock_.now() < last_heard_ + schedule::kWorkerReturn; }

bool Workers::are_people_waiting() const { return last_person_ > clock_.now() - kSilence; }

}  // namespace tickrec::gateway
