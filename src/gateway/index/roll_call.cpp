#include "gateway/index/roll_call.hpp"

#include "gateway/index/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// Each call is a first contact, of a dozen packets, and brings another in return. At this pace a
// third of a thousand recorders are asked within their grace.
constexpr os::Duration kPeriod = 250ms;
constexpr size_t kCallsInPeriod = 8;
// Any that knows of this gateway has found it by then.
constexpr os::Duration kTimeToBeFound = protocol::kSlowestHeartbeat + kSilence;

}  // namespace

RollCall::RollCall(os::Host& host, Index& index, Self self, std::vector<os::Address> seeds)
    : host_(host),
      index_(index),
      self_(std::move(self)),
      seeds_(std::move(seeds)),
      tasks_(host.loop) {
  tasks_.spawn(run());
}

os::Task<> RollCall::run() {
  for (os::Time next_look;;) {
    co_await os::sleep(host_.loop, kPeriod);
    size_t calls = 0;
    for (const RecorderId& id : index_.unasked()) {
      if (calls == kCallsInPeriod) break;
      if (!being_asked_.insert(id).second) continue;
      tasks_.spawn(ask(id, index_.fleet().find(id)->info.address()));
      ++calls;
    }
    const os::Time now = host_.loop.now();
    if (now < next_look) continue;
    next_look = now + kHeartbeat;
    find_strangers();
    for (auto& [address, stranger] : strangers_) {
      if (calls == kCallsInPeriod) break;
      if (now < stranger.due) continue;
      stranger.due = now + stranger.backoff.next(host_.random);
      tasks_.spawn(introduce(address));
      ++calls;
    }
  }
}

void RollCall::find_strangers() {
  std::set<os::Address> addresses;
  if (index_.fleet().all().empty()) addresses.insert(seeds_.begin(), seeds_.end());
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (!recorder.has_reported() && !recorder.retired) addresses.insert(recorder.info.address());
  }
  std::erase_if(strangers_, [&](const auto& any) { return !addresses.contains(any.first); });
  for (const os::Address& address : addresses)
    strangers_.try_emplace(address, Stranger{host_.loop.now() + kTimeToBeFound});
}

os::Task<> RollCall::introduce(os::Address address) {
  const auto before = strangers_.find(address);
  if (before == strangers_.end()) co_return;
  protocol::ReportDirectly request;
  request.set_gateway_boot(self_.boot);
  request.add_addresses(self_.address);
  if (before->second.was_told && !self_.by_number.empty()) request.add_addresses(self_.by_number);
  const auto reply =
      co_await os::attempt(protocol::call(host_, address, request, kFreshReportTime));
  if (const auto after = strangers_.find(address); reply && after != strangers_.end())
    after->second.was_told = true;
}

os::Task<> RollCall::ask(RecorderId id, os::Address address) {
  protocol::ReportDirectly request;
  request.set_gateway_boot(self_.boot);
  const os::Time deadline = host_.loop.now() + kFreshReportTime;
  auto reply = co_await os::attempt(protocol::call(host_, address, request, kFreshReportTime));
  being_asked_.erase(id);
  Echo echo = host_.loop.now() < deadline ? Echo::kRefusal : Echo::kNone;
  if (reply) echo = reply->recorder().id() == id.view() ? Echo::kAnswer : Echo::kNone;
  index_.note_asked(id, echo);
}

}  // namespace tickrec::gateway
