#include "load/run.hpp"

#include "base/files.hpp"
#include "base/text.hpp"

namespace tickrec::load {

Run::Run(Workload load, Layout machines, RunOptions chosen, os::RealHost& host)
    : workload(std::move(load)),
      layout(std::move(machines)),
      options(std::move(chosen)),
      real(host),
      zero_(host.loop().now() + std::chrono::years(1)) {
  findings.groups.resize(workload.rooms.size());
}

std::string Run::by_phase(const std::string& name) const {
  // A reading is of the second before it.
  return now_s() < kSettledAfterS + 0.5 ? "at_start." + name : name;
}

std::string Run::addresses(const std::vector<Machine>& machines, Port port) const {
  std::string list(1, ',');  // An empty variable would count as unset.
  for (const Machine machine : machines) list += layout.address(machine, port) + ",";
  return list;
}

Launch Run::launch(const std::string& program, Machine machine, const std::string& role) const {
  return {.arguments = {options.build / "bin" / program},
          .variables = {{"TICKREC_CONFIG", options.credentials / (role + ".toml")},
                        {"TICKREC_MACHINE", layout.name(machine)},
                        {"TICKREC_GATEWAYS", addresses(layout.gateways(), Port::kGateway)},
                        {"TICKREC_UNSENT", folder_of(machine) / "unsent"},
                        {"TICKREC_RECORDERS", addresses(layout.seeds(), Port::kRecorder)},
                        {"XDG_CACHE_HOME", folder_of(machine) / "cache"}},
          .network = network_of(machine)};
}

Launch Run::command(std::vector<std::string> arguments, Machine machine) const {
  Launch command = launch("tickrec", machine, "operator");
  command.arguments.insert(command.arguments.end(), arguments.begin(), arguments.end());
  command.arguments.emplace_back("--json");
  return command;
}

os::Task<Json> Run::ask(std::vector<std::string> arguments, os::Duration patience) const {
  const os::Time deadline = loop().now() + patience;
  const Launch asking = command(arguments, layout.local_machines().front());
  while (true) {
    const Finished finished = co_await run_to_end(real, asking, 30s);
    if (finished.status == 0) co_return finished.json();
    if (loop().now() >= deadline) {
      fail(Cause::kUnavailable, "tickrec {} exited with {}: {}", fmt::join(arguments, " "),
           finished.status, printable(finished.output));
    }
    co_await sleep(500ms);
  }
}

std::filesystem::path Run::folder_of(Machine machine) const {
  return options.folder / fmt::format("m{}", machine);
}

std::optional<gid_t> Run::new_process_group() {
  // Each driver has a range of its own, in case several share a kernel.
  constexpr gid_t kFirst = 1'000'000'000;
  constexpr gid_t kRange = 100'000;
  if (!workload.has(Kind::kPartition) && !workload.has(Kind::kSlow)) return std::nullopt;
  return kFirst + kRange * layout.local_machines().front() + groups_given_++ % kRange;
}

std::string log_tail(const std::filesystem::path& log) {
  constexpr size_t kBytes = 300;
  const Bytes text = std::filesystem::exists(log) ? read_file(log) : "";
  return printable(text.substr(text.size() - std::min(text.size(), kBytes)));
}

void Run::wipe_rooms_files(Machine machine) const {
  std::error_code ignored;
  for (const char* name : {"cache", "unsent"})
    std::filesystem::remove_all(folder_of(machine) / name, ignored);
}

}  // namespace tickrec::load
