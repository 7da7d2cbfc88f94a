#include "gateway/index/fresh_reports.hpp"

#include <algorithm>

#include "gateway/index/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// A report is usually right behind the reply, but a whole fleet may be waited for at once.
constexpr auto kFirstPoll = 2ms;
constexpr auto kSlowestPoll = 32ms;

os::Task<> hear_from_one(os::Host& host, const Index& index, os::Address recorder) {
  const protocol::ReportNow request;
  const auto reply = co_await protocol::call(host, recorder, request, kFreshReportTime);
  const RecorderId id(reply.recorder().id());
  for (os::Duration poll = kFirstPoll;; poll = std::min<os::Duration>(2 * poll, kSlowestPoll)) {
    const Recorder* known = index.fleet().find(id);
    // Tickets count up from a random number, which each boot draws anew.
    if (known != nullptr && known->ticket - reply.ticket() < UINT32_MAX) co_return;
    co_await os::sleep(host.loop, poll);
  }
}

}  // namespace

os::Task<size_t> hear_from(os::Host& host, const Index& index, std::set<os::Address> recorders,
                           os::Duration patience) {
  os::Group<os::Address> reports(host.loop);
  for (const os::Address& recorder : recorders)
    reports.add(recorder, hear_from_one(host, index, recorder));
  size_t heard = 0;
  os::Time deadline = host.loop.now() + kFreshReportTime;
  while (auto finished = co_await reports.next(deadline)) {
    if (!finished->outcome) continue;
    ++heard;
    deadline = std::min(deadline, host.loop.now() + patience);
  }
  co_return heard;
}

os::Task<std::set<os::Address>> have_catch_up(os::Host& host, std::set<os::Address> recorders,
                                              protocol::CatchUp request, os::Duration time) {
  os::Group<os::Address, protocol::CatchUp::Reply> calls(host.loop);
  for (const os::Address& recorder : recorders)
    calls.add(recorder, protocol::call(host, recorder, request, time));
  while (auto finished = co_await calls.next()) {
    if (finished->outcome) recorders.erase(finished->key);
  }
  co_return recorders;
}

}  // namespace tickrec::gateway
