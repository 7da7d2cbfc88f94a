#include "graft/globals.hpp"

#include <set>

namespace tickrec::graft {
namespace {

bool has_same_runtime(const Placement& placement) {
  const elf::Symbol* const function =
      placement.patch().file().symbol_named("tickrec_carry_out_call");
  const auto id =
      function != nullptr ? placement.patch().piece_at(function->address) : std::nullopt;
  const elf::Symbol* const old = id ? placement.counterparts().of(*function) : nullptr;
  return old != nullptr && placement.has_same_bytes(*id, old->address);
}

Obstacle new_global(const std::string& name) {
  return {Reason::kNewGlobal, name, fmt::format("the patch adds the global {}", name),
          "Add --afresh to start it at its first value."};
}

// Such an engine's globals are outside its world, and it constructs them in every process.
void check_engines_globals(const Placement& placement, bool afresh, Findings& findings) {
  const Patch& patch = placement.patch();
  for (const auto& [name, global] : patch.program().named_globals()) {
    const std::optional<PieceId> id = patch.piece_at(global->address);
    if (!id || patch.region(*id) != Region::kOutside || placement.home(*id) != 0 ||
        placement.counterparts().of(*global) != nullptr ||
        patch.program().types().global(*global)->is_const)
      continue;
    findings.new_globals.push_back(name);
    if (!afresh) findings.obstacles.push_back(new_global(name));
  }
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

  const std::string name = patch.program().path_of(*symbols.front());
  // Each file that includes <iostream> has one, with nothing in it.
  if (symbols.front()->name.starts_with("_ZStL8__ioinit")) return;
  if (types::is_guard(*symbols.front())) return;  // Its static speaks for it.
  findings.new_globals.push_back(name);
  if (std::ranges::any_of(patch.users_of(id),
                          [&](PieceId user) { return changes.is_only_for_set_up(user); })) {
    findings.obstacles.push_back(
        {Reason::kNewGlobal, name,
         fmt::format("the patch adds the global {}, and sets it up as the world is created", name),
         "Give it a constant first value or make it a function's static, and add --afresh."});
  } else if (symbols.front()->name == types::kRandSymbol && !afresh) {
    findings.obstacles.push_back(
        new_global("that rand() keeps"));  // It lacks the patch's earlier draws.
  } else if (types::is_librarys(*symbols.front())) {
    if (has_same_runtime(placement)) return;
    findings.obstacles.push_back(
        {Reason::kBuild, name,
         fmt::format("the patch's runtime keeps {} in the world, and the recorded build's does not",
                     name),
         "Use `tickrec rebase` to move the mark to an unfixed build that has it too."});
  } else if (!afresh) {
    findings.obstacles.push_back(new_global(name));
  }
}

// The world has them in blocks of one size, which are filled as they are first used.
void check_thread_locals(const Placement& placement, Findings& findings) {
  const Build& recorded = placement.recorded();
  const Patch& patch = placement.patch();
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
  if (patch.program().definition().owns_its_memory)
    return check_engines_globals(placement, afresh, findings);
  for (PieceId id = 0; id < patch.piece_count(); ++id) {
    if (patch.region(id) != Region::kWorld || !placement.is_changed(id)) continue;
    // What has no name is no variable. GCC puts each std::source_location among the globals.
    if (patch.symbols_of(id).empty()) continue;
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
