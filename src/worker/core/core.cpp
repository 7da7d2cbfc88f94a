#include "worker/core/core.hpp"

#include "base/text.hpp"

namespace tickrec::worker {
namespace {

constexpr const char* kDefaultAddress = "127.0.0.1:7420";

}  // namespace

Core::Core(os::Host& host, protocol::Gatekeeper& gatekeeper, protocol::Gateways& gateways,
           const protocol::Settings& settings, unsigned slots, Player& player)
    : gatekeeper_(gatekeeper),
      player_(player),
      machine_(settings.machine),
      queue_(host.loop, slots),
      attendant_(host, gatekeeper, gateways, settings, std::bind_front(&Core::state, this)),
      station_(
          host, queue_,
          {.admit = std::bind_front(&Core::admit, this),
           .check = [&gatekeeper](const protocol::Caller& who) { gatekeeper.require_good(who); },
           .load =
               [this](schedule::Urgency urgency) {
                 return load_for(urgency, player_.spare_cores_now());
               },
           .work = std::bind_front(&Player::play, &player),
           .trouble = std::bind_front(&Player::why_stuck, &player)}),
      verifications_(host.loop, queue_, player),
      server_(host, gatekeeper, settings.listen.empty() ? kDefaultAddress : settings.listen) {
  address_ = settings.advertised(server_.address());
  station_.serve(server_);
  server_.on<protocol::Verify>(protocol::kServers,
                               [this](const protocol::Caller&, protocol::Verify order) {
                                 return verifications_.answer(std::move(order));
                               });
  server_.describe_with(
      [this](os::Condition& condition) { condition.stalled = !player_.why_stuck().empty(); });
}

os::Task<> Core::admit(protocol::Caller caller, const protocol::Query& query) {
  co_await attendant_.require_in_touch();
  gatekeeper_.require_good(caller);
  if (!query.play().empty() || !query.body().empty())
    caller.require(protocol::kEditors, "send a play or a patch to a worker");
  if (!query.play().empty() && gatekeeper_.identify(query.token()).token_id != caller.token_id)
    fail(Cause::kDenied, "a play must come with its caller's own token");
}

protocol::WorkerLoad Core::load_for(schedule::Urgency urgency, double spare_cores) const {
  protocol::WorkerLoad load = queue_.load_for(urgency, spare_cores);
  load.set_address(address_);
  load.set_machine(machine_);
  player_.describe(load);
  return load;
}

protocol::WorkerState Core::state() const {
  protocol::WorkerState state;
  *state.mutable_load() = load_for(protocol::Query::PERSON, player_.spare_cores());
  const std::string stuck = player_.why_stuck();
  state.set_trouble(printable(stuck.empty() ? player_.trouble() : stuck));
  return state;
}

}  // namespace tickrec::worker
