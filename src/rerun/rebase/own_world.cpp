#include "rerun/rebase/own_world.hpp"

#include "state/compare/build_pair.hpp"
#include "state/compare/comparison.hpp"

namespace tickrec::rerun {
namespace {

// An element's place may mean something else in the new build. Only a name is sure not to.
bool goes_by_position(std::string_view path) {
  return std::ranges::any_of(std::array{"[", "._", ".first", ".second"}, [&](const char* part) {
    return path.find(part) != std::string_view::npos;
  });
}

bool renumbers(const Snapshot& recorded, const Snapshot& converted) {
  const types::BuildPair builds(*recorded.program, *converted.program);
  return !builds.renumbered_enums().empty() || !builds.renumbered_names().empty();
}

// How two worlds differ, even in their constants and scripts.
struct Unlike {
  Unlike(const types::WorldView& one, const types::WorldView& other)
      : found(types::Comparison(one, other).compare()), paths(found.redefined) {
    for (const types::Difference& value : found.values) paths.push_back(value.path);
  }

  bool is_cut() const {
    return found.more_values || paths.size() > types::Differences::kMostListed;
  }
  bool has(const std::string& path) const { return std::ranges::count(paths, path) > 0; }

  const types::Differences found;
  std::vector<std::string> paths;
};

}  // namespace

Likeness compare_with_own(const Snapshot& recorded, const Snapshot& converted,
                          const Snapshot& own) {
  const types::WorldView theirs(*converted.program, own.world->view());
  const Unlike unlike(converted.view(), theirs);
  if (unlike.found.unsettled) return {.doubt = unlike.found.unsettled};
  if (unlike.paths.empty()) return {.is_same = true};

  const Unlike played(recorded.view(), theirs), changed(recorded.view(), converted.view());
  auto doubted = std::ranges::find_if(unlike.paths, [&](const std::string& path) {
    return goes_by_position(path) || !played.has(path) || changed.has(path);
  });
  if (doubted == unlike.paths.end()) {
    if (!unlike.is_cut() && !changed.is_cut() && !renumbers(recorded, converted)) return {};
    doubted = unlike.paths.begin();
  }
  const auto value = std::ranges::find(unlike.found.values, *doubted, &types::Difference::path);
  if (value == unlike.found.values.end())
    return {.doubt = fmt::format("{} is not as in the build's own play", *doubted)};
  return {.doubt = fmt::format("{} is {} once converted, and {} in the build's own play",
                               value->path, value->original, value->patched)};
}

}  // namespace tickrec::rerun
