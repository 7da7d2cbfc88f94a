#include "rerun/replay/escaped_pointers.hpp"

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/text.hpp"
#include "game/runtime/exchange.hpp"
#include "state/types/address_namer.hpp"
#include "state/types/heap_blocks.hpp"

namespace tickrec::rerun {
namespace {

using namespace ingame;

constexpr size_t kMostListed = 8;
// Only what is near the top of the address space moves; a sanitizer's vast tables lie lower.
constexpr uint64_t kMovingBegin = 0x5000'0000'0000, kMovingEnd = 0x8000'0000'0000;

struct Region {
  uint64_t begin = 0;
  uint64_t end = 0;
  std::string name;
};

// In order of address.
std::vector<Region> regions_outside_game(pid_t pid) {
  std::vector<Region> regions;
  std::istringstream maps(read_file(fmt::format("/proc/{}/maps", pid)));
  for (std::string line; std::getline(maps, line);) {
    std::istringstream words(line);
    Region region;
    char dash = 0;
    std::string access, offset, device, inode, path;
    words >> std::hex >> region.begin >> dash >> region.end >> access >> offset >> device >>
        inode >> path;
    const bool moves = region.begin >= kMovingBegin && region.begin < kMovingEnd;
    if (!moves || access.starts_with("---")) continue;
    region.name = path.starts_with('/') ? std::filesystem::path(path).filename().string()
                                        : "memory that was allocated outside the world";
    regions.push_back(std::move(region));
  }
  return regions;
}

bool cannot_hold_address(const types::Type& type) {
  return type.kind == types::Kind::kFloat ||
         (type.is_number() && !type.is_byte() && type.size < sizeof(void*));
}

}  // namespace

EscapedPointers escaped_pointers(const types::WorldView& world, std::optional<pid_t> pid,
                                 size_t most_actions) {
  std::vector<Region> regions =
      pid ? regions_outside_game(*pid)
          : std::vector<Region>{{kMovingBegin, kMovingEnd, "memory outside the world"}};
  // A game is given no address below the actions. One gets into the world only from the SDK's own
  // stack frames, as padding that nothing reads.
  const uint64_t actions = kExchangeAddress + offsetof(Exchange, actions);
  regions.insert(regions.begin(), {actions, kExchangeAddress + sizeof(Exchange),
                                   "an action or the config, which lasts for one call"});
  const uint64_t actions_end = actions + most_actions * sizeof(tickrec_action);
  const uint64_t input = kExchangeAddress + offsetof(Exchange, input);
  const types::AddressNamer places(world);
  EscapedPointers found;
  types::for_each_word(
      world, kWorldAddress, world.world().size(), [&](uint64_t address, uint64_t value) {
        if (value < regions.front().begin || value >= regions.back().end) return;
        const Region& region =
            *std::prev(std::ranges::upper_bound(regions, value, {}, &Region::begin));
        if (value >= region.end || (value > actions_end && value < input)) return;
        // A buffer of bytes, such as a fibre's stack, declares no more than memory of no type does.
        const types::Type* const type = places.type_at(address);
        if (type && cannot_hold_address(*type)) return;
        const bool may_be_unused = &region == &regions.front() && (!type || type->is_byte());
        if (may_be_unused) found.words_to_actions.push_back(address);
        std::vector<std::string>& list = may_be_unused ? found.to_actions : found.certain;
        if (list.size() == kMostListed) return;
        list.push_back(
            printable(fmt::format("{} points into {}", places.locate(address).name, region.name)));
      });
  return found;
}

}  // namespace tickrec::rerun
