#include "load/evictions.hpp"

#include <algorithm>
#include <ranges>
#include <regex>

#include "base/files.hpp"
#include "base/ids.hpp"
#include "load/side_by_side.hpp"

namespace tickrec::load {
namespace {

constexpr size_t kAtOnce = 16;

}  // namespace

StepSet evicted_in(std::string_view log, std::string_view session_hex) {
  const std::string event = fmt::format(" event=evicted session={} ", session_hex);
  const std::regex fields("first=(\\d+) last=(\\d+)\n");
  StepSet evicted;
  for (size_t at = log.find(event); at != std::string_view::npos; at = log.find(event)) {
    log.remove_prefix(at + event.size());
    std::cmatch steps;
    if (std::regex_search(log.begin(), log.end(), steps, fields,
                          std::regex_constants::match_continuous))
      evicted.add({Step(std::stoull(steps[1])), Step(std::stoull(steps[2]))});
  }
  return evicted;
}

uint64_t evictions_needed(const Workload& workload) {
  uint64_t harmed = 0;
  for (const Event& event : workload.events) {
    if (event.kind == Kind::kDestroy || event.kind == Kind::kOldDisk ||
        event.kind == Kind::kCorrupt)
      harmed += event.target == Target::kLastZone ? kCopies : event.count;
  }
  return kCopies - std::min(harmed, kCopies - 1);
}

Evictions::Evictions(Run& run, Peers& peers, Servers& servers)
    : run_(run), peers_(peers), servers_(servers) {
  peers_.on("evictions", [this](Json entry) { return answer(std::move(entry)); });
}

os::Task<StepSet> Evictions::of(std::string session) {
  const std::string session_hex = SessionId::parse(session).hex();
  std::map<Machine, StepSet> evicted;
  std::vector<os::Task<>> questions;
  for (const Machine machine : run_.layout.recorders())
    questions.push_back(ask(machine, session_hex, evicted[machine]));
  co_await side_by_side(run_.loop(), std::move(questions), kAtOnce);
  co_return steps_in_at_least(evictions_needed(run_.workload), evicted | std::views::values);
}

os::Task<> Evictions::ask(Machine machine, std::string session_hex, StepSet& evicted) {
  const Json entry{{"machine", machine}, {"session", session_hex}};
  const std::optional<Json> reply = co_await peers_.tell(machine, "evictions", entry);
  if (!reply) co_return;
  for (const Json& steps : *reply) evicted.add({Step(steps.at("first")), Step(steps.at("last"))});
}

os::Task<Json> Evictions::answer(Json entry) {
  const Bytes log = read_file(servers_.find(Role::kRecorder, entry.at("machine"))->log());
  const StepSet evicted = evicted_in(log, entry.at("session").get<std::string>());
  Json reply = Json::array();
  for (const StepRange steps : evicted.ranges())
    reply.push_back({{"first", steps.first.number()}, {"last", steps.last.number()}});
  co_return reply;
}

}  // namespace tickrec::load
