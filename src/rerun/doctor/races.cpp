#include "rerun/doctor/races.hpp"

#include "base/text.hpp"
#include "state/types/address_namer.hpp"

namespace tickrec::doctor {

bool has_parallel_loops(const types::Program& program) {
  return program.file().symbol_named("tickrec_parallel_for") != nullptr;
}

Finding order_matters(Step step, std::vector<std::string> places) {
  return {true, "race", fmt::format("Step {} depends on the order in which its jobs run.", step),
          std::move(places),
          "A job must not read or write what another writes. Have each write only its own item, "
          "and combine them after the loop."};
}

std::optional<Finding> shared_write(const GameProcess& backwards, Step step) {
  const uint64_t address = backwards.race_address();
  if (address == 0) return std::nullopt;
  const types::WorldView world = backwards.world();
  return Finding{true,
                 "shared_write",
                 fmt::format("Two jobs of step {} write the same place.", step),
                 {address < ingame::kWorldAddress
                      ? "a local variable of the code that starts the loop"
                      : printable(types::AddressNamer(world).locate(address).name)},
                 "Two threads may lose a write there. Use a mutex, or give each job a place of its "
                 "own. If it is an atomic whose order does not matter, add --allow shared_write.",
                 Finding::Risk::kOpen};
}

}  // namespace tickrec::doctor
