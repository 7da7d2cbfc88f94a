#pragma once

#include "protocol/directory.hpp"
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
        directory(host, gateways, settings) {}

  os::Task<protocol::LocateMark::Reply> locate(MarkId mark);
  // Throws kUnavailable unless every object of its holds arrives.
  os::Task<> fetch(protocol::LocateMark::Reply located);

  sim::Process process;
  os::Host& host;
  protocol::Gateways gateways;
  protocol::Directory directory;
};

}  // namespace tickrec::simulation::fleet
