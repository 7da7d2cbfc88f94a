#include "state/hand_over/list_orders.hpp"

#include <algorithm>

#include "base/text.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/types/address_search.hpp"

namespace tickrec::types {
namespace {

// By how many times the votes for one answer must outnumber the others.
constexpr uint64_t kMargin = 3;
// Its start, its end and the end of its room.
constexpr uint64_t kVectorBytes = 24;

// Zero unless a vector holds it.
uint64_t vector_of(const FieldValues& list) {
  const Match* const holder = list.block != nullptr ? list.block->holder : nullptr;
  if (holder == nullptr || holder->original().kind != Kind::kVector) return 0;
  return list.block->holder_address + holder->size(kOriginal) - kVectorBytes;
}

[[noreturn]] void refuse(const FieldValues& list, const Numbering& numbering) {
  refuse_hand_over(fmt::format("it renumbers {}, by which {} may be indexed",
                               printable(numbering.name),
                               printable(list.key.substr(0, list.key.rfind("[]")))));
}

}  // namespace

bool ListOrders::is_of_interest(uint64_t length) const {
  return std::ranges::any_of(numberings_, [&](const Numbering& one) {
    return one.is_enum &&
           (may_index(one.enums[kOriginal], length) || may_index(one.enums[kPatched], length) ||
            !one.places_in({length, length}).empty());
  });
}

void ListOrders::learn(Both<const Lists*> samples, bool is_step_0) {
  for (const auto& [key, lists] : *samples[kOriginal]) {
    const auto others = samples[kPatched]->find(key);
    if (others == samples[kPatched]->end()) continue;
    for (const Numbering& numbering : numberings_) {
      for (size_t i = 0; numbering.is_enum && i < std::min(lists.size(), others->second.size());
           ++i)
        vote(lists[i], others->second[i], numbering, is_step_0, evidence_[{key, &numbering}]);
    }
  }
}

void ListOrders::vote(const List& ours, const List& theirs, const Numbering& numbering,
                      bool is_step_0, Evidence& evidence) {
  const std::vector<int64_t>&before = ours.digests, &after = theirs.digests;
  const Both<uint64_t> lengths{before.size(), after.size()};
  const bool is_exact = numbering.may_index(lengths);
  evidence.has_other_lengths |= !is_exact;
  evidence.is_born_with_its_length |= is_exact && is_step_0;
  const std::vector<uint64_t> places = numbering.places_in(lengths);
  bool has_moved = !places.empty();
  for (size_t i = 0; i < places.size(); ++i) {
    // What is to spare may have any place.
    const bool is_spare =
        numbering.enums[kOriginal].enumerator_name(static_cast<int64_t>(i)) == nullptr;
    has_moved = has_moved && (is_spare || before[i] == after[places[i]]);
  }
  if (before.size() != after.size()) {
    if (is_exact && (is_step_0 || has_moved) && !evidence.resized) {
      evidence.resized = theirs;
      evidence.old_length = before.size();
    }
    return;
  }
  const bool has_stayed = before == after;
  if (!has_moved || !has_stayed) {
    Votes& votes = evidence.of_whole_lists;
    ++(has_moved ? votes.moves : has_stayed ? votes.stays : votes.neither);
  }
  for (size_t index = 0; is_exact && index < before.size(); ++index) {
    const size_t moved = numbering.moved(static_cast<int64_t>(index)).value_or(index);
    if (moved >= after.size() || after[moved] == after[index]) continue;
    evidence.of_elements.moves += before[index] == after[moved] ? 1 : 0;
    evidence.of_elements.stays += before[index] == after[index] ? 1 : 0;
  }
}

bool ListOrders::may_move(const std::string& key) const {
  for (auto next = evidence_.lower_bound({key, nullptr});
       next != evidence_.end() && next->first.first == key; ++next) {
    const Evidence& one = next->second;
    if (one.of_elements.moves > 0 || one.of_whole_lists.moves > 0 || one.resized) return true;
  }
  return false;
}

const ListOrders::Evidence& ListOrders::evidence_on(const FieldValues& list,
                                                    const Numbering& numbering) const {
  static const Evidence kNone;
  const auto found = evidence_.find({list.key, &numbering});
  return found != evidence_.end() ? found->second : kNone;
}

const Numbering* ListOrders::index_of(const FieldValues& list, const WorldView& world) const {
  const auto bytes_at = [&](uint64_t index) {
    return world.bytes(list.address + index * list.stride(), list.stride());
  };
  const Numbering* doubted = nullptr;
  for (const Numbering& numbering : numberings_) {
    if (!numbering.is_enum) continue;
    const Evidence& evidence = evidence_on(list, numbering);
    const bool keeps_its_length = evidence.is_born_with_its_length && !evidence.has_other_lengths;
    // A list of structs on the heap is likelier to be of an enum's length by chance.
    const bool is_likely =
        numbering.may_index(list.count) &&
        (list.block == nullptr || list.match.original().is_number() || keeps_its_length);
    const Votes& votes = is_likely ? evidence.of_elements : evidence.of_whole_lists;
    const bool is_shown = votes.moves > kMargin * votes.stays + votes.neither;
    if (is_likely ? votes.stays > kMargin * votes.moves : !is_shown) continue;
    const std::vector<uint64_t> places = numbering.places_in({list.count, list.count});
    if (!is_likely && places.empty()) continue;
    bool changes = false;
    for (uint64_t index = 0; index < list.count; ++index) {
      const uint64_t moved = !places.empty()
                                 ? places[index]
                                 : numbering.moved(static_cast<int64_t>(index)).value_or(index);
      changes |= moved < list.count && bytes_at(index) != bytes_at(moved);
    }
    if (!changes) continue;
    if (is_shown && list.match.is_plain && !places.empty()) return &numbering;
    doubted = &numbering;
  }
  if (doubted != nullptr) refuse(list, *doubted);
  return nullptr;
}

// The new elements are as the patch was seen to have them. The old block stays behind, unused.
void ListOrders::resize(const FieldValues& list, const Numbering& numbering,
                        scripts::WorldEditor& world) {
  const List& seen = evidence_on(list, numbering).resized.value();
  const uint64_t length = seen.digests.size(), vector = vector_of(list);
  if (vector == 0 || !list.match.is_plain || seen.bytes.size() != length * list.stride() ||
      list.match.original().alignment > alignof(std::max_align_t))
    refuse(list, numbering);
  Bytes elements = seen.bytes;
  for (uint64_t i = 0; i < list.count; ++i) {
    const uint64_t place = numbering.moved(static_cast<int64_t>(i)).value_or(-1);
    if (place < length)
      elements.replace(place * list.stride(), list.stride(),
                       world.bytes(list.address + i * list.stride(), list.stride()));
  }
  const uint64_t first = world.store(elements), end = first + elements.size();
  world.write(vector, std::array{first, end, end});
  moved_[list.address] = {list.address + list.count * list.stride(), list.key};
}

std::optional<std::string> ListOrders::rearrange(const FieldValues& list,
                                                 scripts::WorldEditor& world) {
  if (!done_.emplace(list.address, list.stride()).second) return std::nullopt;
  const auto clause = [&](const Numbering& numbering) {
    return fmt::format("{} is in the new order of {}", list.key, numbering.name);
  };
  for (const Numbering& numbering : numberings_) {
    const Evidence& evidence = evidence_on(list, numbering);
    if (list.block == nullptr || !evidence.resized || evidence.has_other_lengths ||
        evidence.old_length != list.count)
      continue;
    resize(list, numbering, world);
    return clause(numbering);
  }
  const Numbering* const numbering = index_of(list, world);
  if (numbering == nullptr) return std::nullopt;
  const Bytes old(world.bytes(list.address, list.count * list.stride()));
  const std::vector<uint64_t> places = numbering->places_in({list.count, list.count});
  for (uint64_t i = 0; i < list.count; ++i) {
    world.write_bytes(list.address + places[i] * list.stride(),
                      BytesView(old).substr(i * list.stride(), list.stride()));
  }
  // What starts with numbers is more often pointed to than the first of them.
  const bool may_be_pointed_to =
      list.match.original().is_number() || (list.block != nullptr && vector_of(list) == 0);
  moved_[list.address + (may_be_pointed_to ? 1 : 0)] = {list.address + old.size(), list.key,
                                                        vector_of(list)};
  return clause(*numbering);
}

void ListOrders::check_pointers(const WorldView& world) const {
  if (moved_.empty()) return;
  for_each_possible_address(world.world(), [&](size_t offset) {
    uint64_t word = 0;
    world.world().copy(reinterpret_cast<char*>(&word), sizeof word, offset);
    const auto next = moved_.upper_bound(word);
    if (next == moved_.begin()) return;
    const Moved& list = std::prev(next)->second;
    if (word < list.end && ingame::kWorldAddress + offset != list.vector)
      refuse_hand_over(fmt::format("the world points into {}, whose elements change places",
                                   printable(list.key)));
  });
}

}  // namespace tickrec::types
