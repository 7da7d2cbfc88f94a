#include "gateway/api/quota_json.hpp"

#include <nlohmann/json.hpp>

#include "protocol/quotas.hpp"

namespace tickrec::api {
namespace {

Json json_of(const protocol::Quota& quota) {
  return {{"team", quota.team()},
          {"weight", protocol::weight_of(quota)},
          {"cap_percent", quota.has_cap_percent() ? Json(quota.cap_percent()) : Json()}};
}

}  // namespace

Json to_json(const protocol::ListQuotas::Reply& list) {
  Json teams = Json::array();
  for (const protocol::ListQuotas::Team& team : list.teams()) {
    Json& json = teams.emplace_back(json_of(team.quota()));
    json["set_by"] = team.quota().by();
    json["held_bytes"] = team.usage().held_bytes();
    json["part_bytes"] = team.usage().part_bytes();
    json["refusals"] = team.usage().refusals();
  }
  return {{"teams", std::move(teams)},
          {"held_bytes", list.held_bytes()},
          {"share_bytes", list.share_bytes()},
          {"silent_recorders", list.silent_recorders()},
          {"older_recorders", list.older_recorders()},
          {"ledger", {{"version", list.version()}, {"confirmed", list.confirmed()}}}};
}

Json to_json(const protocol::Quota& quota, const protocol::SetQuota::Reply& reply) {
  Json json = json_of(quota);
  json["version"] = reply.version();
  json["unconfirmed"] = std::vector(reply.unconfirmed().begin(), reply.unconfirmed().end());
  return json;
}

}  // namespace tickrec::api
