// Capture is tuned against this game, so a lighter one would flatter every figure.
#include <gmock/gmock.h>

#include "game/loader/private_room.hpp"
#include "synthetic/draws.hpp"

namespace tickrec {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr uint32_t kPlayers = 64;

class Brawl : public testing::Test {
 protected:
  Brawl() { room_.create(1, {}); }

  void step() {
    Bytes packed;
    for (uint32_t client = 1; client <= kPlayers; ++client) {
      const Bytes input = draws_.bytes(4);
      append_action(packed, {.kind = TICKREC_ACTION_INPUT, .client = client, .data = input});
    }
    room_.game().step(++step_, packed);
  }

  size_t step_and_count_changed_pages() {
    before_ = room_.world();
    step();
    size_t pages = 0;
    for (size_t at = 0; at < before_.size(); at += kPageBytes) {
      pages += before_.compare(at, kPageBytes, room_.world(), at, kPageBytes) == 0 ? 0 : 1;
    }
    return pages;
  }

  game::PrivateRoom room_{TICKREC_BUILD_DIR "/games/brawl/brawl.so"};
  synthetic::Draws draws_{1};
  Step step_;
  Bytes before_;
};

TEST_F(Brawl, OnceTheTanksHaveMetTheSwarmEveryStepChangesEightHundredPages) {
  EXPECT_NEAR(room_.world().size(), 40e6, 1e6);
  while (step_ < Step(90)) step();
  while (step_ < Step(240)) {
    EXPECT_GE(step_and_count_changed_pages(), 800) << "in step " << step_.number();
  }
}

}  // namespace
}  // namespace tickrec
