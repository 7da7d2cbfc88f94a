#include "rerun/backup/newer_edits.hpp"

#include <algorithm>
#include <optional>

#include "protocol/restored_edits.hpp"

namespace tickrec::rerun {
namespace {

using format::Fact;

// Nothing if a person made it.
std::optional<uint64_t> restored_as_of(const Fact& edit) {
  if (edit.id().size() != sizeof(uint64_t)) return std::nullopt;
  return protocol::restored_as_of(edit.mark(), ByteReader(edit.id()).fixed<uint64_t>());
}

uint64_t time_of(const Fact& edit) {
  return restored_as_of(edit).value_or(static_cast<uint64_t>(edit.unix_ms()) &
                                       protocol::kRestoredTimeMask);
}

const Fact* latest(const std::string& key, const std::vector<Fact>& edits) {
  const auto found = std::ranges::find(edits.rbegin(), edits.rend(), key, &Fact::key);
  return found == edits.rend() ? nullptr : &*found;
}

}  // namespace

uint64_t nonce_to_restore(const MarkId& mark, const std::string& key,
                          const std::vector<Fact>& backed_up) {
  return protocol::nonce_to_restore(mark.view(), time_of(*latest(key, backed_up)));
}

bool is_newer_in_backup(const std::string& key, const std::vector<Fact>& backed_up,
                        const std::vector<Fact>& in_cluster) {
  const Fact* const own = latest(key, backed_up);
  const Fact* const theirs = latest(key, in_cluster);
  if (own == nullptr || theirs == nullptr) return own != nullptr;
  const auto is_theirs = [&](const Fact& edit) {
    return edit.key() == key && edit.id() == theirs->id() && edit.value() == theirs->value() &&
           edit.unix_ms() == theirs->unix_ms();
  };
  if (std::ranges::any_of(backed_up, is_theirs)) return !is_theirs(*own);
  const std::optional<uint64_t> as_of = restored_as_of(*theirs);
  return as_of && *as_of < time_of(*own);
}

}  // namespace tickrec::rerun
