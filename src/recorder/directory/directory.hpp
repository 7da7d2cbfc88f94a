#pragma once

#include "protocol/access.hpp"
#include "recorder/directory/announcer.hpp"
#include "recorder/directory/delegates.hpp"
#include "recorder/directory/placer.hpp"
#include "recorder/directory/stream_limit.hpp"
#include "recorder/directory/surveyor.hpp"
#include "recorder/store/options.hpp"

namespace tickrec::recorder {

// A recorder's part in finding marks, sessions and recorders without a gateway (rule 17).
// docs/internals/directory.md describes the whole.
class Directory {
 public:
  // What it needs to know of the rest of the recorder.
  struct Owner {
    const std::vector<os::Address>& gateways;
    std::function<bool()> draining;
    std::function<std::optional<uint64_t>()> admitted_to;  // As in protocol::Usage.
    Placer::IsStranger is_stranger;
  };

  // `self` must outlive it.
  Directory(os::Host& host, Store& store, const protocol::RecorderInfo& self,
            const RecorderOptions& options, Owner owner);

  os::Task<protocol::Find::Reply> answer(protocol::Find request);
  os::Task<protocol::Survey::Reply> answer(protocol::Survey request);
  os::Task<protocol::Place::Reply> answer(protocol::Place request);
  os::Task<protocol::Gossip::Reply> answer(protocol::Gossip request);
  os::Task<protocol::Announce::Reply> answer(protocol::Announce request);
  os::Task<protocol::AskRegistrar::Reply> answer(protocol::AskRegistrar request);
  os::Task<protocol::SurveyArc::Reply> answer(protocol::SurveyArc request);
  os::Task<protocol::PlaceNear::Reply> answer(protocol::PlaceNear request);
  os::Task<protocol::GetLoad::Reply> answer(protocol::GetLoad request);
  os::Task<protocol::FindDelegates::Reply> answer(protocol::FindDelegates request) {
    return delegates_.answer(std::move(request));
  }

  // A few that it has met, or one seed until it has met any.
  std::vector<os::Address> others() const;

  // All the others in its roster that are not being drained, the next on the ring first.
  std::vector<os::Address> staying() const;
  // Those that it keeps connections to, but for silent ones that were drained.
  std::set<os::Address> linked();
  // Those of them that answered their last call.
  std::vector<os::Address> answering();
  size_t estimated_fleet_size() const { return roster_.estimated_size(); }
  bool is_seed() const { return overlay_.is_seed(); }
  bool links_all() const { return overlay_.is_small(); }
  // The next of those on the ring.
  std::optional<os::Address> follower();
  // Tells every recorder that copies may have been lost.
  os::Task<> raise_alarm();
  // Asks every recorder.
  os::Task<bool> hears_half();
  os::Time last_alarm() const { return last_alarm_; }

  // What the registrars know.
  os::Task<protocol::Findings> find(protocol::Subject subject);
  // The other recorders that they name for it.
  os::Task<std::vector<os::Address>> others_with(protocol::Subject subject);

  const Roster& roster() const { return roster_; }
  Overlay& overlay() { return overlay_; }
  Delegates& delegates() { return delegates_; }
  std::set<std::string> zones() const { return roster_.zones(); }

  // Whether this would begin a stream that needs stream_limit().admit().
  bool needs_admission(const protocol::Store& request) const;
  StreamLimit& stream_limit() { return stream_limit_; }
  // A room has sent this. Call it for each Store.
  void note_stream(const protocol::Store& request);
  bool is_streaming(const SessionId& session) const;

 private:
  struct Stream {
    uint64_t map = 0;
    os::Time heard;
  };

  os::Task<protocol::Find::Reply> ask_registrars(protocol::Subject subject);
  os::Task<protocol::Findings> find_here(protocol::Subject subject);
  os::Task<protocol::AskRegistrar::Reply> read_registry(protocol::AskRegistrar request);
  protocol::GetLoad::Reply load();
  bool has_every_holder(const protocol::Findings& findings) const;
  os::Task<> keep_roster();
  os::Task<> forget_departed();

  os::Host& host_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  const unsigned copies_;
  const uint64_t large_bytes_;
  Owner owner_;
  std::map<SessionId, Stream> streams_;
  std::vector<uint64_t> recent_maps_;  // The latest to begin a stream is last.
  os::Time last_alarm_ = os::Time::min();
  Roster roster_;
  Registry registry_;
  Overlay overlay_;
  Announcer announcer_;
  Surveyor surveyor_;
  Placer placer_;
  StreamLimit stream_limit_{host_.loop, overlay_, placer_, [this] { return streams_.size(); }};
  Delegates delegates_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
