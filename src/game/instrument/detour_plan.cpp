#include "game/instrument/detour_plan.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"

namespace tickrec::marks {
namespace {

using Flow = Instruction::Flow;
using Role = DetourPlan::Role;

// Of instructions in a row. Keeping them leaves fewer gaps for the jumps of cramped entries.
constexpr size_t kMostKept = 10;

// It tries what runs fastest, and then makes room around each entry that found none.
class Planner {
 public:
  Planner(const Code& code, const Entries& entries, DetourPlan& plan)
      : code_(code),
        entries_(entries),
        plan_(plan),
        is_always_entry_(entries.is_entry),
        is_crowded_(code.size()) {}

  void plan() {
    for (const uint64_t function : code_.unfollowed()) leave_unmarked(code_.index_of(function));
    for (std::vector<size_t> failed; !(failed = lay_out()).empty();) {
      for (const size_t index : failed) make_room(index);
    }
  }

 private:
  // Returns the entries that found no room.
  std::vector<size_t> lay_out() {
    plan_.roles.assign(code_.size(), Role::kGone);
    plan_.gaps.clear();
    is_entry_ = is_always_entry_;
    is_taken_.assign(code_.segment().data.size(), true);  // What is no instruction is data.
    for (size_t index = 0; index < code_.size(); ++index)
      std::fill_n(taken(code_[index].address), code_[index].bytes.size(), plan_.is_unmarked[index]);
    for (size_t index = 0; index < code_.size(); ++index) give(index, role_of(index));

    std::vector<size_t> failed;
    for (size_t index = 0; index < code_.size(); ++index) {
      if (plan_.roles[index] == Role::kHop && !find_gap(index)) failed.push_back(index);
    }
    return failed;
  }

  Role role_of(size_t index) const {
    const bool has_room = room_at(index) >= kJumpBytes;
    if (plan_.is_unmarked[index]) {
      if (code_.function_around(index).first == index) return has_room ? Role::kJump : Role::kHop;
      return is_under_first_jump(index) ? Role::kGone : Role::kAsItIs;
    }
    if (is_kept_call(index)) return Role::kStays;
    if (!is_entry_[index]) return Role::kGone;
    if (has_room && !stays_until_it_leaves(index)) return Role::kJump;
    return can_stay(index) ? Role::kStays : Role::kHop;
  }

  void give(size_t index, Role role) {
    const Instruction& instruction = code_[index];
    plan_.roles[index] = role;
    const uint64_t bytes = role == Role::kJump    ? kJumpBytes
                           : role == Role::kHop   ? std::min(kShortJumpBytes, room_at(index))
                           : role == Role::kStays ? instruction.bytes.size()
                                                  : 0;
    std::fill_n(taken(instruction.address), bytes, true);
    if (role == Role::kStays && instruction.goes_on() && index + 1 < code_.size())
      is_entry_[index + 1] = true;
  }

  std::vector<bool>::iterator taken(uint64_t address) {
    return is_taken_.begin() + static_cast<ptrdiff_t>(address - code_.segment().address);
  }

  // Its copy marks the return address that its caller pushed.
  bool marks_its_call(size_t index) const {
    return code_.has_stacks_in_world() && entries_.is_callee[index];
  }

  bool is_kept_call(size_t index) const {
    return code_[index].flow == Flow::kCall && !moved_calls_.contains(index) &&
           !marks_its_call(index);
  }

  // The first instruction after `index` that needs its place, or that no jump there would cover.
  size_t end_of_room(size_t index) const {
    size_t next = index + 1;
    while (next < code_.size() && code_[next].address == code_[next - 1].end() &&
           code_[next].address - code_[index].address < kJumpBytes && !is_entry_[next] &&
           !is_kept_call(next)) {
      ++next;
    }
    return next;
  }

  bool is_under_first_jump(size_t index) const {
    return index < end_of_room(code_.function_around(index).first);
  }

  uint64_t room_at(size_t index) const {
    const Instruction& first = code_[index];
    if (first.flow == Flow::kCall && first.has_operand_on_stack)
      return 0;  // The copy cannot make it.
    return code_[end_of_room(index) - 1].end() - first.address;
  }

