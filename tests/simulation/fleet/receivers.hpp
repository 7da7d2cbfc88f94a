#pragma once

#include <nlohmann/json.hpp>

#include "gateway/hooks/event_names.hpp"
#include "protocol/rpc.hpp"
#include "sim/universe.hpp"
#include "sim/web.hpp"

namespace tickrec::simulation::fleet {

// Those of a fleet's three hooks. One answers in 50 ms, one never answers, and one is down.
class Receivers {
 public:
  explicit Receivers(sim::Universe& universe) : universe_(universe) {}

  void add_hooks(const os::Address& gateway) {
    sim::Process desk(universe_, "operations", protocol::Role::kOperator);
    for (const char* url : {kWell, kHung, "https://down"}) {
      const auto change = gateway::adding(gateway::parse_hook(url, "", "", {}), desk.host().random);
      desk.run(protocol::call(desk.host(), gateway, change, std::chrono::seconds(10)));
    }
    added_ = universe_.now();
  }

  sim::Web::Answer answer(const http::Call& call) {
    if (call.url != kWell) return {.after = call.url == kHung ? call.timeout : os::Duration()};
    const auto event = nlohmann::json::parse(call.body);
    const MarkId mark(from_hex(event["data"]["mark"]["id"].get<std::string>()));
    if (event["type"] == "mark.saved") told_.try_emplace(mark, universe_.now());
    return {http::Reply{200}, std::chrono::milliseconds(50)};
  }

  os::Time added() const { return added_; }
  // When the first heard of each mark.
  const std::map<MarkId, os::Time>& told() const { return told_; }

 private:
  static constexpr const char* kWell = "https://well";
  static constexpr const char* kHung = "https://hung";

  sim::Universe& universe_;
  os::Time added_ = os::kNever;
  std::map<MarkId, os::Time> told_;
};

}  // namespace tickrec::simulation::fleet
