#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "protocol/quotas.hpp"
#include "recorder/store/objects.hpp"
#include "recorder/store/teams.pb.h"

namespace tickrec::recorder {

// Rule 52: the names of rooms' tokens, their quotas, and how much of the share each must leave for
// the others. A session's id has a digest of its writer's name, so no hold has to say whose it is.
class Teams {
 public:
  // A new hold, which `held_bytes` and its team's bytes already include.
  struct Claim {
    TeamNumber team;
    bool follows_up;
    std::function<uint64_t()> own_bytes;
    uint64_t held_bytes;
    uint64_t share_bytes;
    uint64_t window_bytes;  // The largest of late.
  };

  Teams(const os::Loop& clock, Volume& volume, const ObjectTable& objects)
      : clock_(clock), volume_(volume), objects_(objects) {}

  // For recovery, before any hold.
  void adopt(const Place& place, BytesView payload);
  void finish_adopting();

  // Gives its number if it is new.
  std::optional<TeamNumber> meet(const std::string& name, bool is_recording);
  // A little room is kept for this team even before it has recorded here.
  void expect(std::string name) { expected_ = std::move(name); }
  // For those that it has met. All others go back to the default.
  void set_quotas(const protocol::Quotas& quotas);

  TeamNumber of(const SessionId& session) const;
  // The same, but quicker if `name` is its team's.
  TeamNumber named(std::string_view name, const SessionId& session) const;
  bool has_written(TeamNumber team, const SessionId& session) const;
  // It stays where it is.
  const std::string& name_of(TeamNumber team) const { return at(team).name; }
  // Whether it holds under `bytes`, where another holds more.
  bool is_newcomer(TeamNumber team, uint64_t bytes) const;
  bool is_over_cap(const Claim& claim) const;
  // For the one who pressed. Empty if the claim is within the quota.
  std::string why_over_quota(const Claim& claim) const;
  void note_refusal(TeamNumber team) { ++teams_[static_cast<size_t>(team)].refusals; }
  void describe(uint64_t share_bytes,
                google::protobuf::RepeatedPtrField<protocol::TeamUsage>& usage) const;

 private:
  struct Team {
    TeamNumber number{};
    std::string name;
    protocol::Quota quota;
    int64_t recorded_unix_ms = 0;
    uint64_t refusals = 0;
  };

  const Team& at(TeamNumber team) const { return teams_[static_cast<size_t>(team)]; }
  Team& add(const std::string& name);
  uint64_t bytes_of(const Team& team) const { return objects_.bytes_of(team.number); }
  // Room is kept only for these.
  bool is_active(const Team& team) const;
  uint64_t active_weight() const;
  uint64_t part_of(const Team& team, uint64_t all_weight, uint64_t share_bytes) const;
  uint64_t kept_from(const Team& team, const Claim& claim) const;
  void write();

  const os::Loop& clock_;
  Volume& volume_;
  const ObjectTable& objects_;
  std::deque<Team> teams_{1};  // By number.
  std::map<std::string, TeamNumber, std::less<>> numbers_;
  std::string expected_;
  uint64_t sequence_ = 0;
  Record record_{EntryKind::kTeams, ""};
};

}  // namespace tickrec::recorder
