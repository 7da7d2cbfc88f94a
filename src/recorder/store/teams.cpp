#include "recorder/store/teams.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/access.hpp"

namespace tickrec::recorder {
namespace {

using protocol::weight_of;

// No weight refuses a mark while the share is emptier than this.
constexpr uint64_t kOpenPercent = 80;
// A team whose rooms have not come for this long has no room kept for it, unless it has a quota.
constexpr int64_t kDayMs = 24 * 3'600'000;
constexpr int64_t kActiveMs = 30 * kDayMs;
constexpr uint64_t kWindowsForExpectedTeam = 2;
// Each new hold tries every name. Those past this count as no known team, unless they have a quota.
constexpr size_t kMostTeams = 1000;
constexpr size_t kMostTeamsWithQuotas = UINT16_MAX;
constexpr size_t kMostDescribed = 50;

uint64_t scaled(uint64_t bytes, uint64_t part, uint64_t whole) {
  return whole == 0 ? 0 : static_cast<uint64_t>(static_cast<__uint128_t>(bytes) * part / whole);
}

uint64_t less(uint64_t bytes, uint64_t part) { return bytes - std::min(bytes, part); }

}  // namespace

void Teams::adopt(const Place& place, BytesView payload) {
  const auto stored = format::parse<StoredTeams>(payload, "the recorder's teams");
  if (stored.sequence() <= sequence_) return;
  sequence_ = stored.sequence();
  record_.payload = payload;
  record_.settle(place);
}

void Teams::finish_adopting() {
  const auto stored = format::parse<StoredTeams>(record_.payload, "the recorder's teams");
  for (const StoredTeams::Team& found : stored.teams()) {
    Team& team = add(found.quota().team());
    team.quota = found.quota();
    team.recorded_unix_ms = found.recorded_unix_ms();
  }
}

Teams::Team& Teams::add(const std::string& name) {
  Team& team = teams_.emplace_back(Team{static_cast<TeamNumber>(teams_.size()), name});
  team.quota.set_team(name);
  numbers_.emplace(name, team.number);
  return team;
}

std::optional<TeamNumber> Teams::meet(const std::string& name, bool is_recording) {
  const auto known = numbers_.find(name);
  const bool is_new = known == numbers_.end();
  if (is_new && (name.empty() || name.size() > limits::kNameBytes ||
                 teams_.size() >= (is_recording ? kMostTeams : kMostTeamsWithQuotas)))
    return std::nullopt;
  Team& team = is_new ? add(name) : teams_[static_cast<size_t>(known->second)];
  const bool is_news = is_recording && std::abs(clock_.unix_ms() - team.recorded_unix_ms) > kDayMs;
  if (is_news) team.recorded_unix_ms = clock_.unix_ms();
  if (is_news || is_new) write();
  return is_new ? std::optional(team.number) : std::nullopt;
}

void Teams::set_quotas(const protocol::Quotas& quotas) {
  bool has_changed = false;
  for (Team& team : teams_ | std::views::drop(1)) {
    const auto set = std::ranges::find(quotas.quotas(), team.quota.team(), &protocol::Quota::team);
    protocol::Quota quota;
    quota.set_team(team.quota.team());
    if (set != quotas.quotas().end() && set->has_weight()) quota.set_weight(set->weight());
    if (set != quotas.quotas().end() && set->has_cap_percent())
      quota.set_cap_percent(set->cap_percent());
    has_changed = has_changed || quota.SerializeAsString() != team.quota.SerializeAsString();
    team.quota = std::move(quota);
  }
  if (has_changed) write();
}

// If it is lost, rooms and the ledger say it all again.
void Teams::write() {
  StoredTeams stored;
  stored.set_sequence(++sequence_);
  for (const Team& team : teams_ | std::views::drop(1)) {
    if (!is_active(team) && bytes_of(team) == 0 && &team != &teams_.back()) continue;
    StoredTeams::Team& added = *stored.add_teams();
    *added.mutable_quota() = team.quota;
    added.set_recorded_unix_ms(team.recorded_unix_ms);
  }
  record_.payload = stored.SerializeAsString();
  volume_.try_write(record_, Lane::kHolds);
}

bool Teams::has_written(TeamNumber team, const SessionId& session) const {
  return protocol::is_writer_of(name_of(team), session);
}

TeamNumber Teams::of(const SessionId& session) const {
  for (const Team& team : teams_ | std::views::drop(1)) {
    if (has_written(team.number, session)) return team.number;
  }
  return TeamNumber();
}

TeamNumber Teams::named(std::string_view name, const SessionId& session) const {
  const auto known = numbers_.find(name);
  return known == numbers_.end() ? of(session) : known->second;
}

bool Teams::is_active(const Team& team) const {
  return !protocol::is_default(team.quota) ||
         (team.recorded_unix_ms != 0 && clock_.unix_ms() - team.recorded_unix_ms < kActiveMs);
}

bool Teams::is_newcomer(TeamNumber team, uint64_t bytes) const {
  const auto holds_more = [&](const Team& other) { return bytes_of(other) > bytes; };
  return team != TeamNumber() && objects_.bytes_of(team) < bytes &&
         std::ranges::any_of(teams_, holds_more);
}

uint64_t Teams::active_weight() const {
  uint64_t weight = 0;
  for (const Team& team : teams_) weight += is_active(team) ? weight_of(team.quota) : 0;
  return weight;
}

uint64_t Teams::part_of(const Team& team, uint64_t all_weight, uint64_t share_bytes) const {
  const uint64_t weight = weight_of(team.quota);
  const uint64_t bytes = scaled(share_bytes, weight, all_weight + (is_active(team) ? 0 : weight));
  if (!team.quota.has_cap_percent()) return bytes;
  return std::min(bytes, scaled(share_bytes, team.quota.cap_percent(), 100));
}

// The last fifth of the share is divided among the other teams by weight. Each one's slice is kept
// for as long as it is within its part, and has less for its weight than `team`. So the team that
// has least is never refused for another's sake, and no two teams can take a third one's slice.
uint64_t Teams::kept_from(const Team& team, const Claim& claim) const {
  const uint64_t reserve_bytes = scaled(claim.share_bytes, 100 - kOpenPercent, 100);
  const uint64_t all_weight = active_weight();
  const uint64_t weight = weight_of(team.quota);
  const uint64_t others_weight = all_weight - (is_active(team) ? weight : 0);
  uint64_t kept_bytes = 0;
  for (const Team& other : teams_) {
    if (&other == &team || !is_active(other)) continue;
    uint64_t due_bytes = part_of(other, all_weight, claim.share_bytes);
    if (weight > 0)
      due_bytes = std::min(due_bytes, scaled(bytes_of(team), weight_of(other.quota), weight));
    kept_bytes += std::min(less(due_bytes, bytes_of(other)),
                           scaled(reserve_bytes, weight_of(other.quota), others_weight));
  }
  const auto expected = numbers_.find(expected_);
  const bool awaits_expected = expected == numbers_.end() || !is_active(at(expected->second));
  if (!expected_.empty() && awaits_expected && team.number != TeamNumber() &&
      team.quota.team() != expected_)
    kept_bytes += kWindowsForExpectedTeam * claim.window_bytes;
  return std::min(kept_bytes, reserve_bytes);
}

// A window leaves a little of the cap for what follows it, or the last marks would open slowly.
bool Teams::is_over_cap(const Claim& claim) const {
  const Team& team = at(claim.team);
  const uint64_t cap_bytes = scaled(claim.share_bytes, team.quota.cap_percent(), 100);
  const uint64_t kept_bytes =
      claim.follows_up ? 0 : std::min(cap_bytes / 20, 4 * claim.window_bytes);
  return team.quota.has_cap_percent() && bytes_of(team) > cap_bytes - kept_bytes;
}

std::string Teams::why_over_quota(const Claim& claim) const {
  const Team& team = at(claim.team);
  const std::string name = printable(team.quota.team());
  const auto held = [&] { return format_size(less(bytes_of(team), claim.own_bytes())); };
  if (is_over_cap(claim)) {
    const uint64_t cap_bytes = scaled(claim.share_bytes, team.quota.cap_percent(), 100);
    return fmt::format(
        "the team '{0}' is capped at {1}% of the storage for marks, which is {2} on a recorder "
        "where it holds {3}. Free some of its marks with `tickrec release`, or have an operator "
        "raise its cap with `tickrec quota`",
        name, team.quota.cap_percent(), format_size(cap_bytes), held());
  }
  const uint64_t open_bytes = scaled(claim.share_bytes, kOpenPercent, 100);
  if (claim.held_bytes <= open_bytes) return "";
  const uint64_t kept_bytes = kept_from(team, claim) / 4 * (claim.follows_up ? 3 : 4);
  if (claim.held_bytes <= claim.share_bytes - kept_bytes || kept_bytes == 0 ||
      less(claim.held_bytes, claim.own_bytes()) < open_bytes)
    return "";
  return fmt::format(
      "the storage for marks is full for {}, which holds {} of a recorder's {}: the rest is kept "
      "for other teams. Free some of its marks with `tickrec release`, or have an operator change "
      "the weights with `tickrec quota`",
      name.empty() ? "this session's unknown team" : fmt::format("the team '{}'", name), held(),
      format_size(claim.share_bytes));
}

void Teams::describe(uint64_t share_bytes,
                     google::protobuf::RepeatedPtrField<protocol::TeamUsage>& usage) const {
  std::vector<const Team*> named;
  for (const Team& team : teams_ | std::views::drop(1)) {
    if (is_active(team) || bytes_of(team) > 0 || team.refusals > 0) named.push_back(&team);
  }
  std::ranges::stable_sort(named, std::greater<>(), [this](auto* team) { return bytes_of(*team); });
  protocol::TeamUsage rest;
  rest.set_held_bytes(bytes_of(teams_.front()));
  rest.set_refusals(teams_.front().refusals);
  for (const Team* team : named | std::views::drop(kMostDescribed))
    rest.set_held_bytes(rest.held_bytes() + bytes_of(*team));
  *usage.Add() = std::move(rest);
  const uint64_t all_weight = active_weight();
  for (const Team* team : named | std::views::take(kMostDescribed)) {
    protocol::TeamUsage& added = *usage.Add();
    added.set_team(team->quota.team());
    added.set_held_bytes(bytes_of(*team));
    added.set_part_bytes(part_of(*team, all_weight, share_bytes));
    added.set_refusals(team->refusals);
  }
}

}  // namespace tickrec::recorder
