#include "simulation/studio.hpp"

#include "gateway/gateway.hpp"

namespace tickrec::simulation {

using namespace std::chrono_literals;

Studio::Studio(sim::Universe& in, const Shape& wanted) : universe(in), shape(wanted) {
  while (buckets.size() < shape.cold_copies.size()) buckets.emplace_back(universe);
  for (unsigned number = 0; number < shape.gateways; ++number) {
    const std::string machine = fmt::format("gateway{}", number);
    gateway_addresses.push_back(machine + ":7400");
    gateways.push_back(gateway_node(machine));
    nodes_[gateway_addresses.back()] = &gateways.back();
  }
  for (unsigned number = 0; number < shape.recorder_machines; ++number) {
    recorder_machines.push_back(fmt::format("disk{}", number));
    add_recorder(number, 7410);
    if (number < shape.doubled_machines) add_recorder(number, 7412);
  }
  for (Node& node : gateways) start(node);
  for (Node& node : recorders) start(node);
  while (workers.size() < shape.machines_with_workers)
    add_worker(recorder_machines.at(workers.size()));
}

void Studio::add_worker(const std::string& machine) {
  std::vector<os::Address> own;
  for (const auto& [address, options] : recorder_options) {
    if (options.machine == machine) own.push_back(address);
  }
  const FakeWorker::FindRoom find_room = [this](const SessionId& id) -> const FakeRoom& {
    const auto session_of = [](const Room& room) { return room.game->start().session; };
    return *std::ranges::find(rooms, id, session_of)->game;
  };
  Worker& worker = workers.emplace_back();
  worker.node = {machine, [&worker, machine, own, find_room](sim::Process& process) {
                   worker.service = &process.start<FakeWorker>(process, machine, own, find_room);
                 }};
  start(worker.node);
}

void Studio::add_recorder(unsigned machine_number, unsigned port) {
  const std::string& machine = recorder_machines[machine_number];
  const unsigned zone = shape.one_large_zone ? std::min(machine_number / 2, shape.zones - 1)
                                             : machine_number % std::max(shape.zones, 1U);
  const recorder::RecorderOptions options{
      .listen = fmt::format("{}:{}", machine, port),
      .machine = machine,
      .zone = shape.zones > 0 ? fmt::format("zone{}", zone) : "",
      .gateways = gateway_addresses,
      .data = fmt::format("/recorder{}", port),
      .budget_bytes = shape.budget_bytes,
      .mark_share = shape.mark_share,
      .paging = shape.paging,
      .tombstone_recency = shape.tombstone_recency,
      .small_fleet = shape.small_fleet,
      .largest_without_delegates = shape.largest_without_delegates,
      .large_bytes = shape.large_bytes,
      .ledger = shape.ledger,
      .cold = cold_options(machine)};
  recorder_options[options.listen] = options;
  nodes_[options.listen] = &recorders.emplace_back(recorder_node(options));
}

recorder::ColdOptions Studio::cold_options(const std::string& machine) {
  recorder::ColdOptions options{.after = shape.cold_after,
                                .scrub_period = shape.cold_scrub_period,
                                .rounds_to_read_all = shape.cold_rounds_to_read_all,
                                .time_per_pack = 5ms};
  for (size_t number = 0; number < buckets.size(); ++number) {
    const auto open = [&server = buckets[number], machine](os::Host& host) {
      return std::make_shared<sim::MemoryBucket>(host.loop, server, machine);
    };
    options.stores.push_back({name_of_bucket(number), shape.cold_copies[number], open});
  }
  return options;
}

Node Studio::gateway_node(const std::string& machine) {
  return {machine, [this, address = machine + ":7400"](sim::Process& process) {
            booted[address] = universe.now();
            const gateway::GatewayOptions options{.listen = address,
                                                  .peers = gateway_addresses,
                                                  .data = shape.gateway_data,
                                                  .tombstone_recency = shape.tombstone_recency,
                                                  .memory = shape.gateway_memory};
            process.start<gateway::Gateway>(process.host(), options, process.gatekeeper());
          }};
}

Node Studio::recorder_node(const recorder::RecorderOptions& options) {
  return {options.machine, [this, options](sim::Process& process) {
            booted[options.listen] = universe.now();
            process.start<recorder::Recorder>(process.host(), options, process.gatekeeper());
          }};
}

Node& Studio::start_clone(const os::Address& original, sim::Storage disk) {
  recorder::RecorderOptions options = recorder_at(original);
  options.machine = fmt::format("clone{}", clones_.size());
  options.listen = options.machine + ":7410";
  outsiders_[options.listen] = options;
  clone_machines_.insert(options.machine);
  universe.storage(options.machine) = std::move(disk);
  Node& clone = clones_.emplace_back(recorder_node(options));
  nodes_[options.listen] = &clone;
  start(clone);
  return clone;
}

os::Address Studio::start_gateway_clone() {
  Node& clone = clones_.emplace_back(gateway_node(fmt::format("clone{}", clones_.size())));
  nodes_[clone.machine + ":7400"] = &clone;
  start(clone);
  return clone.machine + ":7400";
}

void Studio::set_ledger_options(const ledger::Options& ledger) {
  for (auto& [address, options] : recorder_options) {
    options.ledger = ledger;
    start(node_at(address) = recorder_node(options));
  }
}

std::vector<os::Address> Studio::move_recorders() {
  for (Node& node : recorders) node.process.reset();
  for (std::string& machine : recorder_machines) {
    sim::Storage& disk = universe.storage(machine);
    machine += "-moved";
    universe.storage(machine) = disk.copy();
    clone_machines_.insert(machine);
  }
  std::vector<os::Address> moved;
  for (auto [address, options] : recorder_options) {
    outsiders_[address] = options;
    options.listen.insert(options.machine.size(), "-moved");
    options.machine += "-moved";
    outsiders_[moved.emplace_back(options.listen)] = options;
    nodes_[options.listen] = &(node_at(address) = recorder_node(options));
    start(node_at(options.listen));
  }
  return moved;
}

void Studio::adopt(const std::vector<os::Address>& moved) {
  recorder_options.clear();
  for (const os::Address& address : moved) {
    recorder_options[address] = outsiders_.at(address);
    clone_machines_.erase(recorder_at(address).machine);
  }
}

void Studio::start(Node& node) {
  node.process.reset();
  node.process = std::make_unique<sim::Process>(universe, node.machine, node.role);
  node.process->calendar_error = std::chrono::seconds(universe.random().below(20'000)) - 10'000s;
  if (shape.calendars_agree) node.process->calendar_error = {};
  node.boot(*node.process);
}

void Studio::restart_failed() {
  for (Node& node : recorders) {
    if (node.process && node.process->failure()) start(node);
  }
}

uplink::UplinkOptions Studio::uplink_options(const std::string& machine) const {
  // Shorter than the defaults, so that a few minutes see many bases and every follow-up.
  return {.gateways = gateway_addresses,
          .machine = machine,
          .cache = "/cache",
          .base_interval_s = 15,
          .waypoint_interval_s = 5,
          .window_s = kWindowSeconds,
          .aftermath_s = 3,
          .lead_up_s = 30,
          .spool_slots = 1 << 12,
          .time_per_sent_byte = 10us};
}

Room& Studio::open_room(const OnAnswer& on_answer) {
  const std::string machine = fmt::format("rooms{}", rooms.size() % shape.rooms);
  const SessionId session = protocol::new_session_id(machine, universe.random());
  const std::string map = fmt::format("map{}", universe.random().below(1 + shape.rooms / 2));
  Room& room = rooms.emplace_back();
  FakeRoom::Traits traits;
  if (!workers.empty()) {
    traits.recipe =
        universe.random().chance(0.8) ? FakeRoom::Recipe::kRepeats : FakeRoom::Recipe::kDiffers;
  }
  room.game = std::make_unique<FakeRoom>(universe.scheduler, session, map, traits);
  room.game->on_answer = std::bind_front(on_answer, std::cref(*room.game));
  room.node = {machine,
               [this, &room](sim::Process& process) {
                 os::Host& host = process.host();
                 using Feed = std::shared_ptr<shared_memory::RoomFeed>;
                 const Feed& feed = process.start<Feed>(room.game->open_feed(host.loop));
                 const auto spool = host.disk.open("/spool/" + room.game->start().session.hex(),
                                                   os::Disk::IfMissing::kCreate);
                 room.uplink = &process.start<uplink::Uplink>(
                     host, uplink_options(room.node.machine), *feed, spool, FakeRoom::build);
               },
               protocol::Role::kRoom};
  start(room.node);
  return room;
}

void Studio::wake_uplink(Room& room) {
  if (room.node.process) room.node.process->host().loop.post([&room] { room.uplink->poll(); });
}

}  // namespace tickrec::simulation
