#include "graft/table_orders.hpp"

#include <set>

#include "graft/outline.hpp"
#include "state/types/frame_tables.hpp"
#include "state/types/orderings.hpp"

namespace tickrec::graft {
namespace {

using types::Type;

struct Table {
  const Type* type;
  std::string name;  // Of a field or a global that has one.
};

// Those in a record or a global that run the game's own code, by that code's and their keys' names.
std::map<std::string, Table> tables_of(const types::Program& program) {
  std::vector<Table> next;
  for (const auto& [name, record] : program.types().records()) next.push_back({record, name});
  for (const elf::Symbol& symbol : program.globals()) {
    if (const auto* global = program.types().global(symbol))
      next.push_back({global->type, types::path_name(symbol)});
  }
  std::map<std::string, Table> tables;
  for (std::set<const Type*> seen{nullptr}; !next.empty();) {
    const auto [type, name] = std::move(next.back());
    next.pop_back();
    if (!seen.insert(type).second) continue;
    if (type->own_ordering != 0 && type->element != nullptr)
      tables.emplace(
          fmt::format("{} by {}",
                      type->key().name.empty() ? describe(type->key()) : type->key().name,
                      type->ordering),
          Table{type, name});
    next.push_back({type->element, name});
    for (const types::Field& field : type->fields) next.push_back({field.type, field.name});
  }
  return tables;
}

// A comparison of one instruction can leave no trace in the debug information. The searches of a
// tree that it is inlined into do.
void add_searches(Dwarf_Die entry, const Type& table, Disassembly& code,
                  std::vector<Passage>& copies, int depth = 0) {
  using namespace types::dwarf;
  const std::string_view name = types::dwarf::name_of(entry), key = table.key().name;
  if (name.starts_with("_M_get_insert_") || name == "_M_lower_bound") {
    const std::string_view whole = linkage_name_of(origin_of(entry));
    if (whole.find(table.ordering) == whole.npos ||
        whole.find(key.substr(key.rfind(':') + 1)) == whole.npos)
      return;
    Passage copy;
    Dwarf_Addr base = 0, begin = 0, end = 0;
    for (ptrdiff_t next = 0; (next = dwarf_ranges(&entry, next, &base, &begin, &end)) > 0;)
      std::ranges::copy(code.between(begin, end), std::back_inserter(copy));
    if (!copy.empty()) copies.push_back(std::move(copy));
  } else if (depth < kDeepestNesting) {
    for_each_child(entry,
                   [&](Dwarf_Die child) { add_searches(child, table, code, copies, depth + 1); });
  }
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
  if (!copies.empty()) return copies;
  for (const Dwarf_Die unit : index.units) add_searches(unit, table, code, copies);
  return copies;
}

bool calls_by_pointer(const Patch& patch, const Passage& copy) {
  return std::ranges::any_of(copy, [&](const Instruction* one) {
    return (one->id == X86_INS_CALL || one->id == X86_INS_JMP) && one->target == 0 &&
           operands_of(patch, *one).empty();
  });
}

// Any function that gives a result, and that the world points to, may be the one that it calls.
void suspect_held_functions(const Placement& placement, const Changes& changes,
                            const types::DebugIndex& index, const Obstacle& obstacle,
                            Findings& findings) {
  for (const auto& [address, function] : index.functions) {
    const std::optional<PieceId> id = placement.patch().piece_at(address);
    if (!id || !changes.affect(*id) || !types::dwarf::type_of(function)) continue;
    const auto entry = placement.entries().find(address);
    const uint64_t old = entry != placement.entries().end() ? entry->second : placement.home(*id);
    if (old != 0) findings.if_pointed_to.push_back({old, 1, obstacle});
  }
}

void check_against(const std::map<std::string, Table>& before, const types::DebugIndex& index,
                   const Placement& placement, const Changes& changes, Findings& findings) {
  const Patch& patch = placement.patch();
  Disassembly code(patch);
  for (const auto& [kind, named] : tables_of(patch.program())) {
    const auto& [table, name] = named;
    if (!before.contains(kind)) continue;
    const std::vector<Passage> copies = copies_of_ordering(index, code, *table);
    const Obstacle obstacle{
        Reason::kLayout, name,
        fmt::format("the patch may change the code that orders or hashes the keys of {}", name),
        "Leave that code as it was, or use `tickrec rebase` to move the mark to an unfixed build "
        "that has the new one."};
    if (table->ordering == "function" || std::ranges::any_of(copies, [&](const Passage& copy) {
          return calls_by_pointer(patch, copy);
        }))
      suspect_held_functions(placement, changes, index, obstacle, findings);
    const auto is_unchanged = [&](const Passage& copy) {
      const std::optional<PieceId> function = patch.piece_at(copy.front()->address);
      return function && !placement.is_changed(*function) &&
             uses_nothing_changed(placement, changes, copy);
    };
    if (std::ranges::any_of(copies, is_unchanged)) continue;
    // Every copy is in a function that the patch changes, so each must be like one of the old.
    Disassembly old_code(placement.recorded());
    const std::vector<Passage> old_copies = copies_of_ordering(
        types::DebugIndex(placement.recorded().file()), old_code, *before.at(kind).type);
    if (!copies.empty() &&
        std::ranges::equal(old_copies, copies, [&](const Passage& old, const Passage& copy) {
          return are_same(placement, old, copy) && uses_nothing_changed(placement, changes, copy);
        }))
      continue;
    findings.obstacles.push_back(obstacle);
  }
}

}  // namespace

void check_table_orders(const Placement& placement, const Changes& changes, Findings& findings) {
  const auto before = tables_of(placement.recorded().program());
  if (before.empty()) return;
  const auto check = [&](const types::DebugIndex& index) {
    check_against(before, index, placement, changes, findings);
  };
  const types::Program& patched = placement.patch().program();
  const types::FrameTables* const frames = patched.types().frames();  // They keep an index.
  frames != nullptr ? frames->with_index(check) : check(types::DebugIndex(patched.file()));
}

}  // namespace tickrec::graft
