// What only a server that `tickrec record` runs can get wrong.
#pragma once

#include <set>

#include "base/step.hpp"
#include "rerun/doctor/call_graph.hpp"
#include "rerun/doctor/finding.hpp"

namespace tickrec::doctor {

bool is_server(const elf::File& library);

// The calls that it has and that always fail, and the lines of tickrec/server.h that it lacks.
void check_server(const elf::File& library, const CallGraph& graph, std::vector<Finding>& findings);

// Follows what a server tells its host.
class ServerOrders {
 public:
  void note(Step step, BytesView packed_messages);
  void add_findings(std::vector<Finding>& findings) const;

 private:
  std::set<std::string> refusals_;
  std::optional<std::string> exit_;
};

}  // namespace tickrec::doctor
