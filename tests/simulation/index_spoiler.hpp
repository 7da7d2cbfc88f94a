#pragma once

#include "base/log.hpp"
#include "simulation/studio.hpp"

namespace tickrec::simulation {

// Restarts gateways on saved indexes that are whole, old, damaged, mixed or another's, and spoils
// them while they run. None of that may change an answer.
class IndexSpoiler {
 public:
  explicit IndexSpoiler(Studio& studio) : studio_(studio) {}

  void strike() {
    sim::SeededRandom& random = studio_.universe.random();
    Node& node = studio_.gateways[random.below(studio_.gateways.size())];
    if (!node.process) return;
    sim::Storage& disk = studio_.universe.storage(node.machine);
    backups_.push_back(disk.copy());
    const uint64_t draw = random.below(10);
    log::info("INDEX", "gateway", node.machine, "draw", draw);
    if (draw == 0) {
      disk.capacity_bytes = disk.capacity_bytes > kAmple / 2 ? disk.used_bytes() : kAmple;
      return;
    }
    if (draw <= 2) spoil_a_page(disk);
    if (draw == 1) return;
    node.process.reset();
    sim::Storage backup = backups_[random.below(backups_.size())].copy();
    const auto restore = [&](const char* name) {
      const os::Path path = studio_.shape.gateway_data / name;
      if (backup.names.contains(path))
        disk.durable_names[path] = disk.names[path] = backup.names[path];
    };
    if (draw >= 3 && draw <= 5) restore("index-map");
    if (draw >= 4 && draw <= 6) restore("index-pages");
    if (draw == 7) disk.lose_power(random);
    studio_.start(node);
  }

 private:
  static constexpr uint64_t kAmple = UINT64_MAX / 2;

  void spoil_a_page(sim::Storage& disk) const {
    const auto file = disk.names.find(studio_.shape.gateway_data / "index-pages");
    if (file == disk.names.end() || file->second->cached.size == 0) return;
    sim::Content& content = file->second->cached;
    content.write(studio_.universe.random().below(content.size), "?");
  }

  Studio& studio_;
  std::vector<sim::Storage> backups_;  // Of any gateway, at any time.
};

}  // namespace tickrec::simulation
