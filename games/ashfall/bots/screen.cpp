#include "bots/screen.hpp"

#include <fmt/format.h>
#include <png.h>

#include <algorithm>
#include <stdexcept>
#include <vector>

namespace ashfall {
namespace {

constexpr int kCellPixels = 10;
constexpr int kWidth = kViewWidth * kCellPixels;
constexpr int kHeight = kViewHeight * kCellPixels;
constexpr int kDashboardPixels = 22;

// clang-format off
enum Colour : uint8_t {
  kAsh, kDrift, kRock, kCliff, kBlack, kWhite, kRed, kGreen, kViolet, kOrange, kBlue, kTeal, kGold
};
constexpr std::array<uint8_t, 39> kPalette = {
  43, 39, 36,     58, 53, 48,     107, 93, 82,    138, 122, 108,  16, 14, 12,     240, 236, 226,
  224, 83, 61,    156, 204, 60,   176, 110, 232,  242, 163, 58,   88, 166, 255,   64, 200, 190,
  255, 216, 77};
// The digits and a colon: five rows of three pixels each, one octal digit to a row.
constexpr std::array<uint16_t, 11> kGlyphs = {
  075557, 026227, 071747, 071717, 055711, 074717, 074757, 071111, 075757, 075717, 002020};
// clang-format on

class Canvas {
 public:
  void box(int left, int top, int width, int height, Colour colour) {
    for (int y = std::max(top, 0); y < std::min(top + height, kHeight); ++y)
      for (int x = std::max(left, 0); x < std::min(left + width, kWidth); ++x)
        pixels_[y * kWidth + x] = colour;
  }

  void disc(Vec2 centre, int radius, Colour colour) {
    for (int dy = -radius; dy <= radius; ++dy) {
      const int half = int(std::sqrt(float(radius * radius - dy * dy) + 0.5F));
      box(int(centre.x) - half, int(centre.y) + dy, 2 * half + 1, 1, colour);
    }
  }

  void stroke(Vec2 from, Vec2 to, int radius, Colour colour) {
    const int pixels = int(distance(from, to)) + 1;
    for (int i = 0; i <= pixels; ++i)
      disc(from + (to - from) * (float(i) / float(pixels)), radius, colour);
  }

  void digits(int left, int top, std::string_view text, Colour colour) {
    for (const char digit : text) {
      for (int bit = 0; bit < 15; ++bit)
        if ((kGlyphs[digit - '0'] >> (14 - bit) & 1) != 0)
          box(left + bit % 3 * 2, top + bit / 3 * 2, 2, 2, colour);
      left += 8;
    }
  }

  std::string png() const {
    png_image image{.version = PNG_IMAGE_VERSION,
                    .width = kWidth,
                    .height = kHeight,
                    .format = PNG_FORMAT_RGB_COLORMAP,
                    .flags = PNG_IMAGE_FLAG_FAST,
                    .colormap_entries = kPalette.size() / 3};
    png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
    std::string file(size, '\0');
    if (png_image_write_to_memory(&image, file.data(), &size, 0, pixels_.data(), 0,
                                  kPalette.data()) == 0)
      throw std::runtime_error(image.message);
    file.resize(size);
    return file;
  }

