#include "state/compare/contested_memory.hpp"

#include "state/types/typed_world.hpp"

namespace tickrec::types {
namespace {

using Form = Part::Form;

// Two readings are checked byte by byte, and more than this are no cast.
constexpr uint64_t kMostSharedBytes = 64 << 10;

uint64_t bytes_of(const Part& part, Side side = kOriginal) {
  return part.count * part.match->size(side);
}

// As a member, a base or an element, or in raw memory.
bool may_hold(const Part& outer, const Part& inner) {
  const uint64_t offset = inner.at[kOriginal] - outer.at[kOriginal];
  if (offset >= bytes_of(outer)) return false;
  const Type& wanted = inner.match->original();
  const auto place = outer.match->place_of(offset % outer.match->size(kOriginal), &wanted);
  return place && place->holds(&wanted) != Match::Place::Holds::kNo;
}

// As C's structs do that are cast to one another.
bool start_alike(const Part& one, const Part& other) {
  const auto &ours = one.match->original().fields, &theirs = other.match->original().fields;
  return one.at == other.at && !ours.empty() && !theirs.empty() &&
         ours.front().name == theirs.front().name &&
         is_same_type(*ours.front().type, *theirs.front().type);
}

// With an address of the patch's world for its `patched_offset`.
std::optional<Match::Place> place_in(const Part& part, uint64_t address) {
  const uint64_t offset = address - part.at[kOriginal], size = part.match->size(kOriginal);
  std::optional<Match::Place> place = part.match->place_of(offset % size);
  if (place)
    place->patched_offset += part.at[kPatched] + offset / size * part.match->size(kPatched);
  return place;
}

// Whether both take each byte that they share for the same one of the patch's world, and share no
// others there. It then makes no odds which is right, however the patch reshapes the rest.
bool pair_alike(const Part& one, const Part& other) {
  const auto begin = for_both([&](Side side) { return std::max(one.at[side], other.at[side]); });
  const auto end = for_both([&](Side side) {
    return std::min(one.at[side] + bytes_of(one, side), other.at[side] + bytes_of(other, side));
  });
  const uint64_t shared = end[kOriginal] - begin[kOriginal];
  if (shared > kMostSharedBytes || shared != end[kPatched] - begin[kPatched]) return false;
  for (uint64_t address = begin[kOriginal]; address < end[kOriginal]; ++address) {
    const auto ours = place_in(one, address), theirs = place_in(other, address);
    const auto reads = [](const auto& place) { return place && !place->is_padding; };
    if ((reads(ours) || reads(theirs)) &&
        !(ours && theirs && ours->patched_offset == theirs->patched_offset))
      return false;
  }
  return true;
}

}  // namespace

ContestedMemory::ContestedMemory(const PartGraph& graph, const std::unordered_set<Id>& unequal,
                                 std::span<const EqualBuffer> buffers)
    : graph_(graph) {
  for (const Id id : unequal) unequal_values_.insert(values_around(id));
  for (const EqualBuffer& buffer : buffers) {
    for (const Side side : kSides) buffers_[side].emplace(buffer.at[side] + buffer.size, buffer);
  }
}

bool ContestedMemory::is_contradicted(Id id, uint64_t address) const {
  const Id values = values_around(id);
  return is_held_plainly(values) &&
         address - graph_.part(values).at[kOriginal] < bytes_of(graph_.part(values)) &&
         has_rival(values, address, 1, [&](Id rival) { return !unequal_values_.contains(rival); });
}

bool ContestedMemory::lies_behind_reshaped(Id id) {
  std::vector<Id> route;
  for (; id != PartGraph::kNone && !reshaped_.contains(id); id = graph_.route(id).from)
    route.push_back(id);
  bool is_behind = id != PartGraph::kNone && reshaped_.at(id);
  for (auto next = route.rbegin(); next != route.rend(); ++next) {
    const Part& part = graph_.part(*next);
    if (!is_behind && part.form == Form::kValues && is_held_plainly(*next)) {
      is_behind = misreads_a_buffer(part) ||
                  has_rival(*next, part.at[kOriginal], bytes_of(part), [&](Id rival) {
                    const Part& other = graph_.part(rival);
                    return (!part.match->same_bytes || !other.match->same_bytes) &&
                           !pair_alike(part, other);
                  });
    }
    reshaped_[*next] = is_behind;
  }
  return is_behind;
}

// No byte of it differs, so what this part finds there comes only of how it reads them.
bool ContestedMemory::misreads_a_buffer(const Part& part) const {
  const auto overlaps = [&](const EqualBuffer& buffer, Side side) {
    return buffer.at[side] < part.at[side] + bytes_of(part, side) &&
           part.at[side] < buffer.at[side] + buffer.size;
  };
  return std::ranges::any_of(kSides, [&](Side side) {
    const auto next = buffers_[side].upper_bound(part.at[side]);
    return next != buffers_[side].end() && overlaps(next->second, side) &&
           !(part.match->same_bytes && overlaps(next->second, kOriginal) &&
             overlaps(next->second, kPatched));
  });
}

PartGraph::Id ContestedMemory::values_around(Id id) const {
  while (id != PartGraph::kNone && graph_.part(id).form != Form::kValues)
    id = graph_.route(id).from;
  return id;
}

// An object with virtual functions says itself what it is.
bool ContestedMemory::is_held_plainly(Id values) const {
  if (values == PartGraph::kNone || graph_.part(values).match->original().is_polymorphic)
    return false;
  const Part& holder = graph_.part(graph_.route(values).from);
  return holder.form == Form::kTarget && holder.match != nullptr &&
         holder.match->original().kind != Kind::kStruct &&
         !holder.match->original().is_smart_pointer();
}

bool ContestedMemory::has_rival(Id values, uint64_t address, uint64_t size,
                                const std::function<bool(Id)>& counts) const {
  const Part& part = graph_.part(values);
  bool found = false;
  graph_.for_each_claim(kOriginal, address, size, [&](Id id) {
    const Part& other = graph_.part(id);
    found = found || (id != values && other.form == Form::kValues && !may_hold(part, other) &&
                      !may_hold(other, part) && !start_alike(part, other) && counts(id));
  });
  return found;
}

}  // namespace tickrec::types
