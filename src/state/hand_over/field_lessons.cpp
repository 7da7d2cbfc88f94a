#include "state/hand_over/field_lessons.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/text.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/types/fingerprint.hpp"
#include "state/types/number.hpp"

namespace tickrec::types {
namespace {

// Of one key in a sample. The first are as good as any.
constexpr size_t kMostSampled = 1 << 14;
// By how many times the votes for one answer must outnumber the others.
constexpr uint64_t kMargin = 3;

const Type kWhole{.kind = Kind::kInt, .size = 8};
const Type kReal{.kind = Kind::kFloat, .size = 8};

bool is_integer(const Type& type) { return type.kind == Kind::kInt || type.kind == Kind::kUint; }

// An enum is numbered as in the patch, and a float is the bits of a double.
int64_t number_at(const WorldView& world, const Match& match, uint64_t address, Side side) {
  const Type& type = match.original();
  const BytesView bytes = world.bytes(address, type.size);
  if (type.kind == Kind::kFloat)
    return std::bit_cast<int64_t>(std::get<double>(decode_number(type, bytes)));
  const int64_t number = integer_of(type, bytes);
  return side == kOriginal ? renumber(type, number, match.patched()).value_or(number) : number;
}

// False if it cannot hold that, and then it stays as it is.
bool write_number(std::span<char> world, const Type& type, uint64_t address, int64_t number) {
  char* const place = &world[address - ingame::kWorldAddress];
  Bytes bytes(place, type.size);
  if (!convert_number(type.kind == Kind::kFloat ? kReal : kWhole,
                      {reinterpret_cast<const char*>(&number), sizeof number}, type, bytes.data()))
    return false;
  std::ranges::copy(bytes, place);
  return true;
}

// Of the numbers that both builds have in it, whatever their order.
uint64_t digest_of(const WorldView& world, const Match& match, uint64_t address, Side side) {
  const Type& type = match.original();
  if (type.is_number()) return number_at(world, match, address, side);
  if (type.kind == Kind::kText) return std::hash<BytesView>()(world.bytes(address, type.size));
  uint64_t sum = 0;
  if (type.kind == Kind::kStruct) {
    for (const Match::Member& member : match.members) {
      sum += mix(std::hash<std::string>()(member.fields[1 - side]->name),
                 digest_of(world, *member.match, address + member.fields[kOriginal]->offset, side));
    }
  } else if (type.kind == Kind::kArray && match.element != nullptr) {
    for (uint64_t i = 0; i < type.length(); ++i)
      sum += mix(i, digest_of(world, *match.element, address + i * type.element->size, side));
  }
  return sum;
}

bool is_uniform(const std::vector<int64_t>& numbers) {
  return std::ranges::adjacent_find(numbers, std::not_equal_to()) == numbers.end();
}

bool may_be_an_address(int64_t number) {
  const auto word = static_cast<uint64_t>(number);
  return word >= ingame::kLibraryAddress && word < ingame::kWorldLimitAddress;
}

}  // namespace

FieldLessons::FieldLessons(const Program& original, const Program& patched)
    : walk_(original, patched), numberings_(numberings_of(walk_.builds())) {}

FieldLessons::Sample FieldLessons::sample(Side side, BytesView bytes) {
  const WorldView world(walk_.builds().program(side), bytes);
  Sample sample;
  const auto add_numbers = [&](const FieldValues& values) {
    std::vector<int64_t>& numbers = sample.numbers[values.key];
    for (uint64_t i = 0; i < values.count && numbers.size() < kMostSampled; ++i)
      numbers.push_back(number_at(world, values.match, values.address + i * values.stride(), side));
  };
  const auto add_list = [&](const FieldValues& list) {
    if (!lists_.is_of_interest(list.count) || sample.lists[list.key].size() == kMostSampled) return;
    std::vector<ListOrders::List>& lists = sample.lists[list.key];
    ListOrders::List& seen = lists.emplace_back();
    for (uint64_t i = 0; i < list.count; ++i) {
      seen.digests.push_back(static_cast<int64_t>(
          digest_of(world, list.match, list.address + i * list.stride(), side)));
    }
    if (list.block != nullptr && lists.size() == 1)
      seen.bytes = world.bytes(list.address, list.count * list.stride());
  };
  walk_.walk(side, bytes, {add_numbers, add_list});
  return sample;
}

void FieldLessons::learn(const Both<Sample>& samples, bool is_step_0) {
  for (const auto& [key, before] : samples[kOriginal].numbers) {
    const auto after = samples[kPatched].numbers.find(key);
    if (after == samples[kPatched].numbers.end() || before.empty() || after->second.empty())
      continue;
    learn_first_values(key, {&before, &after->second}, is_step_0);
    if (before.size() != after->second.size()) continue;
    for (const Numbering& numbering : numberings_) {
      Votes& votes = on_numbers_[{key, &numbering}];
      for (size_t i = 0; i < before.size(); ++i) {
        const std::optional<int64_t> moved = numbering.moved(before[i]);
        if (before[i] == after->second[i]) {
          votes.stays += moved != before[i] ? 1 : 0;
        } else {
          ++(moved == after->second[i] ? votes.moves : votes.neither);
        }
      }
    }
  }
  lists_.learn({&samples[kOriginal].lists, &samples[kPatched].lists}, is_step_0);
}

// What is made after step 0 may have been played with already. It counts only if it never varies.
void FieldLessons::learn_first_values(const std::string& key,
                                      Both<const std::vector<int64_t>*> numbers, bool is_step_0) {
  const auto sizes = for_both([&](Side side) { return std::ssize(*numbers[side]); });
  if (is_step_0 && sizes[kOriginal] != sizes[kPatched]) lengths_.insert(sizes);
  FirstValues seen{.is_for_all = is_uniform(*numbers[kOriginal]) && is_uniform(*numbers[kPatched]),
                   .is_of_step_0 = is_step_0};
  for (const Side side : kSides)
    seen.values[side] = seen.is_for_all ? std::vector{numbers[side]->front()} : *numbers[side];
  const auto [known, is_new] = first_values_.try_emplace(key);
  std::optional<FirstValues>& first = known->second;
  if (is_new && seen.values[kOriginal] != seen.values[kPatched] &&
      (seen.is_for_all || (is_step_0 && sizes[kOriginal] == sizes[kPatched]))) {
    first = std::move(seen);
  } else if (first && !first->is_of_step_0 && first->values != seen.values) {
    first.reset();
  } else if (first && first->values != seen.values) {
    first->varies = true;
  }
}

bool FieldLessons::has_tuned_values() const {
  return std::ranges::any_of(first_values_, [](const auto& one) { return one.second.has_value(); });
}

void FieldLessons::learn_from_own_world(BytesView recorded, BytesView own) {
  learn({sample(kOriginal, recorded), own_.emplace(sample(kPatched, own))}, false);
}

// The patch's own world shows that. Without it, only what looks like a setting is trusted.
bool FieldLessons::may_be_played(const FieldValues& values, size_t position, size_t count,
                                 Both<int64_t> first) const {
  if (own_) {
    const auto own = own_->numbers.find(values.key);
    if (own == own_->numbers.end() || own->second.empty()) return true;
    if (own->second.size() == count && position < count)
      return own->second[position] != first[kPatched];
    return !is_uniform(own->second) || own->second.front() != first[kPatched];
  }
  const Type& type = values.match.original();
  const double old = type.kind == Kind::kFloat ? std::bit_cast<double>(first[kOriginal])
                                               : static_cast<double>(first[kOriginal]);
  return first_values_.at(values.key).value().varies || type.kind == Kind::kEnum || old == 0 ||
         old == 1 || old == -1;
}

const Numbering* FieldLessons::numbering_of(const std::string& key) const {
  const Numbering* best = nullptr;
  uint64_t most = 0;
  for (auto next = on_numbers_.lower_bound({key, nullptr});
       next != on_numbers_.end() && next->first.first == key; ++next) {
    const Votes& votes = next->second;
    if (votes.moves <= std::max(most, kMargin * votes.stays + votes.neither)) continue;
    most = votes.moves;
    best = next->first.second;
  }
  return best;
}

std::vector<std::string> FieldLessons::renumber_fields(std::span<char> bytes) {
  if (numberings_.empty()) return {};
  scripts::WorldEditor world(walk_.builds().program(kPatched), bytes);
  std::set<std::string> notes;
  std::set<uint64_t> done;  // Regions may overlap.
  const auto renumber_each = [&](const FieldValues& values) {
    const Type& type = values.match.original();
    if (!is_integer(type)) return;
    const Numbering* const numbering = numbering_of(values.key);
    for (uint64_t i = 0; numbering != nullptr && i < values.count; ++i) {
      const uint64_t address = values.address + i * values.stride();
      if (!done.insert(address * 64 + type.first_bit).second) continue;
      const int64_t number = number_at(world, values.match, address, kPatched);
      const std::optional<int64_t> moved = numbering->moved(number);
      if (!moved || !write_number(bytes, type, address, *moved))
        refuse_hand_over(fmt::format("{} has a value that {} no longer has", printable(values.key),
                                     printable(numbering->name)));
      if (moved != number)
        notes.insert(fmt::format("{} has the new numbers of {}", values.key, numbering->name));
    }
  };
  const auto rearrange = [&](const FieldValues& list) {
    if (auto clause = lists_.rearrange(list, world)) notes.insert(*std::move(clause));
  };
  walk_.walk(kPatched, world.world(), {renumber_each, rearrange});
  lists_.check_pointers(world);
  return {notes.begin(), notes.end()};
}

std::vector<std::string> FieldLessons::retune_fields(std::span<char> bytes) {
  const WorldView world(walk_.builds().program(kPatched), {bytes.data(), bytes.size()});
  const Sample now = sample(kPatched, {bytes.data(), bytes.size()});
  std::map<std::string, size_t> met, counts;
  std::set<std::string> notes;
  const auto retune_each = [&](const FieldValues& values) {
    const auto known = first_values_.find(values.key);
    if (known == first_values_.end() || !known->second || numbering_of(values.key) != nullptr)
      return;
    const FirstValues& first = *known->second;
    const std::vector<int64_t>& all = now.numbers.at(values.key);
    if (first.is_for_all ? !first.is_of_step_0 && !is_uniform(all)
                         : all.size() != first.values[kOriginal].size())
      return;
    // An array that is reordered has its old first values in other places.
    if (lists_.may_move(values.key)) return;
    size_t& place = met[values.key];
    const size_t position = std::exchange(counts[values.key], counts[values.key] + values.count);
    for (uint64_t i = 0; i < values.count && place < first.values[kOriginal].size(); ++i) {
      const auto pair = for_both([&](Side side) { return first.values[side][place]; });
      place += first.is_for_all ? 0 : 1;
      const uint64_t address = values.address + i * values.stride();
      if (pair[kOriginal] != pair[kPatched] && !lengths_.contains(pair) &&
          !may_be_an_address(pair[kOriginal]) &&
          !may_be_played(values, position + i, all.size(), pair) &&
          number_at(world, values.match, address, kPatched) == pair[kOriginal] &&
          write_number(bytes, values.match.original(), address, pair[kPatched]))
        notes.insert(
            fmt::format("{} has its new first value, where it still had the old one", values.key));
    }
  };
  walk_.walk(kPatched, {bytes.data(), bytes.size()}, {retune_each, [](const FieldValues&) {}});
  return {notes.begin(), notes.end()};
}

}  // namespace tickrec::types
