#pragma once

#include <map>
#include <optional>
#include <vector>

#include "os/scope.hpp"
#include "protocol/hold_maker.hpp"
#include "uplink/live_session.hpp"

namespace tickrec::uplink {

using protocol::RecorderInfo;

// The recorders that this session may use, best first. Any recorder can name them, and the settings
// and this machine's cache know a few to ask. If neither they nor a gateway answer, those few are
// used themselves. So are the settings' recorders if the settings name no gateway.
class RecorderPool {
 public:
  explicit RecorderPool(LiveSession& session);

  // Those not in trouble lately.
  std::vector<RecorderInfo> healthy() const;
  // Others than `known`: the troubled ones, or else whatever the cluster adds. It does not throw.
  os::Task<protocol::Place::Reply> more(std::vector<RecorderInfo> known);
  // The same, but it throws kDenied if there are none because the gateways turn the token away.
  os::Task<protocol::Place::Reply> more_for_hold(std::vector<RecorderInfo> known);
  // Others than `in_use`, in the order in which a new room would get them. It does not throw.
  os::Task<std::vector<RecorderInfo>> least_loaded(std::vector<RecorderInfo> in_use);
  // Why the gateways turned the token away, if they did when they were last asked.
  const std::optional<Error>& denial() const { return denial_; }
  bool was_answered() const { return was_answered_; }
  // All the cluster's, as far as any server has said.
  const protocol::KnownZones& zones() const { return zones_; }

  // The recorder has the session's recent objects, so it comes first from now on.
  void prefer(const RecorderInfo& recorder);
  void note_trouble(const os::Address& address);
  // The same, for much longer: it will go on answering.
  void shun(const os::Address& address);
  // Those that were preferred at some time, the latest first: where old objects may be.
  std::vector<os::Address> used() const;
  // Asks a gateway where those are now.
  os::Task<> follow_moves();

  // False for the moment in which a new session waits for its placement.
  bool ready() const { return ready_; }
  // Shortens that wait, for a press or for the room's end.
  void hurry();
  os::Signal& changed() { return changed_; }

 private:
  enum class Haste : uint8_t { kNone, kWaitedFor };
  enum class Use : uint8_t { kStream, kMove, kHold };

  os::Task<> keep_fresh();
  os::Task<> fall_back();
  os::Task<> keep_spare_warm();
  os::Task<protocol::Place::Reply> more_for(Use use, std::vector<RecorderInfo> known);
  os::Task<protocol::Place::Reply> ask(std::vector<RecorderInfo> known, Haste haste, Use use);
  os::Task<protocol::Place::Reply> ask_recorders(std::vector<os::Address> recorders,
                                                 const protocol::Place& request, Haste haste);
  std::vector<os::Address> seeds() const;
  void learn(const protocol::Place::Reply& placement);
  std::vector<RecorderInfo> all() const;
  bool in_trouble(const os::Address& address) const;
  protocol::Place::Reply cached(os::Duration max_age) const;
  protocol::Place::Reply cached_for_zones() const;
  void save() const;

  LiveSession& session_;
  std::optional<protocol::Gateways> gateways_;
  std::vector<RecorderInfo> used_;
  std::vector<RecorderInfo> spares_;
  std::map<os::Address, os::Time> troubled_until_;
  protocol::KnownZones zones_;
  std::optional<Error> denial_;  // If that was the gateways' latest answer.
  bool was_answered_ = false;
  bool ready_ = false;
  bool hurried_ = false;
  os::Signal changed_;
  os::Scope tasks_;
};

// Whether `recorders` has one at `address`.
bool lists(const std::vector<RecorderInfo>& recorders, const os::Address& address);

}  // namespace tickrec::uplink
