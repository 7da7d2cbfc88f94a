#include "load/queries.hpp"

#include "base/ids.hpp"
#include "protocol/recorder.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::load {
namespace {

std::vector<StepRange> ranges(const Json& list) {
  std::vector<StepRange> found;
  for (const Json& range : list) found.push_back({Step(range.at("first")), Step(range.at("last"))});
  return found;
}

os::Task<Holders> find_marks(const Run& run, std::string filter, std::string value) {
  std::vector<std::string> command{"marks", "--limit", "0"};
  if (!value.empty()) command.insert(command.end(), {filter, value});
  const Json answer = co_await run.ask(command);
  Holders marks;
  for (const Json& mark : answer.at("marks")) {
    std::vector<std::string>& machines = marks[mark.at("id")];
    for (const Json& holder : mark.at("holders")) machines.push_back(holder.at("machine"));
    // Each of the driver's stores counts as one machine.
    for (const Json& store : mark.value("cold_stores", Json::array())) machines.push_back(store);
  }
  co_return marks;
}

}  // namespace

os::Task<ClusterStatus> read_status(const Run& run) {
  const std::vector<std::string> command{"status"};
  const Json answer = co_await run.ask(command, 0s);
  ClusterStatus status;
  for (const Json& recorder : answer.at("recorders")) {
    const auto machine = run.layout.machine_called(recorder.at("machine"));
    if (!machine || !recorder.at("up")) continue;
    status.up.insert(*machine);
    status.held_bytes += recorder.at("held_bytes").get<double>();
    status.counters[recorder.at("recorder")] = {*machine, recorder.at("counters")};
  }
  co_return status;
}

os::Task<Holders> list_marks(const Run& run, std::string session) {
  return find_marks(run, "--session", std::move(session));
}

os::Task<Holders> list_short_marks(const Run& run, const std::set<std::string>& destroyed) {
  return find_marks(run, "--short-without",
                    destroyed.empty() ? "none" : fmt::to_string(fmt::join(destroyed, ",")));
}

os::Task<HoldersWord> ask_holders(const Run& run, Mark mark) {
  protocol::ListHolds question;
  question.set_mark(from_hex(mark.id));
  question.set_even_if_unsure(true);
  const std::vector<Machine> there = run.layout.machines_up(run.now_s());
  HoldersWord word;
  for (const Machine holder : mark.holders) {
    if (!std::ranges::binary_search(there, holder)) continue;
    const os::Address address = run.layout.address(holder, Port::kRecorder);
    auto reply = co_await os::attempt(protocol::call(run.real.host(), address, question, 10s));
    if (!reply) word.one_is_silent = true;
    if (reply && reply->holds_size() > 0) co_return HoldersWord{.one_has_it = true};
  }
  co_return word;
}

os::Task<ShownMark> show_mark(const Run& run, std::string mark) {
  const std::vector<std::string> command{"show", mark};
  const Json answer = co_await run.ask(command);
  co_return answer.get<ShownMark>();
}

os::Task<KeptSteps> read_kept_steps(const Run& run, std::string session) {
  const std::vector<std::string> command{"show", session};
  const Json answer = co_await run.ask(command, 0s);
  co_return KeptSteps{ranges(answer.at("kept")), ranges(answer.at("gaps"))};
}

os::Task<ListedScreenshots> list_screenshots(const Run& run, std::string session) {
  const std::vector<std::string> command{"clients", session, "--list"};
  const Json answer = co_await run.ask(command, 0s);
  co_return ListedScreenshots{answer.at("screenshots"), answer.at("silent_recorders")};
}

}  // namespace tickrec::load
