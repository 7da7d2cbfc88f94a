#include "simulation/administrator.hpp"

#include "base/log.hpp"
#include "simulation/autopsy.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using protocol::Drain;

constexpr auto kTimeout = 10s;
constexpr int kMostTries = 200;  // A second apart, which outlasts any round of faults.

}  // namespace

Administrator::Administrator(Studio& studio, Referee& referee)
    : studio_(studio),
      referee_(referee),
      process_(studio.universe, "operations", protocol::Role::kOperator),
      host_(process_.host()),
      tasks_(host_.loop) {}

void Administrator::start_drain() {
  if (std::exchange(is_draining_, true)) return;
  const unsigned first = studio_.shape.doubled_machines;  // Their recorders share a disk.
  const size_t number = first + host_.random.below(studio_.recorder_machines.size() - first);
  tasks_.spawn(drain(studio_.recorder_machines[number] + ":7410"));
}

void Administrator::start_revocation(const std::string& token_id) {
  tasks_.spawn(revoke(token_id));
}

os::Task<> Administrator::drain(os::Address recorder) {
  const protocol::Ping ping;
  auto pinged = co_await os::attempt(protocol::call(host_, recorder, ping, 1s));
  is_draining_ = bool(pinged);
  if (!pinged) co_return;
  const std::string id = to_hex(pinged->recorder().id());
  log::info("DRAIN", "recorder", recorder, "id", id);
  const os::Time end = host_.loop.now() + host_.random.up_to(20s);
  auto progress = co_await ask_drain(id, Drain::START);
  const auto is_safe = [&] { return progress && progress->safe_to_stop(); };
  while (!is_safe() && host_.loop.now() < end) {
    co_await os::sleep(host_.loop, 1s);
    progress = co_await ask_drain(id, Drain::NONE);
  }
  if (is_safe()) check_safe_to_stop(recorder);
  if (is_safe() && host_.random.below(2) == 0) {
    const std::string machine = studio_.recorder_at(recorder).machine;
    log::info("EMPTIED", "machine", machine);
    referee_.on_harm(machine);
    studio_.node_at(recorder).process.reset();
    studio_.universe.storage(machine) = {};
    studio_.start(studio_.node_at(recorder));
  }
  // An old disk may yet bring back one that was emptied.
  for (int tries = 0; tries < kMostTries; ++tries) {
    progress = co_await ask_drain(id, Drain::STOP);
    if (progress || progress.error().cause() == Cause::kNotFound) break;
    co_await os::sleep(host_.loop, 1s);
  }
  is_draining_ = false;
}

os::Task<os::Outcome<Drain::Reply>> Administrator::ask_drain(std::string id, Drain::Change change) {
  Drain request;
  request.set_recorder(id);
  request.set_change(change);
  request.set_nonce(host_.random());
  Operation operation{.began = studio_.universe.now(), .would_undo = {"change"}};
  if (change != Drain::NONE) operation.kind = "change";
  if (change != Drain::NONE && host_.random.below(2) == 0) {
    const protocol::GetVersion question;
    auto seen = co_await os::attempt(
        protocol::call(host_, studio_.any_gateway(host_.random), question, kTimeout));
    if (seen && seen->as_of().confirmed()) request.set_version(seen->as_of().version());
  }
  auto outcome = co_await os::attempt(
      protocol::call(host_, studio_.any_gateway(host_.random), request, kTimeout));
  operation.answered = bool(outcome);
  if (!outcome && !request.has_version()) operation.ended = studio_.last_arrival_from("operations");
  if (!outcome && (change == Drain::NONE || outcome.error().cause() != Cause::kUnavailable))
    co_return outcome;
  if (change == Drain::NONE && !outcome->as_of().confirmed()) {
    referee_.require(outcome->draining() && !outcome->safe_to_stop(),
                     "rule 31: the end of the drain of {} was told unconfirmed", id);
    operation.began = outcome->as_of().has_stale_ms()
                          ? operation.began - std::chrono::milliseconds(outcome->as_of().stale_ms())
                          : os::Time();
  }
  const bool draining = change == Drain::NONE ? outcome->draining() : change == Drain::START;
  operation.text = fmt::format("{}: draining is {}", Drain::Change_Name(change), draining);
  operation.apply = [change, value = std::string(draining ? "yes" : "")](Registers& state) {
    return std::exchange(state["draining"], value) == value || change != Drain::NONE;
  };
  referee_.record("the drain of " + id, std::move(operation));
  co_return outcome;
}

void Administrator::check_safe_to_stop(const os::Address& recorder) {
  referee_.reach("a recorder was safe to stop");
  std::map<HoldId, std::set<os::Address>> others;
  const auto holds_on = [&](const os::Address& address, const auto& wanted) {
    const recorder::RecorderOptions& options = studio_.recorder_at(address);
    return autopsy(studio_.universe.storage(options.machine).copy(), options, wanted).holds;
  };
  const auto is_promised = [&](const HoldId& id) {
    return referee_.holds.contains(id) && referee_.holds.at(id).acknowledged;
  };
  for (const auto& [id, mark] : holds_on(recorder, is_promised)) {
    if (!referee_.may_be_purged(mark) && !referee_.recently_harmed(recorder)) others[id];
  }
  for (const auto& [address, options] : studio_.recorder_options) {
    if (address == recorder || others.empty()) continue;
    const auto held = holds_on(address, [&](const HoldId& id) { return others.contains(id); });
    for (auto& [id, holders] : others) {
      if (held.contains(id) || referee_.recently_harmed(address)) holders.insert(address);
    }
  }
  for (const auto& [id, holders] : others) {
    referee_.require(referee_.spread_enough(holders, 0),
                     "rule 14: {} was called safe to stop, which leaves hold {} only on {}",
                     recorder, id, fmt::join(holders, ", "));
  }
}

os::Task<> Administrator::revoke(std::string token_id) {
  protocol::RevokeToken request;
  request.set_token_id(token_id);
  Operation revocation{.text = "revoke", .began = studio_.universe.now(), .answered = false};
  revocation.apply = [](Registers& state) {
    state["revoked"] = "yes";
    return true;
  };
  for (int tries = 0; tries < kMostTries && !revocation.answered; ++tries) {
    if (tries > 0) co_await os::sleep(host_.loop, 1s);
    auto outcome = co_await os::attempt(
        protocol::call(host_, studio_.any_gateway(host_.random), request, kTimeout));
    revocation.answered = bool(outcome);
  }
  referee_.record("token " + token_id, std::move(revocation));
}

}  // namespace tickrec::simulation
