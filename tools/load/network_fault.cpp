#include "load/network_fault.hpp"

#include <atomic>
#include <set>
#include <sstream>

#include "base/log.hpp"
#include "load/child.hpp"
#include "load/observe.hpp"

namespace tickrec::load {
namespace {

// The set `mine` has the process's connections. These match a packet that it sends or would get.
// Packets between local processes are dropped as they come in, so their sender cannot tell.
constexpr const char* kRules = R"(table ip {table} {{
  set mine {{
    type ipv4_addr . inet_service . ipv4_addr . inet_service; flags dynamic; size 65536; {elements}
  }};
  chain sent {{
    type filter hook output priority 0;
    meta skgid {group} tcp sport {{ {ports} }} update @mine {{ {from_it} }};
    meta skgid {group} tcp dport {{ {ports} }} update @mine {{ {from_it} }};
    {sent}
  }};
  chain received {{
    type filter hook input priority 0;
    {received}
  }};
}})";
constexpr const char* kFromIt = "ip saddr . tcp sport . ip daddr . tcp dport";
constexpr const char* kToIt = "ip daddr . tcp dport . ip saddr . tcp sport";

std::string table_prefix(const Layout& layout) {
  return fmt::format("tickrec_load_m{}_", layout.local_machines().front());
}

std::set<uint16_t> server_ports(const Layout& layout) {
  std::set<uint16_t> ports;
  for (Machine machine = 0; machine < layout.machines(); ++machine) {
    ports.insert(layout.endpoint(machine, Port::kRecorder).port);
    ports.insert(layout.endpoint(machine, Port::kGateway).port);
  }
  return ports;
}

std::string elements(const std::vector<Connection>& open, const std::set<uint16_t>& ports) {
  std::vector<std::string> keys;
  for (const auto& [local, remote] : open) {
    if (ports.contains(local.port) || ports.contains(remote.port))
      keys.push_back(
          fmt::format("{} . {} . {} . {}", local.ip, local.port, remote.ip, remote.port));
  }
  return keys.empty() ? "" : fmt::format("elements = {{ {} }};", fmt::join(keys, ", "));
}

// A new queue of 20 Mbit/s on the loopback device, as nft names it.
std::string slow_queue() {
  static std::atomic<unsigned> queues = 0;
  const std::string id = fmt::format("1:{:x}", ++queues);
  run_tool({"tc", "class", "add", "dev", "lo", "parent", "1:", "classid", id, "htb", "rate",
            "20mbit", "quantum", "60000"});
  return '"' + id + '"';
}

// What to do to packets that go out and that come in.
std::pair<std::string, std::string> treatment(const Layout& layout, Kind kind) {
  if (kind == Kind::kSlow && !layout.separate()) {
    return {fmt::format("{} @mine meta priority set {}; {} @mine meta priority set {};", kFromIt,
                        slow_queue(), kToIt, slow_queue()),
            ""};
  }
  // A real device's queues belong to the machine's owner, so there the excess is dropped.
  const char* verdict = kind == Kind::kSlow ? "limit rate over 2500000 bytes/second drop" : "drop";
  return {fmt::format("oif != lo {} @mine {};", kFromIt, verdict),
          fmt::format("{0} @mine {2}; {1} @mine {2};", kFromIt, kToIt, verdict)};
}

}  // namespace

NetworkFault::NetworkFault(const Layout& layout, Kind kind, gid_t group,
                           const std::vector<pid_t>& pids) {
  static std::atomic<unsigned> faults = 0;
  table_ = table_prefix(layout) + std::to_string(++faults);
  const std::set<uint16_t> ports = server_ports(layout);
  const auto [sent, received] = treatment(layout, kind);
  run_tool({"nft", fmt::format(fmt::runtime(kRules), fmt::arg("table", table_),
                               fmt::arg("elements", elements(Connections().of(pids), ports)),
                               fmt::arg("group", group),
                               fmt::arg("ports", fmt::to_string(fmt::join(ports, ", "))),
                               fmt::arg("from_it", kFromIt), fmt::arg("sent", sent),
                               fmt::arg("received", received))});
}

NetworkFault::~NetworkFault() {
  try {
    run_tool({"nft", "delete table ip " + table_});
  } catch (const Error& error) {
    log::error("a network fault did not end", "table", table_, "why", error.what());
  }
}

void NetworkFault::prepare(const Layout& layout) {
  // A driver that lost power could not end its faults.
  std::istringstream tables(run_tool({"nft", "list tables"}));
  for (std::string word; tables >> word;) {
    if (word.starts_with(table_prefix(layout))) run_tool({"nft", "delete table ip " + word});
  }
  if (!layout.separate())
    run_tool({"tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"});
}

}  // namespace tickrec::load
