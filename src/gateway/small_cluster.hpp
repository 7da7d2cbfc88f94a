#pragma once

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "gateway/fake_inventories.hpp"
#include "gateway/gateway.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/admission.hpp"
#include "recorder/recorder.hpp"
#include "sim/universe.hpp"

namespace tickrec::gateway::testing {

// The gateways east and west, and the real recorders a to f, in simulated time.
class SmallCluster : public ::testing::Test {
 protected:
  static constexpr uint64_t kBudgetBytes = 20'000'000;
  enum class Purging : uint8_t { kLater, kNow };

  // With no folder, a gateway forgets all when it restarts.
  explicit SmallCluster(os::Path gateway_folder = {}) : gateway_data(std::move(gateway_folder)) {
    log::set_level(log::Level::kOff);
    for (const char* name : {"east", "west"}) start_gateway(name);
    for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_recorder(name);
    universe.run_for(2 * kSettle);
  }

  // Everything is told of one gateway only, and finds the other by itself.
  void start_gateway(const std::string& name) {
    sim::Process& process = restart(name);
    const GatewayOptions options{
        .listen = name + ":1", .peers = {"east:1"}, .data = gateway_data, .memory = gateway_memory};
    process.start<Gateway>(process.host(), options, process.gatekeeper());
    admit_if_new(name);
  }
  // "a-2" is a second recorder on machine a.
  void start_recorder(const std::string& name, const std::string& zone = "",
                      uint64_t budget_bytes = kBudgetBytes) {
    sim::Process& process = restart(name);
    const recorder::RecorderOptions options{.listen = name + ":1",
                                            .machine = name.substr(0, name.find("-2")),
                                            .zone = zone,
                                            .gateways = {"east:1"},
                                            .data = "/data",
                                            .budget_bytes = budget_bytes};
    process.start<recorder::Recorder>(process.host(), options, process.gatekeeper());
    admit_if_new(name);
  }
  // As an operator does for each server that is added, but for a drill's.
  void admit_if_new(const std::string& name) {
    if (name.starts_with("drill") || !added.insert(name).second) return;
    admissions.add(name,
                   ledger::admit_servers(user.host(), {name + ":1"}, user.host().loop.now() + 10s));
  }
  // G to i, so that three can fall silent at once, and the ledger still has its quorum.
  void grow_to_nine() {
    for (const char* name : {"g", "h", "i"}) start_recorder(name);
    universe.run_for(2 * kSettle);
  }
  // Slowly enough for each to lose its seat in the ledger before the next goes.
  void stop_one_by_one(std::initializer_list<const char*> names) {
    for (const char* name : names) {
      running.erase(name);
      universe.run_for(ledger::Options().keeper_patience + kSettle);
    }
  }
  void cut(std::initializer_list<const char*> these, std::initializer_list<const char*> those) {
    for (const char* one : these) {
      for (const char* other : those) {
        universe.wires.cut(one, other);
        universe.wires.cut(other, one);
      }
    }
  }
  // As a gateway does, but the ids of simulated tokens are not those that a person may give.
  void revoke_in_ledger(const std::string& token_id, const os::Address& seed) {
    sim::Process server(universe, "elsewhere");
    ledger::Client client(server.host(), [&] { return std::vector{seed}; });
    ledger::Change change;
    change.mutable_revoke()->add_token_ids(token_id);
    protocol::CatchUp news;
    news.set_entry(server.run(client.change(change.SerializeAsString())).entry);
    server.run(protocol::call(server.host(), seed, news, 2s));
  }
  // From now on such changes stay in the network, on their way to the keepers.
  void hold_back(std::function<bool(const std::string& from, const ledger::Change&)> is_held) {
    is_held_back = std::move(is_held);
    for (auto& [address, receiver] : universe.wires.receivers) {
      receiver = [this, deliver = receiver](const auto& request, const auto& respond) {
        const auto submit = protocol::request_in<ledger::Submit>(request.payload);
        if (!is_held_back || !submit ||
            !is_held_back(request.from,
                          format::parse<ledger::Change>(submit->change(), "a change")))
          return deliver(request, respond);
        held_back.emplace_back(std::bind_front(deliver, request, respond));
      };
    }
  }
  void deliver_held_back() {
    ASSERT_FALSE(held_back.empty());
    is_held_back = nullptr;
    for (const auto& deliver : std::exchange(held_back, {})) deliver();
    universe.run_for(kSettle);
  }
  sim::Process& restart(const std::string& name) {
    running.erase(name);
    return running.try_emplace(name, universe, name).first->second;
  }

  template <typename Request>
  os::Outcome<typename Request::Reply> ask(const Request& request, const std::string& to = "west") {
    return user.run(os::attempt(protocol::call(user.host(), to + ":1", request, 10s)));
  }
  template <typename Request>
  static Request about(const std::string& mark) {
    Request request;
    request.set_mark(mark);
    return request;
  }

  protocol::Keep keep_of_new_mark(size_t bytes = 1000) {
    os::Random& random = user.host().random;
    protocol::Keep keep;
    format::Hold& hold = *keep.mutable_hold() = fake_hold(random, fake_session(random));
    hold.mutable_mark()->set_made_unix_ms(user.host().loop.unix_ms());
    keep.add_objects(random.bytes(bytes));
    *hold.add_pieces() =
        format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
    return keep;
  }
  std::string save_mark(std::initializer_list<const char*> holders, size_t bytes = 1000) {
    const protocol::Keep keep = keep_of_new_mark(bytes);
    for (const char* holder : holders)
      EXPECT_EQ(ask(keep, holder)->answer(), protocol::Keep::Reply::HELD);
    return to_hex(keep.hold().mark().id());
  }
  // An ended session, whose last object is its log.
  protocol::Store store_history(std::initializer_list<const char*> holders, size_t bytes = 1000) {
    os::Random& random = user.host().random;
    protocol::Store store;
    store.mutable_session()->set_id(protocol::new_session_id("desk", random).bytes());
    store.set_ended(true);
    for (const auto kind : {format::Piece::BUILD, format::Piece::BASE, format::Piece::LOG}) {
      store.add_objects(random.bytes(bytes / 3));
      *store.add_pieces() =
          format::pack(kind, {}, {format::Object(*store.objects().rbegin())}).piece;
    }
    for (const char* holder : holders) EXPECT_TRUE(ask(store, holder));
    return store;
  }
  os::Outcome<protocol::ReleaseMarks::Reply> release(const std::string& mark,
                                                     Purging purging = Purging::kLater) {
    protocol::ReleaseMarks request;
    request.set_purge(purging == Purging::kNow);
    request.add_marks(mark);
    return ask(request);
  }
  std::vector<std::string> holders_of(const std::string& mark) {
    std::vector<std::string> machines;
    auto described = ask(about<protocol::DescribeMark>(mark));
    for (const protocol::RecorderInfo& holder : described->summary().holders())
      machines.push_back(holder.machine());
    return machines;
  }

  const os::Path gateway_data;
  MemoryLimits gateway_memory;
  sim::Universe universe;
  std::map<std::string, sim::Process> running;
  sim::Process user{universe, "desk", protocol::Role::kOperator};
  std::set<std::string> added{"east", "west", "a", "b", "c", "d", "e", "f"};
  os::Group<std::string, std::vector<ledger::AdmissionResult>> admissions{user.host().loop};
  std::function<bool(const std::string&, const ledger::Change&)> is_held_back;
  std::vector<std::function<void()>> held_back;
};

}  // namespace tickrec::gateway::testing
