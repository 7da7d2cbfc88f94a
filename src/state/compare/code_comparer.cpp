#include "state/compare/code_comparer.hpp"

#include <algorithm>

#include "game/elf/operands.hpp"

namespace tickrec::types {
namespace {

constexpr uint64_t kOffsetBytes = sizeof(int32_t);
// Of a constant that no symbol names, and so has no size. Fewer would miss a change to a double.
constexpr uint64_t kUnnamedBytes = 8;

// Calls and jumps with 32-bit offsets, and other bytes that look like them.
void for_each_possible_branch(const elf::Segment& code,
                              const std::function<void(elf::Operand)>& visit) {
  const BytesView bytes = code.data;
  for (size_t at = 1; at + kOffsetBytes <= bytes.size(); ++at) {
    const auto opcode = static_cast<uint8_t>(bytes[at - 1]);
    const bool is_conditional = at > 1 && bytes[at - 2] == '\x0f' && (opcode & 0xf0) == 0x80;
    if (opcode != 0xe8 && opcode != 0xe9 && !is_conditional) continue;
    const BytesView offset = bytes.substr(at, kOffsetBytes);
    visit({offset, code.address + at + kOffsetBytes + ByteReader(offset).fixed<int32_t>()});
  }
}

// The standard library's, operator new and delete, the unwinder's or tickrec's.
bool is_librarys(const elf::Symbol& function) {
  constexpr std::array kPrefixes{"_ZS", "_ZNS", "_ZNKS", "_ZN9__gnu_cxx", "_Zn", "_Zd", "_Unwind_"};
  return is_tools_own(function) || std::ranges::any_of(kPrefixes, [&](const char* prefix) {
           return function.name.starts_with(prefix);
         });
}

enum class Reach : uint8_t {
  kEverything,
  kOwnCode,  // No library's functions, and no data: a table of jumps differs wherever code moves.
};

// Compares functions byte for byte, but for the distances to what they name.
class CodeComparer {
 public:
  CodeComparer(BuildPair& builds, const std::set<const elf::Symbol*>& replaced, Reach reach)
      : builds_(builds), replaced_(replaced), reach_(reach) {}

  // The whole of each function that has one of these ranges, and what the ranges call.
  bool is_unchanged(const CodeRanges& ranges) {
    return std::ranges::all_of(ranges, [&](const auto& range) {
      const elf::Symbol* function = file(kOriginal).symbol_at(range.first);
      return function != nullptr && is_unchanged(*function, ranges);
    });
  }

  // With what its `followed` ranges call.
  bool is_unchanged(const elf::Symbol& function, const CodeRanges& followed) {
    const elf::Symbol* patched = builds_.relocation().counterpart(function);
    return patched != nullptr && is_same(function, *patched, followed);
  }

  bool is_same(const elf::Symbol& function, const elf::Symbol& patched,
               const CodeRanges& followed) {
    // An operand is found by the four bytes before it, and the first instruction may have fewer.
    const Bytes no_operations(2, '\x90');
    const Bytes ours = no_operations + Bytes(bytes_of(kOriginal, function.address, function.size));
    const elf::Segment code{.address = function.address - no_operations.size(), .data = ours};
    Bytes theirs = no_operations + Bytes(bytes_of(kPatched, patched.address, patched.size));
    if (theirs.size() != code.data.size()) return false;
    bool agrees = true;
    const auto compare = [&](const elf::Operand& operand, bool is_branch) {
      const elf::Symbol* named = file(kOriginal).symbol_at(operand.target);
      if (named == &function || (named == nullptr && file(kOriginal).from(operand.target).empty()))
        return;
      const uint64_t at = operand.offset.data() - code.data.data();
      const int64_t further = int64_t{ByteReader(BytesView(theirs).substr(at)).fixed<int32_t>()} -
                              ByteReader(operand.offset).fixed<int32_t>();
      const uint64_t target = operand.target + (patched.address - function.address) + further;
      const bool is_followed = std::ranges::any_of(followed, [&](const auto& range) {
        return code.address + at - range.first < range.second - range.first;
      });
      if (is_same_target({operand.target, target}, is_branch, operand.is_lea, is_followed)) {
        operand.offset.copy(&theirs[at], kOffsetBytes);
      } else if (is_real(operand.target, is_branch)) {
        agrees = false;
      }
    };
    elf::for_each_possible_operand(code, [&](elf::Operand operand) { compare(operand, false); });
    for_each_possible_branch(code, [&](elf::Operand operand) { compare(operand, true); });
    return agrees && theirs == code.data;
  }

