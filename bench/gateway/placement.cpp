// Places the reference fleet's rooms through three gateways, and counts what each policy costs: how
// many maps a recorder must store, and how many streams the busiest one gets.
#include "gateway/placement.hpp"

#include <random>

#include "gateway/fake_fleet.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kRecorders = 1000;
constexpr size_t kRooms = 4000;
constexpr size_t kMaps = 40;

enum class Policy : uint8_t { kRandom, kBySession, kByMap };

// All rooms start at once, so no gateway learns of the others' choices.
void run(const char* name, Policy policy, size_t maps, double zipf) {
  testing::FakeFleet fleet;
  fleet.add_recorders(kRecorders, 3);
  std::vector<Placement> gateways(3, Placement(fleet.process.host(), fleet.index));
  std::vector<double> weights;
  for (size_t rank = 1; rank <= maps; ++rank) weights.push_back(std::pow(rank, -zipf));
  std::discrete_distribution<size_t> draw_map(weights.begin(), weights.end());

  std::map<std::string, unsigned> streams;
  std::set<std::pair<size_t, std::string>> maps_on_recorders;
  for (size_t room = 0; room < kRooms; ++room) {
    const size_t map = draw_map(fleet.random);
    protocol::Place request;
    request.set_session(fleet.random.id<SessionId>().bytes());
    request.set_map(policy == Policy::kByMap ? std::to_string(map) : request.session());
    request.set_count(3);
    const protocol::Place::Reply reply = gateways[fleet.random.below(3)].place(request);
    for (const protocol::RecorderInfo& chosen : reply.recorders()) {
      const std::string& machine = policy == Policy::kRandom
                                       ? fleet.recorders[fleet.random.below(kRecorders)].info.machine()
                                       : chosen.machine();
      ++streams[machine];
      maps_on_recorders.emplace(map, machine);
    }
  }
  fmt::print("{:<12}{:>5}{:>6.1f}{:>18.2f}{:>15}\n", name, maps, zipf,
             static_cast<double>(maps_on_recorders.size()) / kRecorders,
             std::ranges::max(streams, {}, &decltype(streams)::value_type::second).second);
}

}  // namespace
}  // namespace tickrec::gateway

int main() {
  using namespace tickrec::gateway;
  fmt::print("{} rooms, three copies, {} recorders in three zones: {} streams each on average.\n\n",
             kRooms, kRecorders, 3 * kRooms / kRecorders);
  fmt::print("policy       maps  zipf   maps a recorder   most streams\n");
  for (const auto& [maps, zipf] : {std::pair(kMaps, 0.0), {kMaps, 1.2}, {1, 0.0}}) {
    run("random", Policy::kRandom, maps, zipf);
    run("by session", Policy::kBySession, maps, zipf);
    run("by map", Policy::kByMap, maps, zipf);
  }
}
