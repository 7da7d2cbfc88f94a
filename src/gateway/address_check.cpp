#include "gateway/address_check.hpp"

#include "base/text.hpp"
#include "gateway/index/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// A small cluster is checked while its operator watches, and a thousand recorders in a few minutes.
constexpr size_t kCallsInRound = 5;
// One that has just stopped fails for as many rounds as it takes to count as silent.
constexpr unsigned kFailuresToWarn = kSilence / kHeartbeat + 2;
constexpr size_t kMostNamed = 5;

}  // namespace

AddressCheck::AddressCheck(os::Host& host, const Fleet& fleet)
    : host_(host), fleet_(fleet), tasks_(host.loop) {
  tasks_.spawn(run());
}

os::Task<> AddressCheck::run() {
  for (RecorderId last;;) {
    co_await os::sleep(host_.loop, fleet_.heartbeat());
    std::erase_if(failures_, [this](const auto& entry) {
      const Recorder* recorder = fleet_.find(entry.first);
      return recorder == nullptr || !recorder->up();
    });
    std::set<RecorderId> due;
    for (size_t call = 0; call < std::min(kCallsInRound, fleet_.all().size()); ++call) {
      const auto next = fleet_.all().upper_bound(last);
      last = (next == fleet_.all().end() ? fleet_.all().begin() : next)->first;
      if (fleet_.find(last)->up()) due.insert(last);
    }
    for (const auto& [id, failures] : failures_) due.insert(id);
    os::Group<RecorderId> calls(host_.loop);
    for (const RecorderId& id : due) calls.add(id, check(id, fleet_.find(id)->info.address()));
    while (calls.pending() > 0) co_await calls.next();
  }
}

os::Task<> AddressCheck::check(RecorderId id, os::Address address) {
  const protocol::Ping ping;
  auto reply = co_await os::attempt(
      protocol::call(host_, address, ping, kFreshReportTime, os::Lane::kUpkeep));
  if (reply && reply->recorder().id() == id.view()) {
    failures_.erase(id);
  } else {
    ++failures_[id];
  }
}

void AddressCheck::warn(protocol::GetStatus::Reply& status) const {
  std::vector<std::string> addresses;
  for (const auto& [id, failures] : failures_) {
    const Recorder* recorder = fleet_.find(id);
    if (failures >= kFailuresToWarn && recorder != nullptr && recorder->up())
      addresses.push_back(printable(recorder->info.address()));
  }
  const size_t count = addresses.size();
  if (count == 0) return;
  if (count > kMostNamed) {
    addresses.resize(kMostNamed);
    addresses.emplace_back("and more");
  }
  status.add_warnings(fmt::format(
      "recorders that report, but cannot be called at the address that they give: {} ({}); check "
      "their settings 'listen' and 'advertise', and the firewall",
      count, fmt::join(addresses, ", ")));
}

}  // namespace tickrec::gateway
