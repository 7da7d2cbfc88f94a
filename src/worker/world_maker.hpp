#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "base/ids.hpp"
#include "os/real_host.hpp"
#include "os/scope.hpp"
#include "protocol/remaking/remake.pb.h"
#include "rerun/process/world_file.hpp"

namespace tickrec::worker {

// Makes sessions' step 0 in the sandbox, for this machine's recorder (rule 44). It waits for no
// slot, since a press may be waiting for it. The recorder checks all that it gives.
class WorldMaker {
 public:
  // `on_change` is called whenever urgency() may have changed.
  WorldMaker(os::RealHost& real, std::function<void()> on_change);
  ~WorldMaker();

  os::Task<protocol::MakeChunks::Reply> answer(protocol::MakeChunks request);
  // The highest of the worlds that it has, if any.
  std::optional<protocol::MakeChunks::Urgency> urgency() const;

 private:
  struct World;
  // A thread cannot raise its priority, so a press does not wait for one of less.
  using Key = std::pair<SessionId, protocol::MakeChunks::Urgency>;

  std::shared_ptr<World> find_or_start(const Key& key, const protocol::MakeChunks& request);
  os::Task<> keep(Key key, protocol::MakeChunks request);
  os::Task<> make(World& world, const protocol::MakeChunks& request);
  std::shared_ptr<rerun::WorldFile> take_file(uint64_t world_bytes);

  os::RealHost& real_;
  std::function<void()> on_change_;
  std::map<Key, std::shared_ptr<World>> worlds_;
  std::deque<std::shared_ptr<rerun::WorldFile>> spare_files_;  // A call may still be reading one.
  os::Time spare_until_;
  os::Scope tasks_;
};

}  // namespace tickrec::worker
