#pragma once

#include <cstdio>

#include "simulation/fleet/fleet.hpp"

namespace tickrec::simulation::fleet {

// A machine counts under the first that fits it.
enum class Role : uint8_t { kGateway, kLeader, kKeeper, kDelegate, kSeed, kOther };
std::string_view name_of(Role role);

// What the machines of each role send and receive in a period. It tells the roles by the calls that
// it has seen, and takes no server's word for them.
class Census {
 public:
  // All are for one machine, and in a second.
  struct Rates {
    double packets = 0;
    double calls_made = 0;
    double calls_taken = 0;
    double first_contacts = 0;
  };
  struct Group {
    unsigned machines = 0;
    // These three are packets a second, without rooms' data.
    double mean = 0;
    double most = 0;
    double most_dropped = 0;
    std::string busiest;
    unsigned most_connections = 0;         // At the end.
    std::map<std::string, Rates> by_call;  // Means.
  };

  // The period starts now.
  explicit Census(Fleet& fleet);

  std::map<Role, Group> take() const;
  static void print(const std::map<Role, Group>& groups, std::FILE* out);

 private:
  Role role_of(const Machine& machine) const;

  Fleet& fleet_;
  const os::Time start_;
};

}  // namespace tickrec::simulation::fleet