 private:
  const elf::File& file(Side side) const { return builds_.program(side).file(); }
  BytesView bytes_of(Side side, uint64_t address, uint64_t size) const {
    return file(side).from(address).substr(0, size);
  }

  // Other bytes that look like an offset are left to be compared as they are.
  bool is_real(uint64_t target, bool is_branch) const {
    const elf::Symbol* named = file(kOriginal).symbol_at(target);
    if (named != nullptr && named->kind == elf::Symbol::Kind::kFunction)
      return named->address == target;
    if (reach_ == Reach::kOwnCode) return false;
    const auto is_in_code = [&](const elf::Segment& segment) {
      return segment.is_code && target - segment.address < segment.data.size();
    };
    return !is_branch && std::ranges::none_of(file(kOriginal).segments(), is_in_code);
  }

  bool is_same_target(Both<uint64_t> targets, bool is_branch, bool is_lea, bool is_followed) {
    const auto have_same_bytes = [&](Both<uint64_t> at, uint64_t size) {
      return bytes_of(kOriginal, at[kOriginal], size) == bytes_of(kPatched, at[kPatched], size);
    };
    const elf::Symbol* ours = file(kOriginal).symbol_at(targets[kOriginal]);
    if (ours == nullptr) {
      if (is_branch) return file(kPatched).symbol_at(targets[kPatched]) == nullptr;  // The PLT.
      if (reach_ == Reach::kOwnCode) return !file(kPatched).from(targets[kPatched]).empty();
      const auto text = builds_.program(kOriginal).literal_at(targets[kOriginal]);
      const bool is_text = is_lea && text && !text->empty();
      return have_same_bytes(targets, is_text ? text->size() + 1 : kUnnamedBytes);
    }
    const elf::Symbol* theirs = builds_.relocation().counterpart(*ours);
    if (theirs == nullptr ||
        targets[kPatched] - theirs->address != targets[kOriginal] - ours->address)
      return false;
    if (ours->kind == elf::Symbol::Kind::kFunction)
      return !is_followed || ours->source == elf::kGatesSymbol ||
             (reach_ == Reach::kOwnCode && is_librarys(*ours)) || is_wholly_unchanged(*ours);
    if (reach_ == Reach::kOwnCode) return true;
    if (ours->address >= ingame::kRuntimeAddress) return !replaced_.contains(ours);
    if (ours->name.starts_with("_ZT")) return true;  // A vtable or a type's name: only pointers.
    return ours->size == theirs->size &&
           have_same_bytes({ours->address, theirs->address}, ours->size);
  }

  bool is_wholly_unchanged(const elf::Symbol& function) {
    return !met_.insert(&function).second ||
           is_unchanged(function, {{function.address, function.address + function.size}});
  }

  BuildPair& builds_;
  const std::set<const elf::Symbol*>& replaced_;
  const Reach reach_;
  std::set<const elf::Symbol*> met_;
};

}  // namespace

bool is_code_unchanged(BuildPair& builds, const CodeRanges& ranges,
                       const std::set<const elf::Symbol*>& replaced) {
  return CodeComparer(builds, replaced, Reach::kEverything).is_unchanged(ranges);
}

bool is_function_unchanged(BuildPair& builds, uint64_t address) {
  const elf::Symbol* function = builds.program(kOriginal).file().symbol_at(address);
  return function != nullptr && CodeComparer(builds, {}, Reach::kOwnCode)
                                    .is_unchanged({{address, function->address + function->size}});
}

bool have_same_body(BuildPair& builds, const elf::Symbol& original, const elf::Symbol& patched) {
  const std::set<const elf::Symbol*> none;
  return CodeComparer(builds, none, Reach::kEverything).is_same(original, patched, {});
}

bool is_body_unchanged(BuildPair& builds, const elf::Symbol& function) {
  return CodeComparer(builds, {}, Reach::kOwnCode).is_unchanged(function, {});
}

}  // namespace tickrec::types
