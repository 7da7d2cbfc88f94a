// Which computer this process is on, for a recorder: copies on one computer count once (rule 8).
#pragma once

#include <cstdint>
#include <string>

namespace tickrec {

// Where /proc's boot id comes from. It is the only name of a kernel that a container can see.
enum class BootIdSource : uint8_t {
  kKernel,
  // LXC and systemd-nspawn give each container a random one, which says nothing of the computer.
  kContainerManager,
  // Somebody has mounted a name there, with no such manager. That says what `machine` would.
  kOperator,
};

std::string boot_id();
BootIdSource boot_id_source();

// Whether the host name is the computer's own, and not a container's.
bool has_computers_host_name();

}  // namespace tickrec
