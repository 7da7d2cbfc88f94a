#pragma once

#include "protocol/directory.hpp"
#include "schedule/scheduler.hpp"
#include "sim/universe.hpp"

namespace tickrec::simulation::fleet {

// Something that starts with no connections and knows only its settings: a command, or a job.
class Command {
 public:
  Command(sim::Universe& universe, const std::string& machine, const protocol::Settings& settings,
          protocol::Role role)
      : process(universe, machine, role),
        host(process.host()),
        gateways(host, settings.gateways),
        directory(host, gateways, settings),
        scheduler(host),
        token(fmt::format("{}/{}", protocol::role_name(role), machine)) {}

  os::Task<protocol::LocateMark::Reply> locate(MarkId mark);
  // Throws kUnavailable unless every object of its holds arrives.
  os::Task<> fetch(protocol::LocateMark::Reply located);
  // As `rerun --workers` does, with the reference room's window. `settings` must outlive the task.
  os::Task<schedule::WorkerChoice> find_workers(const protocol::Settings& settings,
                                                std::vector<os::Address> contacting);
  os::Task<> play(protocol::LocateMark::Reply located, schedule::WorkerChoice choice);

  sim::Process process;
  os::Host& host;
  protocol::Gateways gateways;
  protocol::Directory directory;
  schedule::Scheduler scheduler;
  const std::string token;
};

}  // namespace tickrec::simulation::fleet
