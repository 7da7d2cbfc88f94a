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
constexpr size_t kReplacedEachSecond = 100;

enum class Policy : uint8_t { kRandom, kBySession, kByMap };

class Trial {
 public:
  Trial(Policy policy, size_t maps, double zipf)
      : policy_(policy), gateways_(3, Placement(fleet_.process.host(), fleet_.index)) {
    fleet_.add_recorders(kRecorders, 3);
    std::vector<double> weights;
    for (size_t rank = 1; rank <= maps; ++rank) weights.push_back(std::pow(rank, -zipf));
    draw_map_ = {weights.begin(), weights.end()};
  }

  // All rooms start at once, so no gateway knows the others' choices. Then each is replaced twice.
  void run() {
    while (rooms_.size() < kRooms) start_room();
    print_figures();
    for (size_t replaced = 0; replaced < 2 * kRooms; ++replaced) {
      if (replaced % kReplacedEachSecond == 0) pass_second();
      tell_recorders(rooms_.front(), false);
      rooms_.pop_front();
      start_room();
    }
    print_figures();
  }

 private:
  struct Room {
    format::SessionInfo session;
    std::vector<size_t> recorders;
  };

  void start_room() {
    const std::string map = std::to_string(draw_map_(fleet_.random));
    Room& room = rooms_.emplace_back(Room{testing::fake_session(fleet_.random, map)});
    if (policy_ == Policy::kBySession) room.session.set_map(room.session.id());
    protocol::Place request;
    request.set_session(room.session.id());
    request.set_map(room.session.map());
    request.set_count(3);
    const protocol::Place::Reply reply = gateways_[fleet_.random.below(3)].place(request);
    for (const protocol::RecorderInfo& chosen : reply.recorders()) {
      room.recorders.push_back(policy_ == Policy::kRandom ? fleet_.random.below(kRecorders)
                                                          : std::stoul(chosen.machine().substr(1)));
      maps_on_recorders_.emplace(map, room.recorders.back());
    }
  }

  void tell_recorders(const Room& room, bool live) {
    for (const size_t recorder : room.recorders) {
      fleet_.recorders[recorder].add(room.session, {Step(0), step_}, live);
    }
  }

  void pass_second() {
    step_ = step_ + 30;
    for (const Room& room : rooms_) tell_recorders(room, true);
    fleet_.pass(1s);
  }

  void print_figures() const {
    std::vector<unsigned> streams(kRecorders);
    for (const Room& room : rooms_) {
      for (const size_t recorder : room.recorders) ++streams[recorder];
    }
    fmt::print("{:>10.2f}{:>9}", static_cast<double>(maps_on_recorders_.size()) / kRecorders,
               std::ranges::max(streams));
  }

  Policy policy_;
  testing::FakeFleet fleet_;
  std::vector<Placement> gateways_;
  std::discrete_distribution<size_t> draw_map_;
  std::deque<Room> rooms_;
  std::set<std::pair<std::string, size_t>> maps_on_recorders_;
  Step step_;
};

}  // namespace
}  // namespace tickrec::gateway

int main() {
  using namespace tickrec::gateway;
  fmt::print("{} rooms, three copies, {} recorders in three zones: {} streams each on average.\n\n",
             kRooms, kRecorders, 3 * kRooms / kRecorders);
  fmt::print(
      "                            at the start     after two lives\n"
      "policy       maps  zipf      maps  busiest      maps  busiest\n");
  for (const auto& [maps, zipf] : {std::pair(kMaps, 0.0), {kMaps, 1.2}, {1, 0.0}}) {
    for (const auto& [name, policy] : {std::pair("random", Policy::kRandom),
                                       {"by session", Policy::kBySession},
                                       {"by map", Policy::kByMap}}) {
      fmt::print("{:<12}{:>5}{:>6.1f}", name, maps, zipf);
      Trial(policy, maps, zipf).run();
      fmt::print("\n");
    }
  }
}
