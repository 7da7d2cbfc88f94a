#include "gateway/index/duplicate_ids.hpp"

#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

// A late message from before a restart explains two.
constexpr unsigned kReturnsToWarn = 3;

}  // namespace

os::Address DuplicateIds::hear(const protocol::Inventory& inventory) {
  if (!inventory.first()) return "";
  const Recorder* known = fleet_.find(RecorderId(inventory.recorder().id()));
  if (known == nullptr || known->listing == 0 || known->boot == inventory.boot()) return "";
  const os::Time now = clock_.now();
  std::erase_if(displaced_, [&](const auto& entry) { return entry.second.time < now - kGrace; });
  Displaced& displaced = displaced_[known->id];
  const unsigned returns = displaced.boot == inventory.boot() ? displaced.returns + 1 : 0;
  displaced = {known->boot, known->info.address(), now, returns};
  return displaced.address != inventory.recorder().address() ? displaced.address : "";
}

void DuplicateIds::warn(protocol::GetStatus::Reply& status) const {
  for (const auto& [id, displaced] : displaced_) {
    const Recorder* recorder = fleet_.find(id);
    if (recorder == nullptr || displaced.returns < kReturnsToWarn ||
        displaced.time < clock_.now() - kGrace)
      continue;
    status.add_warnings(fmt::format(
        "two recorders have the id {}, at {} and {}: one runs on a copy of the other's folder; "
        "stop it, and delete the file 'identity' there",
        id, recorder->info.address(), displaced.address));
  }
}

}  // namespace tickrec::gateway
