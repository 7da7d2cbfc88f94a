#include "load/peers.hpp"

#include <algorithm>

#include "load/servers.hpp"

namespace tickrec::load {
namespace {

constexpr auto kReplyPatience = 120s;
constexpr auto kMeetPatience = 120s;
// Some networks are slow to carry the first packet between machines that have been silent.
constexpr auto kWarmEvery = 10s;

Bytes encode(const Json& value) {
  Bytes bytes;
  Json::to_cbor(value, bytes);
  return bytes;
}

}  // namespace

Peers::Peers(Run& run, std::string token)
    : run_(run), token_(std::move(token)), scope_(run.loop()) {}

os::Task<> Peers::meet() {
  if (!run_.layout.separate()) co_return;
  const Machine own = run_.layout.local_machines().front();
  listener_ = run_.real.host().network.listen(
      listen_address(run_.layout.endpoint(own, Port::kDriver)), *this);
  const os::Time deadline = std::max(run_.at(0), run_.loop().now() + kMeetPatience);
  for (const Machine neighbour : run_.layout.judges_for(own)) {
    while (true) {
      const auto reply = co_await os::attempt(call(neighbour, "", Json(), 5s));
      if (reply) break;
      if (run_.loop().now() > deadline)
        fail(Cause::kUnavailable, "the driver of m{} is silent: {}", neighbour,
             reply.error().what());
      co_await run_.sleep(500ms);
    }
    scope_.spawn(keep_warm(neighbour));
  }
}

os::Task<> Peers::keep_warm(Machine neighbour) {
  while (true) {
    co_await run_.sleep(kWarmEvery);
    co_await os::attempt(call(neighbour, "", Json(), kWarmEvery));
  }
}

os::Task<std::optional<Json>> Peers::tell(Machine machine, std::string topic, Json entry) {
  auto reply = co_await os::attempt(call(machine, topic, std::move(entry), kReplyPatience));
  if (reply) co_return std::optional<Json>(std::in_place, *reply);
  run_.findings.fault(run_.findings.cluster, "ledger_entries_lost",
                      fmt::format("{} to m{}: {}", topic, machine, reply.error().what()));
  co_return std::nullopt;
}

os::Task<Json> Peers::call(Machine machine, std::string topic, Json entry, os::Duration timeout) {
  if (run_.layout.is_local(machine)) {
    if (topic.empty()) co_return Json();
    co_return co_await handlers_.at(topic)(std::move(entry));
  }
  const Bytes request = encode({{"topic", topic}, {"entry", entry}});
  const Bytes bytes = co_await run_.real.host().network.call(
      run_.layout.address(machine, Port::kDriver), request, timeout, os::Lane::kUrgent);
  const Json reply = Json::from_cbor(bytes);
  if (reply.contains("error")) throw Error(Cause::kInternal, reply["error"]);
  co_return reply.at("reply");
}

void Peers::admit(const std::string& token, os::Duration /*waited*/) {
  if (token != token_) fail(Cause::kDenied, "this driver belongs to another run");
}

os::Task<Bytes> Peers::answer(std::string /*token*/, Bytes request, os::Duration /*waited*/) {
  Json reply;
  try {
    const Json asked = Json::from_cbor(request);
    const Machine own = run_.layout.local_machines().front();
    const Json result = co_await call(own, asked.at("topic"), asked.at("entry"), 0s);
    reply["reply"] = result;
  } catch (const std::exception& error) {
    reply["error"] = error.what();
  }
  co_return encode(reply);
}

os::Task<Json> Peers::gather(std::string topic, Json entry) {
  os::Group<Machine, std::optional<Json>> asked(run_.loop());
  for (const Machine judge : run_.layout.ledgers()) asked.add(judge, tell(judge, topic, entry));
  Json all = Json::array();
  while (auto finished = co_await asked.next()) {
    for (const Json& item : finished->outcome->value_or(Json::array())) all.push_back(item);
  }
  co_return all;
}

}  // namespace tickrec::load
