#include "rerun/trial/allowed_imports.hpp"

#include <ranges>

#include "base/readings.hpp"

namespace tickrec::rerun {

std::shared_ptr<const Imports> imports_allowed_in(const format::SessionInfo& session) {
  auto names = std::make_shared<Imports>();
  const auto add_list = [&](std::string_view list) {
    for (const auto name : std::views::split(list, ',')) names->emplace(name.begin(), name.end());
  };
  if (const char* const users = std::getenv("TICKREC_ALLOW_IMPORTS")) add_list(users);
  const std::vector<Reading> readings = unpack_readings(session.set_up_readings());
  const auto rooms = std::ranges::find(readings, ReadingKind::kAllowedImports, &Reading::kind);
  if (rooms != readings.end()) add_list(rooms->answer);
  return names;
}

}  // namespace tickrec::rerun
