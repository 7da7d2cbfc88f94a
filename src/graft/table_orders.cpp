#include "graft/table_orders.hpp"

#include <set>

#include "graft/passages.hpp"
#include "state/types/orderings.hpp"

namespace tickrec::graft {
namespace {

using types::Type;

// Those in a record or a global that run the game's own code, by that code's and their keys' names.
std::map<std::string, const Type*> tables_of(const types::Program& program) {
  std::vector<const Type*> next;
  for (const auto& [name, record] : program.types().records()) next.push_back(record);
  for (const elf::Symbol& symbol : program.globals()) {
    if (const auto* global = program.types().global(symbol)) next.push_back(global->type);
  }
  std::map<std::string, const Type*> tables;
  for (std::set<const Type*> seen{nullptr}; !next.empty();) {
    const Type* const type = next.back();
    next.pop_back();
    if (!seen.insert(type).second) continue;
    if (type->own_ordering != 0 && type->element != nullptr)
      tables.emplace(
          fmt::format("{} by {}",
                      type->key().name.empty() ? describe(type->key()) : type->key().name,
                      type->ordering),
          type);
    next.push_back(type->element);
    for (const types::Field& field : type->fields) next.push_back(field.type);
  }
  return tables;
}

// Wherever the compiler has inlined it.
std::vector<Passage> copies_of_ordering(const types::DebugIndex& index, Disassembly& code,
                                        const Type& table) {
  constexpr size_t kMostCopies = 256, kMostBytesToBranch = 64;
  std::vector<Passage> copies;
  has_copy_of_ordering(index, table, [&](const types::CodeRanges& ranges) {
    Passage copy;
    for (const auto& [begin, end] : ranges) {
      std::ranges::copy(code.between(begin, end), std::back_inserter(copy));
      // Which way it orders may show only in its caller's branch.
      for (uint64_t next = end; next - end < kMostBytesToBranch; next = copy.back()->end) {
        if (copy.emplace_back(&code.at(next))->flow != Instruction::Flow::kNext) break;
      }
    }
    if (!copy.empty()) copies.push_back(std::move(copy));
    return copies.size() == kMostCopies;
  });
  return copies;
}

}  // namespace

void check_table_orders(const Placement& placement, const Changes& changes, Findings& findings) {
  const Patch& patch = placement.patch();
  const auto before = tables_of(placement.recorded().program());
  if (before.empty()) return;
  const types::DebugIndex index(patch.file());
  Disassembly code(patch);
  for (const auto& [name, table] : tables_of(patch.program())) {
    if (!before.contains(name)) continue;
    const std::vector<Passage> copies = copies_of_ordering(index, code, *table);
    const auto is_unchanged = [&](const Passage& copy) {
      const std::optional<PieceId> function = patch.piece_at(copy.front()->address);
      return function && !placement.is_changed(*function) &&
             uses_nothing_changed(placement, changes, copy);
    };
    if (std::ranges::any_of(copies, is_unchanged)) continue;
    // Every copy is in a function that the patch changes, so each must be like one of the old.
    Disassembly old_code(placement.recorded());
    const std::vector<Passage> old_copies = copies_of_ordering(
        types::DebugIndex(placement.recorded().file()), old_code, *before.at(name));
    if (!copies.empty() &&
        std::ranges::equal(old_copies, copies, [&](const Passage& old, const Passage& copy) {
          return are_same(placement, old, copy) && uses_nothing_changed(placement, changes, copy);
        }))
      continue;
    findings.obstacles.push_back(
        {Reason::kLayout, name,
         fmt::format(
             "the patch may change the code that orders or hashes the keys of a table of {}", name),
         "Leave that code as it was, or use `tickrec rebase` to move the mark to an unfixed build "
         "that has the new one."});
  }
}

}  // namespace tickrec::graft
