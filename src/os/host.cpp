#include "os/host.hpp"

#include "os/budget.hpp"
#include "os/detector.hpp"

namespace tickrec::os {

struct Host::Process {
  Process(Loop& loop, Network& network) : budget(loop, timings), detector(loop, network, timings) {}

  Timings timings;
  Budget budget;
  Detector detector;
};

Host::Host(Loop& loop, Random& random, Network& network, Disk& disk)
    : Host(loop, random, network, disk, std::make_shared<Process>(loop, network)) {}

Host::Host(const Host& same, Disk& disk)
    : Host(same.loop, same.random, same.network, disk, same.process_) {}

Host::Host(Loop& loop, Random& random, Network& network, Disk& disk,
           std::shared_ptr<Process> process)
    : loop(loop),
      random(random),
      network(network),
      disk(disk),
      timings(process->timings),
      budget(process->budget),
      detector(process->detector),
      process_(std::move(process)) {}

}  // namespace tickrec::os
