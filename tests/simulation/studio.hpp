#pragma once

#include <deque>

#include "gateway/index/mark_store.hpp"
#include "recorder/recorder.hpp"
#include "sim/memory_bucket.hpp"
#include "sim/universe.hpp"
#include "simulation/fake_worker.hpp"
#include "uplink/uplink.hpp"

namespace tickrec::simulation {

struct Shape {
  unsigned recorder_machines = 6;
  unsigned doubled_machines = 1;  // These run two recorders, which must count as one.
  unsigned zones = 0;
  bool one_large_zone = false;  // The others have two machines each.
  unsigned gateways = 2;
  unsigned rooms = 2;
  bool full_disks = false;  // Junk keeps arriving, so that eviction always has work.
  uint64_t budget_bytes = 1'000'000;
  double mark_share = 0.5;
  os::Duration tombstone_recency = protocol::kTombstoneRecency;
  recorder::PagingOptions paging;
  ledger::Options ledger;
  os::Path gateway_data;  // Empty: a gateway forgets all when it restarts.
  gateway::MemoryLimits gateway_memory;
  bool calendars_agree = false;  // Without that, nobody takes a holder's vouch.
  size_t small_fleet = recorder::RecorderOptions().small_fleet;  // 0 gives any fleet registrars.
  size_t largest_without_delegates = recorder::RecorderOptions().largest_without_delegates;
  uint64_t large_bytes = recorder::RecorderOptions().large_bytes;
  // If there are any, rooms have recipes, of which some make another world.
  unsigned machines_with_workers = 0;
  std::vector<unsigned> cold_copies;  // What each cold store counts as.
  os::Duration cold_scrub_period = std::chrono::seconds(15);
  unsigned cold_rounds_to_read_all = 1;
  os::Duration cold_after = std::chrono::seconds(10);
};

// One process of the product, which can be killed and started again.
struct Node {
  std::string machine;
  std::function<void(sim::Process&)> boot;
  protocol::Role role = protocol::Role::kServer;
  std::unique_ptr<sim::Process> process;
};

struct Room {
  std::unique_ptr<FakeRoom> game;
  Node node;
  uplink::Uplink* uplink = nullptr;  // While the node has a process.
};

// The production recorders, gateways and uplinks, on simulated machines.
class Studio {
 public:
  static constexpr uint32_t kWindowSeconds = 8;
  using OnAnswer = std::function<void(const FakeRoom&, const shared_memory::Press&,
                                      const shared_memory::Answer&)>;

  Studio(sim::Universe& universe, const Shape& shape);

  void start(Node& node);
  // Restarts what has stopped by itself, as a service manager would.
  void restart_failed();
  Room& open_room(const OnAnswer& on_answer);
  // Tells the room's uplink that a press is waiting, or that the room has ended.
  static void wake_uplink(Room& room);

  const recorder::RecorderOptions& recorder_at(const os::Address& address) const {
    return (recorder_options.contains(address) ? recorder_options : outsiders_).at(address);
  }
  // Starts a recorder with the settings of `original` on a new machine, which has `disk`.
  Node& start_clone(const os::Address& original, sim::Storage disk);
  // The same for a gateway, which is then at the address that this returns.
  os::Address start_gateway_clone();
  // Restarts every recorder with these.
  void set_ledger_options(const ledger::Options& ledger);
  // Stops every recorder, and starts its folder on another machine. They are clones until adopted.
  std::vector<os::Address> move_recorders();
  void adopt(const std::vector<os::Address>& moved);
  bool is_clone(const std::string& machine) const { return clone_machines_.contains(machine); }
  // The machine that it was before any move.
  static std::string first_name_of(const std::string& machine) {
    return machine.substr(0, machine.find('-'));
  }
  // When all that the machine has sent so far will have arrived, if it ever does.
  os::Time last_arrival_from(const std::string& machine) const {
    return std::max(universe.now(), universe.wires.last_arrivals[machine]);
  }
  os::Address any_gateway(os::Random& random) const {
    return gateway_addresses[random.below(gateway_addresses.size())];
  }

  static std::string name_of_bucket(size_t number) { return fmt::format("bucket{}", number); }

  Node& node_at(const os::Address& server) { return *nodes_.at(server); }

  sim::Universe& universe;
  const Shape shape;
  std::deque<sim::BucketServer> buckets;
  std::vector<os::Address> gateway_addresses;
  std::map<os::Address, recorder::RecorderOptions> recorder_options;
  std::map<os::Address, os::Time> booted;  // When each recorder and gateway last started.
  std::vector<std::string> recorder_machines;
  std::deque<Node> recorders;
  std::deque<Node> gateways;
  std::deque<Room> rooms;
  struct Worker {
    Node node;
    FakeWorker* service = nullptr;  // While the node has a process.
  };
  std::deque<Worker> workers;

 private:
  void add_recorder(unsigned machine_number, unsigned port);
  recorder::ColdOptions cold_options(const std::string& machine);
  void add_worker(const std::string& machine);
  Node gateway_node(const std::string& machine);
  Node recorder_node(const recorder::RecorderOptions& options);
  uplink::UplinkOptions uplink_options(const std::string& machine) const;

  std::deque<Node> clones_;
  std::set<std::string> clone_machines_;
  std::map<os::Address, recorder::RecorderOptions>
      outsiders_;  // Clones, and those that have moved.
  std::map<os::Address, Node*> nodes_;
};

}  // namespace tickrec::simulation
