// A game may copy structs into a std::string. Nothing declares that, but the two strings show it.
#include <algorithm>

#include "base/error.hpp"
#include "state/compare/walk.hpp"
#include "state/types/fingerprint.hpp"

namespace tickrec::types {
namespace {

// Without that, other bytes could differ just where the struct has padding or a new field.
bool has_moved_value(const Match& match, BytesView original) {
  return std::ranges::any_of(match.members, [&](const Match::Member& member) {
    const uint64_t offset = member.fields[kOriginal]->offset;
    return (offset != member.fields[kPatched]->offset || !member.match->same_bytes) &&
           !is_zeroes(original.substr(offset, member.match->size(kOriginal)));
  });
}

bool are_copies_of(Walk& walk, const Match& match, Both<uint64_t> first, Both<BytesView> bytes) {
  const auto counts = for_both([&](Side side) { return bytes[side].size() / match.size(side); });
  const bool keeps_length = bytes[kOriginal].size() == bytes[kPatched].size();
  const auto is_filled = [&](Side side) { return bytes[side].size() % match.size(side) == 0; };
  if (!keeps_length &&
      (counts[kOriginal] != counts[kPatched] || !std::ranges::all_of(kSides, is_filled)))
    return false;
  const auto used = for_both([&](Side side) { return bytes[side].find_last_not_of('\0') + 1; });
  bool is_shown = !keeps_length;
  for (uint64_t i = 0;; ++i) {
    const auto offsets = for_both([&](Side side) { return i * match.size(side); });
    if (offsets[kOriginal] >= used[kOriginal] && offsets[kPatched] >= used[kPatched])
      return is_shown;
    if (i == std::min(counts[kOriginal], counts[kPatched])) return false;
    try {
      const auto prints = for_both([&](Side side) {
        return fingerprint_of(walk.worlds[side], match, side, first[side] + offsets[side]);
      });
      if (prints[kOriginal] != prints[kPatched]) return false;
    } catch (const Error& error) {
      if (error.cause() != Cause::kDamaged) throw;
      return false;  // As that struct, the bytes would have a view of nothing.
    }
    is_shown = is_shown || has_moved_value(match, bytes[kOriginal].substr(offsets[kOriginal]));
  }
}

}  // namespace

bool hold_reshaped_structs(Walk& walk, Both<uint64_t> first, Both<uint64_t> sizes) {
  if (walk.builds.changes().empty() || sizes[kOriginal] == 0 || sizes[kPatched] == 0) return false;
  const auto bytes =
      for_both([&](Side side) { return walk.worlds[side].bytes(first[side], sizes[side]); });
  if (bytes[kOriginal] == bytes[kPatched] || is_text(bytes[kOriginal])) return false;
  return std::ranges::any_of(walk.builds.changes(), [&](const BuildPair::Change& change) {
    const Match& match = *change.match;
    return !change.is_closure && match.is_compatible && !match.members.empty() &&
           match.original().kind == Kind::kStruct && is_trivial(match.original()) &&
           match.size(kOriginal) > 0 && match.size(kPatched) > 0 &&
           are_copies_of(walk, match, first, bytes);
  });
}

}  // namespace tickrec::types
