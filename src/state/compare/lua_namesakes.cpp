#include "state/compare/lua_namesakes.hpp"

#include <algorithm>
#include <utility>

#include "state/types/fingerprint.hpp"

namespace tickrec::types {
namespace {

using lua::Sort;
using lua::Value;

// Entries that are alike as far as this, or in so many of their bytes, are paired by a guess.
constexpr int kDeepestDigest = 6;
constexpr uint64_t kMostDigestedBytes = 512;

}  // namespace

std::vector<NamesakePairer::Pair> NamesakePairer::pair(Both<std::span<const KeyedEntry>> namesakes,
                                                       bool is_weak) {
  Entries left;
  for (const Side side : kSides) {
    for (const KeyedEntry& keyed : namesakes[side]) left[side].push_back(keyed.entry);
    std::ranges::sort(left[side], {}, &lua::Entry::key);
  }
  std::vector<Pair> pairs;
  for (const Evidence evidence :
       {Evidence{true, true, true}, {true, true, false}, {true, false, true}})
    pair_equals(left, evidence, pairs);
  // What a key is paired with elsewhere is not in the other table.
  for (const Side side : kSides) {
    std::erase_if(left[side], [&](const lua::Entry& entry) {
      if (!entry.key.is_object() || entry.key.is_function() ||
          firm_part_at(walk_, side, entry.key.bits) == nullptr)
        return false;
      pairs.emplace_back().entries[side] = entry;
      return true;
    });
  }
  // Each of the rest differs from all of the other table's, however they are paired.
  const bool is_sure =
      !is_weak && left[kOriginal].size() == left[kPatched].size() &&
      (left[kOriginal].size() == 1 ||
       std::ranges::equal(left[kOriginal], left[kPatched], {}, &lua::Entry::key, &lua::Entry::key));
  if (!is_sure && !is_weak) pair_equals(left, {false, true, false}, pairs);
  for (size_t i = 0; i < std::max(left[kOriginal].size(), left[kPatched].size()); ++i) {
    const auto entries =
        for_both([&](Side side) { return i < left[side].size() ? left[side][i] : lua::Entry(); });
    const bool has_both = i < left[kOriginal].size() && i < left[kPatched].size();
    // The other table has too few entries with such a value.
    const bool has_lone_value = !is_weak && std::ranges::any_of(kSides, [&](Side side) {
      const Value value = entries[side].value;
      return value.sort <= Sort::kString &&
             (value.sort != Sort::kInteger || !is_address(side, value.bits));
    });
    pairs.push_back({entries, has_both && !is_sure && !has_lone_value});
  }
  return pairs;
}

// Several that are equal are paired in any order, unless only their keys are.
void NamesakePairer::pair_equals(Entries& left, Evidence evidence, std::vector<Pair>& pairs) {
  if (left[kOriginal].empty() || left[kPatched].empty()) return;
  std::map<uint64_t, Entries> equals;
  for (const Side side : kSides) {
    for (const lua::Entry& entry : std::exchange(left[side], {})) {
      const uint64_t value =
          evidence.has_values ? digest(side, entry.value, evidence.has_code, 0) : 0;
      const uint64_t key = evidence.has_keys ? digest(side, entry.key, evidence.has_code, 0) : 0;
      equals[mix(key, value)][side].push_back(entry);
    }
  }
  for (const auto& [print, entries] : equals) {
    const bool is_tie = entries[kOriginal].size() > 1 || entries[kPatched].size() > 1;
    const size_t count = is_tie && !evidence.has_values
                             ? 0
                             : std::min(entries[kOriginal].size(), entries[kPatched].size());
    for (size_t i = 0; i < count; ++i)
      pairs.push_back({{entries[kOriginal][i], entries[kPatched][i]}, is_tie});
    for (const Side side : kSides)
      left[side].insert(left[side].end(), entries[side].begin() + count, entries[side].end());
  }
  for (const Side side : kSides) std::ranges::sort(left[side], {}, &lua::Entry::key);
}

uint64_t NamesakePairer::digest(Side side, Value value, bool has_code, int depth) {
  const auto sort = static_cast<uint64_t>(value.sort);
  if (value.sort == Sort::kNil) return sort;
  if (value.sort == Sort::kString)
    return std::hash<std::string_view>()(lua::Reader(walk_.worlds[side]).text(value));
  if (!value.is_object()) {
    const bool is_pointer = value.sort != Sort::kFloat && is_address(side, value.bits);
    return mix(sort, is_pointer ? digest_of_pointer(side, value.bits) : value.bits);
  }
  // A function may have several partners, as it has no identity but its upvalues.
  if (const Part* part = firm_part_at(walk_, side, value.bits); part && !value.is_function())
    return mix(sort, part->at[kOriginal]);
  if (depth == kDeepestDigest) return sort;
  const auto [known, is_new] = digests_.try_emplace({side, value.bits, has_code, depth});
  if (is_new) known->second = mix(sort, digest_of_object(side, value, has_code, depth + 1));
  return known->second;
}

uint64_t NamesakePairer::digest_of_object(Side side, Value object, bool has_code, int depth) {
  const lua::Reader reader(walk_.worlds[side]);
  const auto of = [&](Value value) { return digest(side, value, has_code, depth); };
  uint64_t sum = 0;
  const auto add = [&](const std::vector<lua::Variable>& variables) {
    for (const lua::Variable& variable : variables)
      sum += mix(std::hash<std::string>()(variable.name), of(variable.value));
  };
  if (object.sort == Sort::kTable) {
    for (const auto& [key, value] : reader.entries(object)) sum += mix(of(key), of(value));
    return mix(sum, of(reader.metatable(object)));
  }
  if (object.sort == Sort::kThread) {
    for (const lua::Frame& frame : reader.frames(object)) {
      sum = mix(sum + (has_code ? frame.position : 0), of(frame.function));
      add(frame.locals);
      add(frame.varargs);
      if (has_code) add(frame.temporaries);
    }
    return sum;
  }
  add(reader.upvalues(object));
  if (object.sort == Sort::kFunction) return mix(sum, has_code ? reader.code_hash(object) : 0);
  if (object.sort == Sort::kCClosure)
    return mix(sum, digest_of_pointer(side, reader.c_function(object)));
  const auto [address, size] = reader.memory(object);
  for (uint64_t at = 0; at + sizeof at <= std::min(size, kMostDigestedBytes); at += sizeof at) {
    const uint64_t word = walk_.worlds[side].read(address + at);
    if (is_address(side, word)) sum = mix(sum, digest_of_pointer(side, word));
  }
  return mix(sum, digest_of_bytes(side, address, size));
}

uint64_t NamesakePairer::digest_of_pointer(Side side, uint64_t pointer) {
  if (walk_.builds.program(side).holds(pointer))
    return side == kOriginal ? walk_.builds.translate(pointer).value_or(0) : pointer;
  if (const Part* part = firm_part_at(walk_, side, pointer)) {
    const uint64_t index =
        part->match != nullptr ? (pointer - part->at[side]) / part->match->size(side) : 0;
    return mix(part->at[kOriginal], index);
  }
  const std::optional<Block> block = walk_.worlds[side].blocks().at(pointer);
  return block ? digest_of_bytes(side, block->payload, block->size) : 0;
}

// Without addresses, or the zeros that a block is rounded up by.
uint64_t NamesakePairer::digest_of_bytes(Side side, uint64_t address, uint64_t size) const {
  const BytesView bytes = walk_.worlds[side].bytes(address, std::min(size, kMostDigestedBytes));
  uint64_t sum = 0;
  for (size_t at = 0; at < bytes.size(); at += sizeof sum) {
    uint64_t word = 0;
    bytes.copy(reinterpret_cast<char*>(&word), sizeof word, at);
    if (word != 0 && !is_address(side, word)) sum += mix(at, word);
  }
  return sum;
}

bool NamesakePairer::is_address(Side side, uint64_t word) const {
  return walk_.builds.program(side).holds(word) || walk_.worlds[side].has(word);
}

}  // namespace tickrec::types
