#include <gmock/gmock.h>
#include <png.h>

#include "bots/match.hpp"
#include "bots/screen.hpp"

namespace ashfall {
namespace {

using testing::ElementsAre;
using testing::Key;

tickrec::Room::Options unrecorded(const std::string& build, const std::string& config) {
  return {.game = ASHFALL_BUILDS "/" + build + ".so",
          .seed = 1,
          .config = config,
          .recording = TICKREC_OFF};
}

auto complaints_in_a_storm(const std::string& build) {
  Match match(unrecorded(build, "first_storm_s=20"), 32);
  match.play(40);
  return match.complaints();
}

auto complaints_as_players_come_and_go(const std::string& build) {
  Match match(unrecorded(build, "first_storm_s=9999"), 16);
  for (int turn = 0; turn < 110; ++turn) {
    match.play(2);
    match.replace_oldest_player();
  }
  return match.complaints();
}

TEST(Ashfall, BotsFightAndFollowTheRoadToTheBeacons) {
  Match match(unrecorded("ashfall", "map=5 first_storm_s=9999"), 32);
  match.play(90);
  EXPECT_GE(match.view().next_beacon, 2);
  EXPECT_GT(match.view().score, 25 * match.view().next_beacon);  // Beacons alone give 25 each.
  EXPECT_THAT(match.complaints(), testing::IsEmpty());
}

TEST(Ashfall, ABotNoticesTheShieldBugOnceTheStormHasCome) {
  const auto complaints = complaints_in_a_storm("ashfall");
  ASSERT_THAT(complaints, ElementsAre(Key(kNoDamage.tag)));
  EXPECT_GT(complaints.begin()->second.step, 20 * kStepsPerSecond);
}

TEST(Ashfall, OnlyTheRightShieldFixEndsTheComplaints) {
  EXPECT_THAT(complaints_in_a_storm("ashfall_shield_fix"), testing::IsEmpty());
  EXPECT_THAT(complaints_in_a_storm("ashfall_shield_wrong_fix"), ElementsAre(Key(kNoDamage.tag)));
}

TEST(Ashfall, ABotNoticesTheLimpetBugMinutesAfterItsCause) {
  const auto complaints = complaints_as_players_come_and_go("ashfall");
  ASSERT_THAT(complaints, ElementsAre(Key(kNoWarning.tag)));
  EXPECT_GT(complaints.begin()->second.step, 150 * kStepsPerSecond);
  EXPECT_THAT(complaints_as_players_come_and_go("ashfall_limpet_fix"), testing::IsEmpty());
}

TEST(Ashfall, AScreenshotIsAPngWithThePlayersCarWhereTheViewHasIt) {
  Match match(unrecorded("ashfall", "first_storm_s=3"), 48);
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
