#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "base/step.hpp"
#include "format/object.hpp"
#include "format/records.pb.h"

// Conversions between the stored records and the project's own types.
namespace tickrec::format {

inline StepRange to_range(const Steps& steps) { return {Step(steps.first()), Step(steps.last())}; }

inline Steps to_steps(StepRange range) {
  Steps steps;
  steps.set_first(range.first.number());
  steps.set_last(range.last.number());
  return steps;
}

// A piece and the objects that it names.
struct Packed {
  Piece piece;
  std::vector<Object> objects;
};

// The first of `objects` is the root.
inline Packed pack(Piece::Kind kind, StepRange steps, std::vector<Object> objects) {
  Piece piece;
  piece.set_kind(kind);
  *piece.mutable_steps() = to_steps(steps);
  for (const Object& object : objects) {
    piece.add_objects(object.id().bytes());
    piece.set_bytes(piece.bytes() + object.size());
  }
  return {std::move(piece), std::move(objects)};
}

// Whether it is one of the pieces that are kept like the build: see first_answers.hpp.
inline bool has_first_answers(Piece::Kind kind, StepRange steps) {
  return kind == Piece::BUILD && steps.last > steps.first;
}
inline bool has_first_answers(const Piece& piece) {
  return has_first_answers(piece.kind(), to_range(piece.steps()));
}

// Throws kDamaged. `what` names the bytes, such as "a hold".
template <typename Message>
Message parse(BytesView bytes, std::string_view what) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    fail(Cause::kDamaged, "{} cannot be read", what);
  }
  return message;
}

// Whether a hold re-runs by itself. The others only add to one that does.
inline bool is_window(Hold::Purpose purpose) {
  return purpose == Hold::WINDOW || purpose == Hold::WIDENED;
}

// Split points are held only while they leave so much of a share in use, or less.
constexpr uint32_t kShareForSplitsPercent = 70;

// Null if there is none among a mark's `holds`.
template <typename Holds>
const Hold* find_shortcut_hold(const Holds& holds) {
  const auto found = std::find_if(holds.begin(), holds.end(), [](const Hold& hold) {
    return hold.purpose() == Hold::SHORTCUT;
  });
  return found == holds.end() ? nullptr : &*found;
}

}  // namespace tickrec::format