  bool can_stay(size_t index) const {
    const Instruction& instruction = code_[index];
    return instruction.store.kind == Store::Kind::kNone && !instruction.may_change_stacks &&
           (instruction.target == 0 || (kept_jumps_.contains(index) &&
                                        !plan_.is_unmarked[code_.index_of(instruction.target)])) &&
           (instruction.writes & set_of(kR11)) == 0 && !marks_its_call(index);
  }

  // Such as the loading of arguments between two calls, which is not worth two jumps.
  bool stays_until_it_leaves(size_t index) const {
    if (is_crowded_[index]) return false;
    for (const size_t end = std::min(code_.size(), index + kMostKept); index < end; ++index) {
      if (is_kept_call(index)) return true;
      if (!can_stay(index)) return false;
      if (!code_[index].goes_on()) return true;
    }
    return false;
  }

  bool find_gap(size_t index) {
    if (room_at(index) < kShortJumpBytes) return false;
    const ptrdiff_t from = taken(code_[index].address + kShortJumpBytes) - is_taken_.begin();
    const auto first = is_taken_.begin() + std::max<ptrdiff_t>(from + INT8_MIN, 0);
    const auto last = is_taken_.begin() +
                      std::min<ptrdiff_t>(from + INT8_MAX + kJumpBytes, std::ssize(is_taken_));
    const auto gap = std::search_n(first, last, kJumpBytes, false);
    if (gap == last) return false;
    std::fill_n(gap, kJumpBytes, true);
    plan_.gaps[index] = code_.segment().address + (gap - is_taken_.begin());
    return true;
  }

  void make_room(size_t index) {
    const Instruction& entry = code_[index];
    if (crowded_entries_.insert(index).second) {
      const size_t first = index - std::min<size_t>(index, -INT8_MIN);
      std::fill(is_crowded_.begin() + first,
                is_crowded_.begin() + std::min(code_.size(), index + INT8_MAX), true);
      return;
    }
    if (entry.target != 0 && entry.flow != Flow::kCall && kept_jumps_.insert(index).second) {
      is_always_entry_[code_.index_of(entry.target)] = true;
      return;
    }
    if (const size_t next = end_of_room(index);
        next < code_.size() && is_kept_call(next) && !code_[next].has_operand_on_stack) {
      moved_calls_.insert(next);
      return;
    }
    if (!hopeless_entries_.insert(index).second)
      fail(Cause::kRefused, "its code at {:#x} has no room for a jump", entry.address);
    leave_unmarked(index);
  }

  void leave_unmarked(size_t inside) {
    const auto [first, end] = code_.function_around(inside);
    for (size_t index = first; index < end; ++index) {
      if (index > first && entries_.known_elsewhere.contains(index))
        fail(Cause::kRefused, "its code at {:#x} can be entered unmarked", code_[index].address);
      plan_.is_unmarked[index] = true;
      if (code_[index].flow == Flow::kUnknown) {  // What follows it may call anything.
        std::transform(entries_.is_callee.begin(), entries_.is_callee.end(),
                       is_always_entry_.begin(), is_always_entry_.begin(), std::logical_or());
      }
      if (code_[index].target != 0) is_always_entry_[code_.index_of(code_[index].target)] = true;
    }
    if (end < code_.size() && code_[end - 1].goes_on()) is_always_entry_[end] = true;
  }

  const Code& code_;
  const Entries& entries_;
  DetourPlan& plan_;

  // What earlier tries have decided.
  std::vector<bool> is_always_entry_;
  std::vector<bool> is_crowded_;  // Gaps are short there, so nothing stays for the sake of speed.
  std::set<size_t> crowded_entries_, kept_jumps_, moved_calls_, hopeless_entries_;

  // Of this try.
  std::vector<bool> is_entry_;
  std::vector<bool> is_taken_;  // For each byte.
};

}  // namespace

DetourPlan::DetourPlan(const Code& code, const Entries& entries) : is_unmarked(code.size()) {
  Planner(code, entries, *this).plan();
}

}  // namespace tickrec::marks
