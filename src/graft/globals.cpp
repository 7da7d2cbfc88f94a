#include "graft/globals.hpp"

#include <set>

namespace tickrec::graft {
namespace {

// Such as the state of rand(), which a build has only if it calls that.
bool is_librarys(const elf::Symbol& global) {
  return types::is_tools_own(global) || global.name == ingame::kThreadLocalsSymbol;
}

bool has_same_runtime(const Placement& placement) {
  const elf::Symbol* const function =
      placement.patch().file().symbol_named("tickrec_carry_out_call");
  const auto id =
      function != nullptr ? placement.patch().piece_at(function->address) : std::nullopt;
  return id && !placement.is_changed(*id);
}

void check_homeless(const Placement& placement, const Changes& changes, PieceId id, bool afresh,
                    Findings& findings) {
  const Patch& patch = placement.patch();
  const std::vector<const elf::Symbol*> symbols = patch.symbols_of(id);
  for (const elf::Symbol* global : symbols) {
    const elf::Symbol* const old = placement.counterparts().of(*global);
    if (old == nullptr || old->address < ingame::kGlobalsAddress) continue;
    const std::string name = patch.program().path_of(*global);
    findings.obstacles.push_back(
        {Reason::kLayout, name,
         old->size != global->size
             ? fmt::format("the global {} had {} bytes, and has {} in the patch", name, old->size,
                           global->size)
             : fmt::format("the patch lays out {} and the globals beside it in another way", name),
         kKeepDeclarations});
    return;
  }

  const std::string name =
      symbols.empty() ? "with no name" : patch.program().path_of(*symbols.front());
  // Each file that includes <iostream> has one, with nothing in it.
  if (!symbols.empty() && symbols.front()->name.starts_with("_ZStL8__ioinit")) return;
  if (!symbols.empty() && types::is_guard(*symbols.front())) return;  // Its static speaks for it.
  findings.new_globals.push_back(name);
  if (std::ranges::any_of(patch.users_of(id),
                          [&](PieceId user) { return changes.is_only_for_set_up(user); })) {
    findings.obstacles.push_back(
        {Reason::kNewGlobal, name,
         fmt::format("the patch adds the global {}, and sets it up as the world is created", name),
         "Give it a constant first value or make it a function's static, and add --afresh."});
  } else if (!symbols.empty() && is_librarys(*symbols.front())) {
    if (has_same_runtime(placement)) return;
    findings.obstacles.push_back(
        {Reason::kBuild, name,
         fmt::format("the patch's runtime keeps {} in the world, and the recorded build's does not",
                     name),
         "Use `tickrec rebase` to move the mark to an unfixed build that has it too."});
  } else if (!afresh) {
    findings.obstacles.push_back({Reason::kNewGlobal, name,
                                  fmt::format("the patch adds the global {}", name),
                                  "Add --afresh to start it at its first value."});
  }
}

// The world has them in blocks of one size, which are filled as they are first used.
void check_thread_locals(const Placement& placement, Findings& findings) {
  const Build& recorded = placement.recorded();
  const Patch& patch = placement.patch();
  if (patch.program().definition().owns_its_memory) return;
  const auto layout_of = [](const Build& build) {
    std::set<std::tuple<std::string, uint64_t, uint64_t>> layout;
    for (const elf::Symbol* variable : build.symbols_in(0, ingame::kLibraryAddress))
      layout.emplace(types::path_name(*variable), variable->address, variable->size);
    return layout;
  };
  const Elf64_Phdr before = recorded.segment(PT_TLS), after = patch.segment(PT_TLS);
  const std::optional<PieceId> values = patch.piece_at(after.p_vaddr);
  if (layout_of(recorded) != layout_of(patch) || before.p_memsz != after.p_memsz ||
      before.p_align != after.p_align) {
    findings.obstacles.push_back(
        {Reason::kLayout, "thread_local",
         "the patch has other thread_local variables, or lays them out in another way",
         kKeepDeclarations});
  } else if (before.p_filesz != after.p_filesz ||
             (after.p_filesz > 0 && !(values && placement.is_same(*values, before.p_vaddr)))) {
    findings.obstacles.push_back({Reason::kSetUp, "thread_local",
                                  "the patch gives a thread_local variable another first value",
                                  other_set_up().advice});
  }
}

}  // namespace

void check_globals(const Placement& placement, const Changes& changes, bool afresh,
                   Findings& findings) {
  const Patch& patch = placement.patch();
  for (PieceId id = 0; id < patch.piece_count(); ++id) {
    if (patch.region(id) != Region::kWorld || !placement.is_changed(id)) continue;
    if (placement.home(id) == 0) {
      check_homeless(placement, changes, id, afresh, findings);
      continue;
    }
    const std::string name = patch.program().path_of(*patch.symbols_of(id).at(0));
    findings.obstacles.push_back({Reason::kSetUp, name,
                                  fmt::format("the patch gives {} another first value", name),
                                  other_set_up().advice});
  }
  // A compiler also drops one that the patch no longer writes, and takes it for its first value.
  const types::Program& recorded = placement.recorded().program();
  for (const elf::Symbol& global : recorded.globals()) {
    const elf::Symbol* const patched = placement.counterparts().of(global);
    if (placement.kept().overlaps(global.address) || types::is_guard(global) ||
        (patched != nullptr && patched->address >= ingame::kGlobalsAddress))
      continue;
    const std::string name = recorded.path_of(global);
    findings.if_written.push_back(
        {global.address,
         global.size,
         {Reason::kLayout, name,
          fmt::format("the world has a value in {}, which is no variable of the patch", name),
          kKeepDeclarations}});
  }
  check_thread_locals(placement, findings);
}

}  // namespace tickrec::graft
