#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

// What the kernel says of the product's processes, which the product cannot dress up. A process
// or file that has gone reads as zero.
namespace tickrec::load {

double cpu_seconds(pid_t pid);
double first_thread_cpu_seconds(pid_t pid);
uint64_t bytes_written_by(pid_t pid);
uint64_t peak_memory_bytes(pid_t pid);
// Of these processes together, with the memory files that they hold, mapped or not.
uint64_t memory_bytes_of(const std::vector<pid_t>& pids);

// Files come and go while they are listed, so an error only ends the list.
std::vector<std::filesystem::path> entries_of(const std::filesystem::path& folder);
uint64_t disk_bytes(const std::filesystem::path& folder);

// "10.0.0.1" for a name or an address. Throws kInvalid.
std::string ip_of(const std::string& host);
struct Traffic {
  double bytes_sent = 0;
  double packets = 0;  // Both ways.
};
// Of the network device through which this machine has the address `ip`.
Traffic traffic_of(const std::string& ip);

struct Endpoint {
  std::string ip;
  uint16_t port = 0;
  bool operator==(const Endpoint&) const = default;
};

struct Connection {
  Endpoint local;
  Endpoint remote;
};

// The TCP connections of all processes at one moment.
class Connections {
 public:
  Connections();
  std::vector<Connection> of(const std::vector<pid_t>& pids) const;
  size_t count_at(const std::string& ip) const;

 private:
  std::map<std::string, Connection> by_socket_;
};

}  // namespace tickrec::load
