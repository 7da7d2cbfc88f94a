#include "gateway/index/roll_call.hpp"

#include "gateway/index/timing.hpp"
#include "protocol/delegates.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// Each call is a first contact, of a dozen packets, and brings another in return. At this pace a
// third of a thousand recorders are asked within their grace.
constexpr os::Duration kPeriod = 250ms;
constexpr size_t kCallsInPeriod = 8;

}  // namespace

RollCall::RollCall(os::Host& host, Index& index, uint64_t boot)
    : host_(host), index_(index), boot_(boot), tasks_(host.loop) {
  tasks_.spawn(run());
}

os::Task<> RollCall::run() {
  for (;;) {
    co_await os::sleep(host_.loop, kPeriod);
    size_t calls = 0;
    for (const RecorderId& id : index_.unasked()) {
      if (calls == kCallsInPeriod) break;
      if (!being_asked_.insert(id).second) continue;
      tasks_.spawn(ask(id, index_.fleet().find(id)->info.address()));
      ++calls;
    }
  }
}

os::Task<> RollCall::ask(RecorderId id, os::Address address) {
  protocol::ReportDirectly request;
  request.set_gateway_boot(boot_);
  auto reply = co_await os::attempt(protocol::call(host_, address, request, kFreshReportTime));
  being_asked_.erase(id);
  index_.note_asked(id, reply && reply->recorder().id() == id.view());
}

}  // namespace tickrec::gateway
