// Written straight to text: a Json of every shape is too slow for a window to play at real speed.
#include "worker/frames.hpp"

#include <bit>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "base/text.hpp"
#include "game/loader/game.hpp"

namespace tickrec::worker {
namespace {

using game::Shape;

constexpr size_t kMostBytes = 16 << 20;  // In one answer, which must fit in a message.

// Two decimals are finer than any screen. JSON has no infinity or NaN.
void append_pair(std::string& out, float one, float other) {
  constexpr float kLargest = 1e12;
  for (const float value : {one, other}) {
    const float rounded = std::abs(value) < kLargest ? std::round(value * 100) / 100 : 0;
    char digits[32] = ",";
    out.append(digits, std::to_chars(digits + 1, std::end(digits), rounded).ptr);
  }
}

// All of a shape but its place. Most things move from step to step and otherwise stay the same.
auto look_of(const Shape& shape) {
  return std::tuple(uint32_t{shape.kind}, shape.rgba, std::bit_cast<uint32_t>(shape.a),
                    std::bit_cast<uint32_t>(shape.b), Bytes(shape.text));
}

class Looks {
 public:
  size_t number_of(const Shape& shape) {
    const auto [entry, is_new] = numbers_.try_emplace(look_of(shape), numbers_.size());
    if (is_new) add(shape);
    return entry->second;
  }

  const std::string& text() const { return text_; }

 private:
  void add(const Shape& shape) {
    text_ += fmt::format("{}[{},{}", text_.empty() ? "" : ",", uint32_t{shape.kind}, shape.rgba);
    append_pair(text_, shape.a, shape.b);
    text_ += ',' + to_line(shape.text) + ']';
  }

  boost::unordered_flat_map<decltype(look_of(Shape())), size_t> numbers_;
  std::string text_;
};

}  // namespace

std::string pack_frames(const rerun::Timeline& timeline, Step first, uint64_t count,
                        uint64_t every) {
  const rerun::Answer opening = timeline.answer(first);
  const std::vector<Shape> backdrop = game::unpack_shapes(opening.shapes());
  Looks looks;
  std::string frames;
  Step step = first;
  do {
    const rerun::Answer answer = timeline.answer(step);
    const std::vector<Shape> shapes = game::unpack_shapes(answer.shapes());
    const auto own = step == first ? shapes.begin() : std::ranges::mismatch(shapes, backdrop).in1;
    frames += fmt::format(R"({}{{"step":{},"shared":{},"shapes":[)", step == first ? "" : ",", step,
                          own - shapes.begin());
    for (auto shape = own; shape != shapes.end(); ++shape) {
      if (shape != own) frames += ',';
      frames += std::to_string(looks.number_of(*shape));
      append_pair(frames, shape->x, shape->y);
    }
    frames += "]}";
    step = step + every;
  } while (timeline.steps().contains(step) && count-- > 1 &&
           frames.size() + looks.text().size() < kMostBytes);
  return fmt::format(R"({{"looks":[{}],"frames":[{}]}})", looks.text(), frames);
}

}  // namespace tickrec::worker
