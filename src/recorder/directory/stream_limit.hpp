#pragma once

#include <map>

#include "base/ids.hpp"
#include "recorder/directory/placer.hpp"

namespace tickrec::recorder {

// A recorder admits only so many streams, so that no mistake of a placer, and no list that many
// rooms share, can crowd them on it. The limit is twice what is usual in the fleet, so most
// recorders are always under it. It turns away no room that is here already, and no hold. A room
// that has nowhere else to go keeps asking, and is then admitted too.
class StreamLimit {
 public:
  StreamLimit(os::Loop& loop, Overlay& overlay, Placer& placer,
              std::function<size_t()> count_streams)
      : loop_(loop), overlay_(overlay), placer_(placer), count_streams_(std::move(count_streams)) {}

  // Whether a new stream needs admit().
  bool may_be_reached() const;
  // Throws a busy error if the session should go elsewhere.
  os::Task<> admit(SessionId session);
  uint8_t percent_used();
  uint32_t streams() const { return count_streams_(); }
  // As protocol::Store::Reply::crowd.
  uint32_t crowd();

 private:
  double usual();

  os::Loop& loop_;
  Overlay& overlay_;
  Placer& placer_;
  const std::function<size_t()> count_streams_;
  std::map<SessionId, os::Time> turned_away_;  // First, lately.
  double usual_ = 0;                           // By gossip, as of then:
  os::Time usual_at_ = os::Time::min();
};

}  // namespace tickrec::recorder
