#include "sim/wires.hpp"

#include "os/address.hpp"
#include "os/scope.hpp"

namespace tickrec::sim {
namespace {

class Listener : public os::Listener {
 public:
  Listener(Wires& wires, os::Loop& loop, os::Address address, os::Service& service)
      : wires_(wires), address_(std::move(address)), service_(service), answers_(loop) {
    const auto receive = [this](const Wires::Request& request, Wires::Respond respond) {
      answers_.spawn(answer(request.token, request.payload, std::move(respond)));
    };
    if (!wires.receivers.emplace(address_, receive).second) {
      fail(Cause::kSystem, "could not listen at {}: it is in use", address_);
    }
  }
  ~Listener() override { wires_.receivers.erase(address_); }
  os::Address address() const override { return address_; }

 private:
  os::Task<Bytes> admit_and_answer(std::string token, Bytes request) {
    service_.admit(token);
    co_return co_await service_.answer(token, std::move(request));
  }
  os::Task<> answer(std::string token, Bytes request, Wires::Respond respond) {
    respond(co_await os::attempt(admit_and_answer(std::move(token), std::move(request))));
  }

  Wires& wires_;
  const os::Address address_;
  os::Service& service_;
  os::Scope answers_;
};

class Network : public os::Network {
 public:
  Network(Wires& wires, os::Loop& loop, std::string machine, std::string token)
      : wires_(wires), loop_(loop), machine_(std::move(machine)), token_(std::move(token)) {}

  os::Task<Bytes> call(os::Address to, Bytes request, os::Duration timeout,
                       os::Lane /*lane*/) override {
    struct Call {
      explicit Call(os::Loop& loop) : answered(loop) {}
      os::Signal answered;
      std::optional<os::Outcome<Bytes>> outcome;
    };
    const auto call = std::make_shared<Call>(loop_);
    wires_.send({machine_, to, token_, std::move(request)},
                [weak = std::weak_ptr(call)](os::Outcome<Bytes> outcome) {
                  const auto waiting = weak.lock();
                  if (!waiting || waiting->outcome) return;
                  waiting->outcome = std::move(outcome);
                  waiting->answered.notify();
                });
    co_await call->answered.wait_for(timeout);
    if (!call->outcome) fail(Cause::kUnavailable, "{} did not answer in time", to);
    co_return std::move(**call->outcome);
  }

  std::unique_ptr<os::Listener> listen(const os::Address& address, os::Service& service) override {
    const os::Address bound = os::join_address({machine_, os::split_address(address).port});
    return std::make_unique<Listener>(wires_, loop_, bound, service);
  }

 private:
  Wires& wires_;
  os::Loop& loop_;
  const std::string machine_;
  const std::string token_;
};

}  // namespace

void Wires::send(Request request, Respond respond) {
  const auto shared = std::make_shared<const Request>(std::move(request));
  const std::string to = os::split_address(shared->to).host;
  for (int copies = scheduler_.random.chance(repeats) ? 2 : 1; copies > 0; --copies) {
    carry(shared->from, to, [this, shared, respond] { deliver(shared, respond); });
  }
}

void Wires::deliver(const std::shared_ptr<const Request>& request, const Respond& respond) {
  const auto send_back = [this, request, respond](os::Outcome<Bytes> outcome) {
    if (outcome && on_reply) on_reply(*request, *outcome);
    if (outcome && meddle) meddle(*request, *outcome);
    carry(os::split_address(request->to).host, request->from,
          [respond, outcome = std::move(outcome)]() mutable { respond(std::move(outcome)); });
  };
  const auto receiver = receivers.find(request->to);
  if (receiver == receivers.end()) {
    return send_back(Error(Cause::kUnavailable, request->to + ": Connection refused"));
  }
  receiver->second(*request, send_back);
}

void Wires::carry(const std::string& from, const std::string& to, std::function<void()> arrive) {
  SeededRandom& random = scheduler_.random;
  const bool blocked =
      isolated_.contains(from) || isolated_.contains(to) || cuts_.contains({from, to});
  if ((from != to && blocked) || random.chance(loss)) return;
  const os::Duration delay = random.up_to(random.chance(lateness) ? longest_delay : usual_delay);
  const uint64_t number = carried_++;
  in_flight_[number] = scheduler_.after(delay, [this, number, arrive = std::move(arrive)] {
    in_flight_.erase(number);
    arrive();
  });
}

std::unique_ptr<os::Network> make_network(Wires& wires, os::Loop& loop, std::string machine,
                                          std::string token) {
  return std::make_unique<Network>(wires, loop, std::move(machine), std::move(token));
}

}  // namespace tickrec::sim
