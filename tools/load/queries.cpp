#include "load/queries.hpp"

namespace tickrec::load {
namespace {

std::vector<StepRange> ranges(const Json& list) {
  std::vector<StepRange> found;
  for (const Json& range : list) found.push_back({Step(range.at("first")), Step(range.at("last"))});
  return found;
}

os::Task<Holders> find_marks(const Run& run, std::string filter, std::string value,
                             bool retry = true) {
  std::vector<std::string> command{"marks", "--limit", "0"};
  if (!value.empty()) command.insert(command.end(), {filter, value});
  os::Task<Json> asking = retry ? run.ask(command) : run.ask(command, 0s);
  const Json answer = co_await asking;
  Holders marks;
  for (const Json& mark : answer.at("marks")) {
    std::vector<std::string>& machines = marks[mark.at("id")];
    for (const Json& holder : mark.at("holders")) machines.push_back(holder.at("machine"));
  }
  co_return marks;
}

os::Task<Holders> find_short_without(const Run& run, const std::set<std::string>& machines,
                                     bool retry) {
  return find_marks(run, "--short-without",
                    machines.empty() ? "none" : fmt::to_string(fmt::join(machines, ",")), retry);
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

// A gateway refuses the name of a machine that it has forgotten, whose copies no longer count.
os::Task<Holders> list_short_marks(const Run& run, const std::set<std::string>& destroyed) {
  os::Outcome<Holders> marks = co_await os::attempt(find_short_without(run, destroyed, false));
  if (marks) co_return std::move(*marks);
  const std::vector<std::string> command{"status"};
  const Json status = co_await run.ask(command, 0s);
  std::set<std::string> remembered;
  for (const Json& recorder : status.at("recorders")) {
    const std::string machine = recorder.at("machine");
    if (destroyed.contains(machine)) remembered.insert(machine);
  }
  co_return co_await find_short_without(run, remembered, true);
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

os::Task<std::vector<Screenshot>> list_screenshots(const Run& run, std::string session) {
  const std::vector<std::string> command{"clients", session, "--list"};
  const Json answer = co_await run.ask(command, 0s);
  co_return answer.at("screenshots").get<std::vector<Screenshot>>();
}

}  // namespace tickrec::load
