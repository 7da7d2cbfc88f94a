#include "format/drops.hpp"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "format/records.hpp"

namespace tickrec::format {
namespace {

std::vector<Drop> sorted(std::vector<Drop> drops) {
  std::ranges::stable_sort(
      drops, {}, [](const Drop& drop) { return std::pair(drop.steps().first(), drop.client()); });
  return drops;
}

}  // namespace

std::vector<Drop> drops_in(const std::vector<Report>& reports, StepRange steps) {
  std::map<std::pair<uint64_t, Bytes>, const Report*> in_order;
  for (const Report& report : reports)
    in_order[{report.number(), report.SerializeAsString()}] = &report;
  std::vector<Drop> drops;
  for (const auto& [key, report] : in_order) {
    for (const Drop& drop : report->drops())
      if (to_range(drop.steps()).overlaps(steps)) drops.push_back(drop);
  }
  return sorted(std::move(drops));
}

std::optional<LatestDrops> latest_drops(const Report& newest) {
  if (!newest.has_earlier()) return std::nullopt;
  const auto& latest = newest.earlier().latest();
  std::vector<Drop> drops(latest.begin(), latest.end());
  drops.insert(drops.end(), newest.drops().begin(), newest.drops().end());
  return LatestDrops{sorted(std::move(drops)), newest.earlier().count() - latest.size()};
}

std::string_view dropped_things(Piece::Kind kind) {
  switch (kind) {
    case Piece::SCREENSHOT:
      return "screenshots";
    case Piece::FRAMES:
      return "frame_batches";
    case Piece::LOG:
      return "log_steps";
    default:
      return "checkpoints";
  }
}

Json drops_json(const std::vector<Drop>& drops) {
  Json list = Json::array();
  for (const Drop& drop : drops) {
    list.push_back({{"kind", dropped_things(drop.kind())},
                    {"client", drop.client()},
                    {"first_step", drop.steps().first()},
                    {"last_step", drop.steps().last()},
                    {"count", drop.count()},
                    {"cause", drop.cause()}});
  }
  return list;
}

}  // namespace tickrec::format
