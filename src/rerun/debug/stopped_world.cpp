#include "rerun/debug/stopped_world.hpp"

#include "base/limits.hpp"

namespace tickrec::rerun {

using ingame::kPageBytes;
using ingame::kWorldAddress;

StoppedWorld::StoppedWorld(const types::Program& program, const Tracee& process)
    : program_(program),
      process_(process),
      copy_(limits::kWorldBytes),
      fetch_(std::bind_front(&StoppedWorld::fetch, this)) {
  refresh();
}

types::WorldView StoppedWorld::view() const {
  return types::WorldView::following(program_, world_).fetching(fetch_);
}

void StoppedWorld::refresh() {
  fetched_pages_.clear();
  const uint64_t end = process_.read_word(kWorldAddress + offsetof(ingame::WorldHeader, heap_end));
  world_ = {copy_.bytes().data(), std::min(end - kWorldAddress, copy_.bytes().size())};
}

void StoppedWorld::pretend(uint64_t address, BytesView bytes) {
  if (!view().has(address, bytes.size())) return;
  fetch(address, bytes.size());
  bytes.copy(&copy_.bytes()[address - kWorldAddress], bytes.size());
}

void StoppedWorld::fetch(uint64_t address, uint64_t size) {
  for (uint64_t page = address & -kPageBytes; page < address + size; page += kPageBytes) {
    if (fetched_pages_.insert(page).second)
      process_.read(page, kPageBytes).copy(&copy_.bytes()[page - kWorldAddress], kPageBytes);
  }
}

}  // namespace tickrec::rerun
