#include "ledger/admission.hpp"

#include "base/text.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::ledger {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kTimeout = 10s;  // A gateway needs an entry.
constexpr size_t kCallsAtOnce = 256;

os::Task<AdmitServer::Reply> admit_server(os::Host& host, os::Address address, os::Time deadline) {
  const AdmitServer request;
  for (protocol::Backoff backoff(10ms, 200ms);;) {
    auto reply = co_await os::attempt(protocol::call(host, address, request, kTimeout));
    if (reply) co_return *reply;
    if (reply.error().cause() != Cause::kUnavailable || host.loop.now() >= deadline)
      throw Error(reply.error());
    co_await backoff.wait(host);
  }
}

}  // namespace

os::Duration last_call_of_set_up(size_t recorders) {
  constexpr os::Duration kForEach = std::chrono::milliseconds(30);
  return std::clamp<os::Duration>(kForEach * recorders, std::chrono::seconds(2),
                                  std::chrono::minutes(2));
}

std::string why_not_admitted(const os::Address& address) {
  return fmt::format(
      "it is new to a cluster that is in use; unless it is a drill's, run 'tickrec admit {}'",
      printable(address));
}

void note_awaited_admission(protocol::Usage& usage, const os::Address& address) {
  usage.set_awaits_admission(true);
  usage.set_disk_failing(true);
  usage.set_trouble(why_not_admitted(address));
}

os::Task<std::vector<AdmissionResult>> admit_servers(os::Host& host,
                                                     std::vector<os::Address> addresses,
                                                     os::Time deadline) {
  std::vector<AdmissionResult> results;
  os::Group<size_t, AdmitServer::Reply> calls(host.loop);
  for (;;) {
    while (results.size() < addresses.size() && calls.pending() < kCallsAtOnce) {
      const os::Address& address = addresses[results.size()];
      calls.add(results.size(), admit_server(host, address, deadline));
      results.push_back({address});
    }
    auto finished = co_await calls.next();
    if (!finished) co_return results;
    AdmissionResult& result = results[finished->key];
    if (finished->outcome) result.was_waiting = finished->outcome->was_waiting();
    if (!finished->outcome) result.failure = finished->outcome.error();
  }
}

}  // namespace tickrec::ledger
