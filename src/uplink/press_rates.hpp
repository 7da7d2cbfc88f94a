#pragma once

#include <map>

#include "os/allowance.hpp"
#include "sdk/shared_memory/messages.hpp"

namespace tickrec::uplink {

// How fast a room's testers press. The faster one does, the less of a share it may fill.
class PressRates {
 public:
  // Returns the percentage of a share that this press may fill, or 0 if it is no flooder's.
  uint32_t count(const shared_memory::Press& press, os::Time now);

 private:
  // By tester and percentage. Only those who pressed lately are here.
  std::map<std::pair<std::string, uint32_t>, os::Allowance> allowances_;
};

}  // namespace tickrec::uplink
