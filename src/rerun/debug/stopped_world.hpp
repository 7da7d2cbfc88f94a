#pragma once

#include <unordered_set>

#include "rerun/debug/tracee.hpp"
#include "sdk/capture/mapping.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::rerun {

// The world of a game that is stopped within a step. Only the pages that are read are copied.
class StoppedWorld {
 public:
  // Both must outlive this.
  StoppedWorld(const types::Program& program, const Tracee& process);
  StoppedWorld(const StoppedWorld&) = delete;

  // It stays valid across refresh().
  types::WorldView view() const;
  // For after the game has run.
  void refresh();
  // Shows these bytes there, until the next refresh().
  void pretend(uint64_t address, BytesView bytes);

 private:
  void fetch(uint64_t address, uint64_t size);

  const types::Program& program_;
  const Tracee& process_;
  const capture::Mapping copy_;
  const types::WorldView::Fetch fetch_;
  BytesView world_;
  std::unordered_set<uint64_t> fetched_pages_;
};

}  // namespace tickrec::rerun
