#include "rerun/backup/newer_edits.hpp"

#include <algorithm>
#include <optional>
#include <set>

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

bool are_one_edit(const Fact& one, const Fact& other) {
  return one.key() == other.key() && one.id() == other.id() && one.value() == other.value() &&
         one.unix_ms() == other.unix_ms();
}

bool is_among(const Fact& edit, const std::vector<Fact>& edits) {
  return std::ranges::any_of(edits, [&](const Fact& other) { return are_one_edit(edit, other); });
}

// Whether people have set the key in two clusters, apart, and the backup's was set later.
bool is_later_in_backup(const std::string& key, const std::vector<Fact>& backed_up,
                        const std::vector<Fact>& in_cluster) {
  const Fact* const own = latest(key, backed_up);
  if (own == nullptr) return false;
  // What 0.2.0 recovered looks like a person's edit of that day, with a value that the cluster has
  // had.
  const bool has_true_time = std::ranges::any_of(
      backed_up, [&](const Fact& edit) { return edit.key() == key && restored_as_of(edit); });
  return std::ranges::none_of(in_cluster, [&](const Fact& edit) {
    return edit.key() == key &&
           (time_of(edit) >= time_of(*own) || (!has_true_time && edit.value() == own->value()));
  });
}

// The end of the key's edits that the cluster descends from: it was recovered from the last of
// them.
auto end_of_forerunners(const std::string& key, const std::vector<Fact>& backed_up,
                        const std::vector<Fact>& in_cluster) {
  const auto was_recovered = [&](const Fact& edit) {
    return edit.key() == key && std::ranges::any_of(in_cluster, [&](const Fact& copy) {
             return copy.key() == key && copy.value() == edit.value() &&
                    restored_as_of(copy) == time_of(edit);
           });
  };
  return std::find_if(backed_up.rbegin(), backed_up.rend(), was_recovered).base();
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
  if (is_among(*theirs, backed_up)) return !are_one_edit(*theirs, *own);
  const std::optional<uint64_t> as_of = restored_as_of(*theirs);
  return as_of && *as_of < time_of(*own);
}

std::vector<Fact> edits_to_back_up(const std::vector<Fact>& backed_up,
                                   const std::vector<Fact>& in_cluster) {
  std::set<std::string> keys;
  for (const std::vector<Fact>* side : {&backed_up, &in_cluster}) {
    for (const Fact& edit : *side) keys.insert(edit.key());
  }
  std::vector<Fact> edits;
  for (const std::string& key : keys) {
    const bool stays = is_newer_in_backup(key, backed_up, in_cluster) ||
                       is_later_in_backup(key, backed_up, in_cluster);
    const size_t first = edits.size();
    const auto end = stays ? backed_up.end() : end_of_forerunners(key, backed_up, in_cluster);
    std::copy_if(backed_up.begin(), end, std::back_inserter(edits), [&](const Fact& edit) {
      return edit.key() == key && (stays || !is_among(edit, in_cluster));
    });
    if (stays) continue;
    const bool is_of_two_clusters = edits.size() > first;
    std::ranges::copy_if(in_cluster, std::back_inserter(edits),
                         [&](const Fact& edit) { return edit.key() == key; });
    // Whoever reads the file takes the highest counter.
    for (size_t place = first; is_of_two_clusters && place < edits.size(); ++place)
      edits[place].set_counter(place - first + 1);
  }
  return edits;
}

}  // namespace tickrec::rerun
