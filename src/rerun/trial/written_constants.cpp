#include "rerun/trial/written_constants.hpp"

#include "rerun/replay/replay.hpp"
#include "state/hand_over/settings.hpp"
#include "state/types/value.hpp"

namespace tickrec::rerun {
namespace {

using Digests = std::map<uint64_t, uint64_t>;

Digests digests_of_settings(const types::WorldView& world) {
  Digests digests;
  const types::Program& program = world.program();
  if (program.definition().owns_its_memory) return digests;
  for (const elf::Symbol& global : program.globals()) {
    const types::Catalogue::Global* declared = program.types().global(global);
    if (declared == nullptr || types::is_tools_own(global) ||
        !types::is_setting(global, *declared->type, declared->is_const) ||
        declared->type->is_number())
      continue;
    digests[global.address] =
        types::Value(world, *declared->type, global.address).digest(types::Value::Views::kByPlace);
  }
  return digests;
}

Digests digests_as_constructed(const Replay& original, const PlayerOptions& options) {
  const ingame::WorldHeader header = original.world().header();
  Player player(options.silent());
  player.load(original.library());
  // No less than a hand-over gives the patch's.
  const uint64_t reserve =
      header.has_unused_reserve() ? header.reserve_end - header.reserve_begin : 0;
  const uint64_t room = std::max(ingame::round_up(reserve, ingame::kWorldGrainBytes),
                                 ingame::room_for_constructors(header.constructor_bytes));
  player.file().clear(header.heap_begin - ingame::kWorldAddress + room);
  player.send_readings(LogCursor(original.log_cursor()).set_up_readings());
  Order order;
  order.set_kind(Order::CONSTRUCT_GLOBALS);
  player.send(order);
  player.receive("while constructing its globals");
  return digests_of_settings({original.program(), player.file().view()});
}

}  // namespace

void WrittenConstants::look_at(const Replay& original, const PlayerOptions& options) {
  for (const auto& [address, digest] : digests_of_settings(original.world())) {
    if (!constructed_) constructed_ = digests_as_constructed(original, options);
    if (constructed_->at(address) != digest) addresses_.insert(address);
  }
}

}  // namespace tickrec::rerun
