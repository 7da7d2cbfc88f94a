#include "rerun/backup/newer_edits.hpp"

#include <algorithm>
#include <optional>

#include "format/object.hpp"

namespace tickrec::rerun {
namespace {

using format::Fact;

constexpr unsigned kTimeBits = 42;
constexpr uint64_t kTimeMask = (uint64_t{1} << kTimeBits) - 1;

uint64_t nonce_for(BytesView mark, uint64_t unix_ms) {
  const ObjectId digest = format::object_id(fmt::format("{} {}", to_hex(mark), unix_ms));
  return ByteReader(digest.view()).fixed<uint64_t>() << kTimeBits | unix_ms;
}

// The time of the newest edit of the backup that it came from. Nothing if a person made it.
std::optional<uint64_t> restored_as_of(const Fact& edit) {
  if (edit.id().size() != sizeof(uint64_t)) return std::nullopt;
  const auto nonce = ByteReader(edit.id()).fixed<uint64_t>();
  if (nonce != nonce_for(edit.mark(), nonce & kTimeMask)) return std::nullopt;
  return nonce & kTimeMask;
}

uint64_t time_of(const Fact& edit) {
  return restored_as_of(edit).value_or(static_cast<uint64_t>(edit.unix_ms()) & kTimeMask);
}

const Fact* latest(const std::string& key, const std::vector<Fact>& edits) {
  const auto found = std::ranges::find(edits.rbegin(), edits.rend(), key, &Fact::key);
  return found == edits.rend() ? nullptr : &*found;
}

}  // namespace

uint64_t nonce_to_restore(const MarkId& mark, const std::vector<Fact>& backed_up) {
  uint64_t unix_ms = 0;
  for (const Fact& edit : backed_up) unix_ms = std::max(unix_ms, time_of(edit));
  return nonce_for(mark.view(), unix_ms);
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
