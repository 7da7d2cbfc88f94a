#include "gateway/address_check.hpp"

#include "base/text.hpp"
#include "gateway/index/timing.hpp"
#include "protocol/rpc.hpp"
#include "protocol/worker.pb.h"

namespace tickrec::gateway {
namespace {

// A small cluster is checked while its operator watches, and a thousand recorders in a few minutes.
constexpr size_t kCallsInRound = 5;
// One that has just stopped fails for as many rounds as it takes to count as silent.
constexpr unsigned kFailuresToWarn = kSilence / kHeartbeat + 2;
constexpr size_t kMostNamed = 5;

void warn_of(std::string_view servers, std::vector<std::string> addresses,
             protocol::GetStatus::Reply& status) {
  const size_t count = addresses.size();
  if (count == 0) return;
  if (count > kMostNamed) {
    addresses.resize(kMostNamed);
    addresses.emplace_back("and more");
  }
  status.add_warnings(fmt::format(
      "{} that report, but cannot be called at the address that they give: {} ({}); check "
      "their settings 'listen' and 'advertise', and the firewall",
      servers, count, fmt::join(addresses, ", ")));
}

}  // namespace

AddressCheck::AddressCheck(os::Host& host, const Fleet& fleet, const Workers& workers)
    : host_(host), fleet_(fleet), workers_(workers), tasks_(host.loop) {
  tasks_.spawn(keep_checking_recorders());
  tasks_.spawn(keep_checking_workers());
}

os::Task<> AddressCheck::keep_checking_recorders() {
  for (RecorderId last;;) {
    co_await os::sleep(host_.loop, fleet_.heartbeat());
    std::erase_if(recorder_failures_, [this](const auto& entry) {
      const Recorder* recorder = fleet_.find(entry.first);
      return recorder == nullptr || !recorder->up();
    });
    std::set<RecorderId> due;
    for (size_t call = 0; call < std::min(kCallsInRound, fleet_.all().size()); ++call) {
      const auto next = fleet_.all().upper_bound(last);
      last = (next == fleet_.all().end() ? fleet_.all().begin() : next)->first;
      if (fleet_.find(last)->up()) due.insert(last);
    }
    for (const auto& [id, failures] : recorder_failures_) due.insert(id);
    os::Group<RecorderId> calls(host_.loop);
    for (const RecorderId& id : due)
      calls.add(id, check_recorder(id, fleet_.find(id)->info.address()));
    while (calls.pending() > 0) co_await calls.next();
  }
}

os::Task<> AddressCheck::check_recorder(RecorderId id, os::Address address) {
  const protocol::Ping ping;
  auto reply = co_await os::attempt(
      protocol::call(host_, address, ping, kFreshReportTime, os::Lane::kUpkeep));
  if (reply && reply->recorder().id() == id.view()) {
    recorder_failures_.erase(id);
  } else {
    ++recorder_failures_[id];
  }
}

os::Task<> AddressCheck::keep_checking_workers() {
  for (os::Address last;;) {
    co_await os::sleep(host_.loop, kHeartbeat);
    std::erase_if(worker_failures_,
                  [this](const auto& entry) { return !workers_.is_up(entry.first); });
    std::set<os::Address> due;
    for (size_t call = 0; call < kCallsInRound; ++call) {
      last = workers_.next_after(last);
      if (workers_.is_up(last)) due.insert(last);
    }
    for (const auto& [address, failures] : worker_failures_) due.insert(address);
    os::Group<os::Address> calls(host_.loop);
    for (const os::Address& address : due) calls.add(address, check_worker(address));
    while (calls.pending() > 0) co_await calls.next();
  }
}

os::Task<> AddressCheck::check_worker(os::Address address) {
  const protocol::StillWaiting ping;
  auto reply = co_await os::attempt(
      protocol::call(host_, address, ping, kFreshReportTime, os::Lane::kUpkeep));
  if (reply) {
    worker_failures_.erase(address);
  } else {
    ++worker_failures_[address];
  }
}

void AddressCheck::warn(protocol::GetStatus::Reply& status) const {
  std::vector<std::string> recorders;
  for (const auto& [id, failures] : recorder_failures_) {
    const Recorder* recorder = fleet_.find(id);
    if (failures >= kFailuresToWarn && recorder != nullptr && recorder->up())
      recorders.push_back(printable(recorder->info.address()));
  }
  warn_of("recorders", std::move(recorders), status);
  std::vector<std::string> workers;
  for (const auto& [address, failures] : worker_failures_) {
    if (failures >= kFailuresToWarn && workers_.is_up(address))
      workers.push_back(printable(address));
  }
  warn_of("workers", std::move(workers), status);
}

}  // namespace tickrec::gateway
