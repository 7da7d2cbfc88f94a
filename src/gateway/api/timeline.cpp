#include "gateway/api/timeline.hpp"

#include <map>
#include <nlohmann/json.hpp>

#include "format/window.hpp"

namespace tickrec::api {
namespace {

using format::Piece;

Json ranges_json(const std::vector<StepRange>& ranges) {
  Json array = Json::array();
  for (const StepRange steps : ranges) array.push_back(to_json(format::to_steps(steps)));
  return array;
}

// An array in order of `Key`, with one entry for each.
template <typename Key>
Json in_order(const std::map<Key, Json>& entries) {
  Json array = Json::array();
  for (const auto& [key, entry] : entries) array.push_back(entry);
  return array;
}

Json drops_json(StepRange steps, const std::vector<format::Report>& reports) {
  std::map<std::pair<uint64_t, int>, Json> drops;
  for (const format::Report& report : reports) {
    for (int i = 0; i < report.drops_size(); ++i) {
      const format::Drop& drop = report.drops(i);
      if (!format::to_range(drop.steps()).overlaps(steps)) continue;
      drops[{report.number(), i}] = {{"kind", name_of(drop.kind())},
                                     {"steps", to_json(drop.steps())},
                                     {"client", drop.client()},
                                     {"count", drop.count()},
                                     {"cause", drop.cause()}};
    }
  }
  return in_order(drops);
}

}  // namespace

bool has_image(const Piece& piece) {
  return piece.kind() == Piece::SCREENSHOT && piece.objects_size() == 2;
}

Json timeline(StepRange steps, const std::vector<Piece>& pieces,
              const std::vector<format::Report>& reports) {
  std::map<uint64_t, Json> checkpoints;
  std::map<std::tuple<uint64_t, bool, Bytes>, Json> screenshots;  // An F8's own ends its step.
  for (const Piece& piece : pieces) {
    const uint64_t step = piece.steps().first();
    if (Step(step) > steps.last) continue;
    if (piece.kind() == Piece::BASE ||
        (piece.kind() == Piece::SHORTCUT && !checkpoints.contains(step))) {
      checkpoints[step] = {{"step", step}, {"kind", name_of(piece.kind())}};
    } else if (has_image(piece) && steps.contains(Step(step))) {
      screenshots[{step, piece.with_press(), piece.objects(0)}] = {
          {"step", step}, {"client", piece.client()}, {"image", to_hex(piece.objects(1))}};
    }
  }
  const format::WindowPlan plan = format::plan_window(pieces, steps);
  return {{"steps", to_json(format::to_steps(steps))},
          {"runnable", plan.runnable ? to_json(format::to_steps(*plan.runnable)) : Json()},
          {"checkpoints", in_order(checkpoints)},
          {"gaps", ranges_json(plan.gaps)},
          {"unhashed", ranges_json(plan.unhashed)},
          {"screenshots", in_order(screenshots)},
          {"drops", drops_json(steps, reports)}};
}

const Piece* thumbnail_of(const format::MarkInfo& mark, const std::vector<Piece>& pieces) {
  const auto rank = [&](const Piece& piece) {
    const Step shown(piece.steps().first());
    const Step marked(mark.step());
    return std::tuple(piece.client() != mark.client(), std::max(shown - marked, marked - shown),
                      !piece.with_press());
  };
  const Piece* best = nullptr;
  for (const Piece& piece : pieces) {
    if (has_image(piece) && (best == nullptr || rank(piece) < rank(*best))) best = &piece;
  }
  return best;
}

}  // namespace tickrec::api