 private:
  std::vector<uint8_t> pixels_ = std::vector<uint8_t>(size_t{kWidth} * kHeight, kAsh);
};

void draw_ground(Canvas& canvas, const View& view) {
  for (int y = 0; y < kViewHeight; ++y) {
    for (int x = 0; x < kViewWidth; ++x) {
      const int left = x * kCellPixels;
      const int top = y * kCellPixels;
      if (view.rock_at(x, y)) {
        canvas.box(left, top, kCellPixels, kCellPixels, kRock);
        if (y > 0 && !view.rock_at(x, y - 1)) canvas.box(left, top, kCellPixels, 3, kCliff);
      } else if (((view.left + x) * 7 + (view.top + y) * (view.left + x + 13)) % 11 == 0) {
        canvas.box(left + 3, top + 4, 4, 2, kDrift);
      }
    }
  }
}

void draw_vehicle(Canvas& canvas, const Sprite& sprite, Vec2 at, Colour colour, uint8_t aim) {
  const Vec2 half = direction(unpack_angle(sprite.heading)) * 7;
  canvas.stroke(at - half, at + half, 8, kBlack);
  canvas.stroke(at - half, at + half, 6, sprite.health_percent > 0 ? colour : kRock);
  canvas.stroke(at, at + direction(unpack_angle(aim)) * 17, 1, kWhite);
}

void draw_enemy(Canvas& canvas, const Sprite& sprite, Vec2 at) {
  constexpr std::array kColours = {kRed, kGreen, kViolet, kOrange};
  const int radius = sprite.kind == SpriteKind::kWarden ? 9 : 6;
  canvas.disc(at, radius + 2, sprite.hit_by_you != 0 ? kWhite : kBlack);
  canvas.disc(at, radius, kColours[size_t(sprite.kind) - size_t(SpriteKind::kCrawler)]);
  canvas.disc(at + direction(unpack_angle(sprite.heading)) * 4, 2, kBlack);
  if (sprite.health_percent == 100) return;
  canvas.box(int(at.x) - 8, int(at.y) - radius - 6, 16, 3, kBlack);
  canvas.box(int(at.x) - 8, int(at.y) - radius - 6, sprite.health_percent * 16 / 100, 3, kGreen);
}

void draw_sprite(Canvas& canvas, const View& view, const Sprite& sprite) {
  const Vec2 at = sprite.position() * kCellPixels;
  const bool own = &sprite == view.sprites.data();
  if (sprite.is_enemy()) {
    draw_enemy(canvas, sprite, at);
  } else if (sprite.kind == SpriteKind::kVehicle) {
    draw_vehicle(canvas, sprite, at, own ? kBlue : kTeal, own ? view.aim : sprite.heading);
  } else if (sprite.kind == SpriteKind::kBeacon) {
    canvas.disc(at, 14, kGold);
    canvas.disc(at, 9, kBlack);
  } else {
    canvas.disc(at, 2, sprite.kind == SpriteKind::kShell ? kGold : kGreen);
  }
}

void draw_storm(Canvas& canvas, const View& view) {
  for (uint32_t flake = 0; flake < 160; ++flake) {
    const Vec2 at{float((flake * 7919 + view.step * 13) % kWidth),
                  float((flake * flake * 31 + view.step * 4) % kHeight)};
    canvas.stroke(at, at + Vec2{13, 4}, 0, kCliff);
  }
}

void draw_dashboard(Canvas& canvas, const View& view, std::time_t clock) {
  constexpr int kTop = kHeight - kDashboardPixels;
  canvas.box(0, kTop, kWidth, kDashboardPixels, kBlack);
  canvas.box(10, kTop + 7, 100, 8, kDrift);
  canvas.box(10, kTop + 7, view.sprites[0].health_percent, 8, kBlue);
  canvas.digits(124, kTop + 6, std::to_string(view.score), kGold);
  if (view.limpet_fuse_steps > 0) {
    canvas.disc({196, kTop + 11}, 6, kRed);
    canvas.digits(208, kTop + 6, std::to_string(view.limpet_fuse_steps / kStepsPerSecond), kRed);
  }
  const Vec2 dial{kWidth / 2.0F, kTop + 11};
  canvas.disc(dial, 9, kDrift);
  canvas.stroke(dial, dial + direction(unpack_angle(view.compass)) * 8, 1, kGold);
  canvas.digits(kWidth - 160, kTop + 6,
                fmt::format("{:02}:{:02}:{:02}", clock / 3600 % 24, clock / 60 % 60, clock % 60),
                kCliff);
  canvas.digits(kWidth - 70, kTop + 6, fmt::format("{:07}", view.step), kWhite);
}

}  // namespace

std::string render_png(const View& view, std::time_t clock) {
  Canvas canvas;
  draw_ground(canvas, view);
  for (size_t i = view.sprite_count; i-- > 0;) draw_sprite(canvas, view, view.sprites[i]);
  if (view.storm != 0) draw_storm(canvas, view);
  draw_dashboard(canvas, view, clock);
  return canvas.png();
}

}  // namespace ashfall
