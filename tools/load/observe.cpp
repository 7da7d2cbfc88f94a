#include "load/observe.hpp"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <sstream>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::load {
namespace {

namespace fs = std::filesystem;

// The number after `label` in a file of /proc.
uint64_t number_after(const std::string& file, std::string_view label) {
  std::ifstream in(file);
  for (std::string word; in >> word;) {
    if (!word.starts_with(label)) continue;
    uint64_t number = 0;
    in >> number;
    return number;
  }
  return 0;
}

std::string text_of(in_addr address) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

// As /proc/net/tcp writes it: "0100007F:1CE8".
Endpoint parse_endpoint(const std::string& hex) {
  const auto address = static_cast<in_addr_t>(std::stoul(hex.substr(0, 8), nullptr, 16));
  return {text_of({address}), static_cast<uint16_t>(std::stoul(hex.substr(9), nullptr, 16))};
}

std::string device_with(const std::string& ip) {
  std::string device = "lo";
  ifaddrs* all = nullptr;
  if (getifaddrs(&all) != 0) return device;
  for (const ifaddrs* entry = all; entry != nullptr; entry = entry->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    if (address != nullptr && address->sin_family == AF_INET && text_of(address->sin_addr) == ip)
      device = entry->ifa_name;
  }
  freeifaddrs(all);
  return device.substr(0, device.find(':'));
}

}  // namespace

double cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

double first_thread_cpu_seconds(pid_t pid) {
  double nanoseconds = 0;
  std::ifstream(fmt::format("/proc/{0}/task/{0}/schedstat", pid)) >> nanoseconds;
  return nanoseconds / 1e9;
}

uint64_t bytes_written_by(pid_t pid) {
  return number_after(fmt::format("/proc/{}/io", pid), "wchar:");
}

uint64_t peak_memory_bytes(pid_t pid) {
  return 1024 * number_after(fmt::format("/proc/{}/status", pid), "VmHWM:");
}

uint64_t memory_bytes_of(const std::vector<pid_t>& pids) {
  uint64_t private_bytes = 0;
  uint64_t mapped_shared_bytes = 0;
  std::map<ino_t, uint64_t> files;
  for (const pid_t pid : pids) {
    const std::string rollup = fmt::format("/proc/{}/smaps_rollup", pid);
    private_bytes += 1024 * number_after(rollup, "Pss_Anon:");
    mapped_shared_bytes += 1024 * number_after(rollup, "Pss_Shmem:");
    for (const fs::path& fd : entries_of(fmt::format("/proc/{}/fd", pid))) {
      std::error_code closed;
      struct stat status{};
      if (fs::read_symlink(fd, closed).string().starts_with("/memfd:") &&
          stat(fd.c_str(), &status) == 0)
        files[status.st_ino] = 512 * status.st_blocks;
    }
  }
  uint64_t file_bytes = 0;
  for (const auto& [inode, bytes] : files) file_bytes += bytes;
  return private_bytes + std::max(mapped_shared_bytes, file_bytes);
}

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != fs::end(entry);
       entry.increment(error)) {
    entries.push_back(*entry);
  }
  return entries;
}

uint64_t disk_bytes(const fs::path& folder) {
  uint64_t bytes = 0;
  for (const fs::path& entry : entries_of(folder)) {
    struct stat status{};
    if (lstat(entry.c_str(), &status) != 0) continue;
    bytes += 512 * status.st_blocks + (S_ISDIR(status.st_mode) ? disk_bytes(entry) : 0);
  }
  return bytes;
}

std::string ip_of(const std::string& host) {
  const addrinfo wanted{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &wanted, &found); error != 0)
    fail(Cause::kInvalid, "host {} has no IPv4 address: {}", printable(host), gai_strerror(error));
  std::string ip = text_of(reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr);
  freeaddrinfo(found);
  return ip;
}

Traffic traffic_of(const std::string& ip) {
  const std::string label = device_with(ip) + ":";
  std::ifstream in("/proc/thread-self/net/dev");
  for (std::string word; in >> word && word != label;) continue;
  // Eight for what was received and then those for what was sent, each from bytes and packets on.
  std::array<double, 10> column{};
  for (double& number : column) in >> number;
  return {column[8], column[1] + column[9]};
}

size_t Connections::count_at(const std::string& ip) const {
  return std::ranges::count_if(by_socket_,
                               [&](const auto& socket) { return socket.second.local.ip == ip; });
}

Connections::Connections() {
  std::ifstream in("/proc/thread-self/net/tcp");
  std::string line;
  std::getline(in, line);
  while (std::getline(in, line)) {
    std::istringstream words(line);
    std::array<std::string, 10> column;
    for (std::string& word : column) words >> word;
    const Connection connection{parse_endpoint(column[1]), parse_endpoint(column[2])};
    if (connection.remote.port != 0) by_socket_["socket:[" + column[9] + "]"] = connection;
  }
}

std::vector<Connection> Connections::of(const std::vector<pid_t>& pids) const {
  std::vector<Connection> connections;
  for (const pid_t pid : pids) {
    for (const fs::path& fd : entries_of(fmt::format("/proc/{}/fd", pid))) {
      std::error_code closed;
      const auto found = by_socket_.find(fs::read_symlink(fd, closed));
      if (found != by_socket_.end()) connections.push_back(found->second);
    }
  }
  return connections;
}

}  // namespace tickrec::load
