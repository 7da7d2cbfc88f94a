#include "game/marks/unrepeatable_stores.hpp"

#include <algorithm>
#include <array>

#include "game/loader/processor_readings.hpp"
#include "game/marks/entries.hpp"

namespace tickrec::marks {
namespace {

// A loop that tries rdrand again is shorter than this, even when it is not optimised.
constexpr size_t kMostRetryInstructions = 32;

// An offset from what a register holds now.
using Place = std::pair<Register, int64_t>;

// What is certain of a register or a word of memory.
struct Content {
  uint64_t source = 0;  // The instruction on whose reading it depends.
  std::optional<Place> points_to;
};

// Follows a run of instructions that can only be entered at its start.
class Tracker {
 public:
  // Returns the source of what the instruction writes, or 0.
  uint64_t follow(const Instruction& instruction) {
    const DataFlow& data = instruction.data;
    const std::optional<Place> place = place_of(data.memory);
    const Content result = result_of(instruction, place);
    if (data.writes_memory) store(place, data.memory_bytes, result);
    for (unsigned number = 0; number < kNoRegister; ++number) {
      const RegisterSet one = set_of(static_cast<Register>(number));
      if ((instruction.writes & one) != 0) registers_[number] = result;
      if ((data.reads_processor_into & one) != 0) registers_[number] = {instruction.address};
    }
    forget_places_from(instruction.writes);
    return result.source;
  }

  // Another path leads here, on which memory and these registers may have changed.
  void meet(RegisterSet changed) {
    memory_.clear();
    for (unsigned number = 0; number < kNoRegister; ++number) {
      if ((changed & set_of(static_cast<Register>(number))) != 0) registers_[number] = {};
    }
    forget_places_from(changed);
  }

 private:
  std::optional<Place> place_of(const Address& address) const {
    if (address.base == kNoRegister || address.index != kNoRegister) return std::nullopt;
    const Place base = registers_[address.base].points_to.value_or(Place{address.base, 0});
    return Place{base.first, base.second + address.offset};
  }

  Content result_of(const Instruction& instruction, const std::optional<Place>& place) const {
    const DataFlow& data = instruction.data;
    Content result;
    const auto take = [&](const Content& operand) {
      if (operand.source != 0) result.source = operand.source;
      if (data.kind == DataFlow::Kind::kCopy) result.points_to = operand.points_to;
    };
    if (data.kind == DataFlow::Kind::kOther) return result;
    for (unsigned number = 0; number < kNoRegister; ++number) {
      if ((data.operands & set_of(static_cast<Register>(number))) != 0) take(registers_[number]);
    }
    if (data.reads_memory && place && memory_.contains(*place)) take(memory_.at(*place));
    if (data.kind == DataFlow::Kind::kAddress) result.points_to = place;
    return result;
  }

  // Places that go by different registers may be the same.
  void store(const std::optional<Place>& place, uint16_t bytes, const Content& content) {
    constexpr int64_t kWordBytes = 8;
    std::erase_if(memory_, [&](const auto& word) {
      const auto& [base, offset] = word.first;
      return !place || base != place->first ||
             (offset < place->second + bytes && place->second < offset + kWordBytes);
    });
    if (place && (content.source != 0 || content.points_to)) memory_[*place] = content;
  }

  void forget_places_from(RegisterSet changed) {
    const auto is_stale = [&](const Place& place) { return (set_of(place.first) & changed) != 0; };
    const auto check = [&](Content& content) {
      if (content.points_to && is_stale(*content.points_to)) content.points_to.reset();
    };
    std::erase_if(memory_, [&](const auto& word) { return is_stale(word.first); });
    for (auto& [place, content] : memory_) check(content);
    for (Content& content : registers_) check(content);
  }

  std::array<Content, kNoRegister> registers_;
  std::map<Place, Content> memory_;
};

// For each instruction that is jumped to, the registers that may differ from those with which the
// one before it ends. At the head of a short, plain loop, those are only what the loop writes.
std::map<size_t, RegisterSet> changes_on_other_paths(const Code& code,
                                                     const std::vector<bool>& is_entry) {
  const std::vector<bool> is_jumped_to = with_jump_targets(code, is_entry);
  std::map<size_t, RegisterSet> changes;
  for (size_t index = 0; index < code.size(); ++index) {
    if (is_entry[index]) changes[index] = kEveryRegister;
    if (code[index].target == 0) continue;
    const size_t head = code.index_of(code[index].target);
    RegisterSet& changed = changes[head];
    if (index - head >= kMostRetryInstructions) changed = kEveryRegister;
    for (size_t inner = head; inner <= index && changed != kEveryRegister; ++inner) {
      const bool is_plain =
          code[inner].flow != Instruction::Flow::kCall && (inner == head || !is_jumped_to[inner]);
      changed |= is_plain ? code[inner].writes : kEveryRegister;
    }
  }
  return changes;
}

}  // namespace

std::map<size_t, uint64_t> find_unrepeatable_stores(const Code& code,
                                                    const std::vector<bool>& is_entry) {
  std::map<size_t, uint64_t> stores;
  const auto reads_processor = [](const Instruction& instruction) {
    return instruction.data.reads_processor_into != 0;
  };
  if (std::ranges::none_of(code, reads_processor)) return stores;
  const std::map<size_t, RegisterSet> changes = changes_on_other_paths(code, is_entry);
  Tracker tracker;
  for (size_t index = 0; index < code.size(); ++index) {
    const Instruction& instruction = code[index];
    if (const auto found = changes.find(index); found != changes.end()) tracker.meet(found->second);
    const uint64_t source = tracker.follow(instruction);
    if (source != 0 && instruction.store.kind == Store::Kind::kPlain &&
        instruction.store.bytes >= sizeof(game::processor_readings::Value)) {
      stores.emplace(index, source);
    }
    if (instruction.flow == Instruction::Flow::kCall || !instruction.goes_on()) tracker = {};
  }
  return stores;
}

}  // namespace tickrec::marks
