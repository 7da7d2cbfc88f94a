#include "state/types/reachability.hpp"

#include <fmt/format.h>

#include <utility>

#include "state/types/address_search.hpp"
#include "state/types/fingerprint.hpp"

namespace tickrec::types {
namespace {

using ingame::kGlobalsAddress;
using ingame::kPageBytes;
using ingame::kWorldAddress;
using ingame::WorldHeader;

constexpr uint64_t kWordBytes = 8;
constexpr uint64_t kLineBytes = 64;  // A step's changes come as whole lines.
// As many arenas as a world has pages. It ends a damaged list.
constexpr uint64_t kMostRecords = (ingame::kWorldLimitAddress - kWorldAddress) / kPageBytes;
// A std::string is a pointer to its text, a length, and then the text itself if that is short.
constexpr uint64_t kStringBytes = 32, kShortTextBytes = 16;

// The innermost part of a value that has this byte. Its type is null for padding.
Run part_at(const Run& value, uint64_t address) {
  const Type& type = *value.type;
  const uint64_t offset = address - value.address;
  if (type.kind == Kind::kArray && !type.is_storage())
    return part_at({type.element, address - offset % type.element->size}, address);
  if (type.kind != Kind::kStruct || type.is_partial || type.fields.empty()) return value;
  for (const Field& field : type.fields) {
    if (offset - field.offset < field.type->size)
      return part_at({field.type, value.address + field.offset}, address);
  }
  return {};
}

}  // namespace

// A float, padding or a short text, whatever it looks like.
bool Reachability::is_data(uint64_t address) const {
  const std::optional<Run> value = value_at_(address);
  if (!value) return false;
  const Run part = part_at(*value, address);
  return part.type == nullptr || part.type->kind == Kind::kFloat ||
         (part.type->kind == Kind::kString && address >= part.end() - kShortTextBytes);
}

bool Reachability::is_text(const Block& block) const {
  return any_pointer_to({block.payload, 1}, [&](uint64_t address) {
    const std::optional<Run> value = value_at_(address);
    const Run part = value ? part_at(*value, address) : Run();
    return part.type != nullptr && part.type->kind == Kind::kString &&
           address == part.end() - kStringBytes;
  });
}

// Most of a large world is free memory, or maps and the like.
void Reachability::note_everything(const std::function<bool(uint64_t page)>& is_followed) {
  pointers_ = {};
  lines_.clear();
  uint64_t done = world_.header().heap_begin;
  note_change(kWorldAddress, done);
  for (const Block& block : world_.blocks().all()) {
    for (uint64_t page = std::max(done, block.payload / kPageBytes * kPageBytes);
         page < block.end(); done = page += kPageBytes) {
      if (page < block.payload || page + kPageBytes > block.end() || !is_followed(page))
        note_change(page, page + kPageBytes);
    }
  }
}

void Reachability::note_change(uint64_t begin, uint64_t end) {
  if (!answers_.empty()) answers_ = {};
  // The header's pointers are the runtime's own.
  begin = std::max(begin / kLineBytes * kLineBytes, kGlobalsAddress);
  end = std::min(ingame::round_up(end, kLineBytes), kWorldAddress + world_.world().size());
  lines_.resize(world_.world().size() / kPageBytes + 1);
  for (uint64_t next = 0; begin < end; begin = next) {
    next = std::min(ingame::round_up(begin + 1, kPageBytes), end);
    std::vector<Line>& lines = lines_[(begin - kWorldAddress) / kPageBytes];
    if (lines.empty()) {
      for_each_possible_address(world_.bytes(begin, next - begin),
                                [&](size_t) { lines.resize(kPageBytes / kLineBytes); });
    }
    for (uint64_t at = begin; at < next && !lines.empty(); at += kLineBytes)
      note_line(at, lines[at % kPageBytes / kLineBytes]);
  }
}

// Most writes leave a line's pointers as they were.
void Reachability::note_line(uint64_t address, Line& line) {
  const auto words = world_.read<std::array<uint64_t, kLineBytes / kWordBytes>>(address);
  uint64_t hash = 0;
  for (size_t i = 0; i < words.size(); ++i) {
    if (world_.has(words[i])) hash = mix(hash + i, words[i]);
  }
  if (std::exchange(line.hash, hash) == hash) return;
  ++line.version;
  for (size_t i = 0; i < words.size(); ++i) {
    if (!world_.has(words[i])) continue;
    const auto word = static_cast<uint32_t>((address - kWorldAddress) / kWordBytes + i);
    pointers_.add(words[i], 1, {word, line.version},
                  [this](Pointer pointer) { return is_current(pointer); });
  }
}

bool Reachability::is_current(Pointer pointer) const {
  const uint64_t offset = pointer.word * kWordBytes;
  return lines_[offset / kPageBytes][offset % kPageBytes / kLineBytes].version == pointer.version;
}

bool Reachability::any_pointer_to(const Block& block,
                                  const std::function<bool(uint64_t)>& holds) const {
  return pointers_.any_of(block.payload, block.size, [&](Pointer pointer) {
    return is_current(pointer) && holds(kWorldAddress + pointer.word * kWordBytes);
  });
}

// A vector keeps the pointers that it once held beyond its end. It is known by its three words.
bool Reachability::is_spare_capacity(const Block& block, uint64_t address) const {
  return any_pointer_to({block.payload, 1}, [&](uint64_t vector) {
    if (!world_.has(vector, 3 * kWordBytes)) return false;
    const auto [begin, end, capacity] = world_.read<std::array<uint64_t, 3>>(vector);
    return begin <= end && end <= address && address < capacity && block.is_for(capacity - begin);
  });
}

// The runtime lists what mmap() and getenv() have given. Each record starts with the next. The game
// never sees those of mmap(), so they lead nowhere.
bool Reachability::is_runtimes_record(const Block& block) const {
  for (const uint64_t list : {offsetof(WorldHeader, arenas), offsetof(WorldHeader, variables)}) {
    uint64_t record = world_.read(kWorldAddress + list);
    for (uint64_t i = 0; i < kMostRecords && world_.has(record, kWordBytes); ++i) {
      if (record == block.payload) return true;
      record = world_.read(record);
    }
  }
  return false;
}

bool Reachability::is_reached(const Block& block) {
  return is_known_(block.payload, block.size) || has_way_to(block) || is_runtimes_record(block);
}

bool Reachability::has_way_to(const Block& block) {
  if (const auto known = answers_.find(block.payload); known != answers_.end())
    return known->second;

  struct Visit {
    Block block;
    size_t leads_to;  // The visit whose block this one points to.
  };
  const uint64_t heap_begin = world_.read(kWorldAddress + offsetof(WorldHeader, heap_begin));
  std::vector<Visit> visits{{block, 0}};
  answers_[block.payload] = false;
  for (size_t i = 0; i < visits.size(); ++i) {
    const bool is_found = any_pointer_to(Block(visits[i].block), [&](uint64_t address) {
      if (address < heap_begin || is_known_(address, kWordBytes)) return !is_data(address);
      const std::optional<Block> holder = world_.blocks().target_of(address);
      if (!holder || is_spare_capacity(*holder, address) || is_text(*holder)) return false;
      if (is_known_(holder->payload, holder->size)) return true;
      const auto [answer, is_new] = answers_.try_emplace(holder->payload, false);
      if (is_new) visits.push_back({*holder, i});
      return answer->second;
    });
    if (!is_found) continue;
    // Only those on the way are settled.
    for (const Visit& visit : visits) answers_.erase(visit.block.payload);
    for (; i != 0; i = visits[i].leads_to) answers_[visits[i].block.payload] = true;
    return answers_[block.payload] = true;
  }
  return false;
}

std::string describe_unreached(const Block& block) {
  return fmt::format("a block of {} bytes that no pointer leads to", block.size);
}

}  // namespace tickrec::types
