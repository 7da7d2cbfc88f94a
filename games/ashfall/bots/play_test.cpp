// Bots against the real game library, with no network and no clock, so every run is the same.
#include <gmock/gmock.h>
#include <png.h>
#include <tickrec/game.h>

#include <tickrec/room.hpp>

#include "bots/driver.hpp"
#include "bots/screen.hpp"
#include "bots/tester.hpp"

namespace ashfall {
namespace {

using testing::ElementsAre;
using testing::Key;

class Match {
 public:
  Match(const std::string& build, const std::string& config, uint32_t players)
      : room_({.game = ASHFALL_BUILDS "/" + build + ".so",
               .seed = 1,
               .config = config,
               .recording = TICKREC_OFF}) {
    while (last_client_ < players) join();
  }

  void play(int seconds) {
    for (int left = seconds * kStepsPerSecond; left > 0; --left)
      for (const auto& message : room_.step()) answer(message);
  }

  void replace_oldest_player() {
    room_.add(TICKREC_ACTION_LEAVE, players_.begin()->first, 0, {});
    players_.erase(players_.begin());
    join();
  }

  const View& view() const { return players_.begin()->second.view; }
  // The step at which each complaint was first made.
  const std::map<std::string_view, uint32_t>& complaints() const { return complaints_; }

 private:
  struct Player {
    Driver driver;
    Tester tester;
    View view;
  };

  void join() {
    players_[++last_client_];
    room_.add(TICKREC_ACTION_JOIN, last_client_, 0, {});
  }

  void answer(const tickrec::Room::Message& message) {
    Player& player = players_.at(message.client);
    player.view = read_view(message.data).value();
    const Input input = player.driver.play(player.view);
    room_.add(TICKREC_ACTION_INPUT, message.client, 0, input.bytes());
    if (const auto complaint = player.tester.watch(player.view))
      complaints_.try_emplace(complaint->tag, player.view.step);
  }

  tickrec::Room room_;
  std::map<uint32_t, Player> players_;
  uint32_t last_client_ = 0;
  std::map<std::string_view, uint32_t> complaints_;
};

auto complaints_in_a_storm(const std::string& build) {
  Match match(build, "first_storm_s=20", 32);
  match.play(40);
  return match.complaints();
}

auto complaints_as_players_come_and_go(const std::string& build) {
  Match match(build, "first_storm_s=9999", 16);
  for (int turn = 0; turn < 110; ++turn) {
    match.play(2);
    match.replace_oldest_player();
  }
  return match.complaints();
}

TEST(Ashfall, BotsFightAndFollowTheRoadToTheBeacons) {
  Match match("ashfall", "map=5 first_storm_s=9999", 32);
  match.play(90);
  EXPECT_GE(match.view().next_beacon, 2);
  EXPECT_GT(match.view().score, 25 * match.view().next_beacon);  // Beacons alone give 25 each.
  EXPECT_THAT(match.complaints(), testing::IsEmpty());
}

TEST(Ashfall, ABotNoticesTheShieldBugOnceTheStormHasCome) {
  const auto complaints = complaints_in_a_storm("ashfall");
  ASSERT_THAT(complaints, ElementsAre(Key(kNoDamage.tag)));
  EXPECT_GT(complaints.begin()->second, 20 * kStepsPerSecond);
}

TEST(Ashfall, OnlyTheRightShieldFixEndsTheComplaints) {
  EXPECT_THAT(complaints_in_a_storm("ashfall_shield_fix"), testing::IsEmpty());
  EXPECT_THAT(complaints_in_a_storm("ashfall_shield_wrong_fix"), ElementsAre(Key(kNoDamage.tag)));
}

TEST(Ashfall, ABotNoticesTheLimpetBugMinutesAfterItsCause) {
  const auto complaints = complaints_as_players_come_and_go("ashfall");
  ASSERT_THAT(complaints, ElementsAre(Key(kNoWarning.tag)));
  EXPECT_GT(complaints.begin()->second, 150 * kStepsPerSecond);
  EXPECT_THAT(complaints_as_players_come_and_go("ashfall_limpet_fix"), testing::IsEmpty());
}

TEST(Ashfall, AScreenshotIsAPngWithThePlayersCarWhereTheViewHasIt) {
  Match match("ashfall", "first_storm_s=3", 48);
  match.play(6);
  const std::string file = render_png(match.view(), 0);
  png_image image{.version = PNG_IMAGE_VERSION};
  ASSERT_TRUE(png_image_begin_read_from_memory(&image, file.data(), file.size()));
  image.format = PNG_FORMAT_RGB;
  std::vector<std::array<uint8_t, 3>> pixels(size_t{image.width} * image.height);
  ASSERT_TRUE(png_image_finish_read(&image, nullptr, pixels.data(), 0, nullptr));

  const Sprite& car = match.view().sprites[0];
  const Vec2 beside_gun = direction(unpack_angle(match.view().aim)) * -4;
  const Vec2 at = car.position() * (float(image.width) / kViewWidth) + beside_gun;
  EXPECT_THAT(pixels[size_t(at.y) * image.width + size_t(at.x)], ElementsAre(88, 166, 255));
}

}  // namespace
}  // namespace ashfall
