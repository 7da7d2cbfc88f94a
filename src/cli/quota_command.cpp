#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "cli/table.hpp"
#include "gateway/api/quota_json.hpp"
#include "protocol/quotas.hpp"

namespace tickrec::cli {
namespace {

using protocol::ListQuotas;

uint32_t parse_percent(std::string_view text) {
  if (!text.ends_with('%'))
    fail(Cause::kInvalid, "give the cap as a part of the share for marks, such as '--cap 20%'");
  const uint64_t percent = parse_whole_number(text.substr(0, text.size() - 1), "the cap");
  return std::min<uint64_t>(percent, UINT32_MAX);
}

std::string cap_of(const protocol::Quota& quota) {
  return quota.has_cap_percent() ? fmt::format("{}%", quota.cap_percent()) : "none";
}

void print(const ListQuotas::Reply& list) {
  Table table;
  table.add({"TEAM", "WEIGHT", "CAP", "HOLDS", "PART", "REFUSALS"});
  for (const ListQuotas::Team& team : list.teams()) {
    const protocol::Quota& quota = team.quota();
    const bool is_known = !quota.team().empty();
    table.add({is_known ? quota.team() : "(no known team)",
               is_known ? std::to_string(protocol::weight_of(quota)) : "-",
               is_known ? cap_of(quota) : "-", format_size(team.usage().held_bytes()),
               is_known ? format_size(team.usage().part_bytes()) : "-",
               std::to_string(team.usage().refusals())});
  }
  if (!list.teams().empty()) table.print();
  fmt::print("Marks fill {} of {}, with every copy counted.\n", format_size(list.held_bytes()),
             format_size(list.share_bytes()));
  warn_of_silence(list.silent_recorders());
  protocol::AsOf as_of;
  as_of.set_confirmed(list.confirmed());
  warn_unless_confirmed(as_of);
  if (list.older_recorders() > 0) {
    fmt::print(stderr, "Recorders that enforce no quota until they are upgraded: {}.\n",
               list.older_recorders());
  }
}

struct Quota {
  std::string team;
  std::optional<uint64_t> weight;
  std::string cap;
  bool reset = false;

  void declare(Arguments& arguments) {
    arguments.optional("TEAM", team, "The name of a room's token (default: list all)");
    arguments.optional("--weight", weight, "Its part of the share, beside others' (default: 1)");
    arguments.optional("--cap", cap, "The most of the share that it may fill: '20%', or 'none'");
    arguments.flag("--reset", reset, "Back to a weight of 1 and no cap");
  }

  Exit run(Context& context) const {
    const bool sets = weight || !cap.empty();
    if (sets && reset) fail(Cause::kInvalid, "give either --reset, or --weight and --cap");
    if (team.empty() && (sets || reset)) fail(Cause::kInvalid, "name the team to change");
    ListQuotas::Reply list = context.ask(ListQuotas());
    if (!team.empty()) {
      auto& teams = *list.mutable_teams();
      const auto is_other = [this](const auto& one) { return one.quota().team() != team; };
      teams.erase(std::remove_if(teams.begin(), teams.end(), is_other), teams.end());
    }
    if (sets || reset) return change(context, list);
    if (!team.empty() && list.teams().empty())
      fail(Cause::kNotFound, "'{}' has no quota, and no room has used it", printable(team));
    context.json() ? Context::print(api::to_json(list)) : print(list);
    return Exit::kOk;
  }

  // `list` has only this team, if it is known.
  Exit change(Context& context, const ListQuotas::Reply& list) const {
    protocol::SetQuota request;
    protocol::Quota& quota = *request.mutable_quota();
    quota.set_team(team);
    if (!reset && !list.teams().empty()) {
      const protocol::Quota& before = list.teams(0).quota();
      if (before.has_weight()) quota.set_weight(before.weight());
      if (before.has_cap_percent()) quota.set_cap_percent(before.cap_percent());
    }
    if (weight) quota.set_weight(std::min<uint64_t>(*weight, UINT32_MAX));
    if (cap == "none") quota.clear_cap_percent();
    if (cap != "none" && !cap.empty()) quota.set_cap_percent(parse_percent(cap));
    protocol::check_quota(quota);
    request.set_version(list.version());
    request.set_nonce(context.host().random());
    const protocol::SetQuota::Reply reply = context.ask(request);
    if (context.json()) {
      Context::print(api::to_json(quota, reply));
      return Exit::kOk;
    }
    fmt::print("'{}' now has a weight of {}, and {}.\n", printable(team),
               protocol::weight_of(quota),
               quota.has_cap_percent() ? "a cap of " + cap_of(quota) : "no cap");
    if (list.teams().empty())
      fmt::print(stderr, "No room has used a token of that name yet. Check its spelling.\n");
    if (!reply.unconfirmed().empty()) {
      fmt::print(stderr, "Recorders that have yet to hear of it: {}.\n", reply.unconfirmed_size());
    }
    return Exit::kOk;
  }
};

const Registered<Quota> kQuota(Topic::kCluster, "quota",
                               "Show or set each team's part of the storage for marks",
                               "tickrec quota ci --cap 20%");

}  // namespace
}  // namespace tickrec::cli
