#pragma once

#include "state/compare/lambdas.hpp"
#include "state/compare/literal_tails.hpp"
#include "state/compare/relocation.hpp"
#include "state/compare/renumbered_names.hpp"
#include "state/compare/retyped_pointers.hpp"
#include "state/types/matches.hpp"

namespace tickrec::types {

// What in a patched build corresponds to what in the original: types, globals, code and the rows
// of constant tables. It needs no world.
class BuildPair {
 public:
  struct Global {
    Both<const elf::Symbol*> symbols;
    const Match* match;  // Opaque if either build has no type for it.
    bool is_const = false;
    bool is_renamed = false;   // Or it is another global, which has taken this one's place.
    bool is_namesake = false;  // It `is_renamed` only in that its name does not show which it is.
  };
  // A type that a world cannot keep as it is.
  struct Change {
    const Match* match;
    std::string scope;  // Its own name, or that of the function whose lambda it is.
    bool is_closure = false;
  };

  BuildPair(const Program& original, const Program& patched);
  BuildPair(const BuildPair&) = delete;

  // For a graft, which has each thing at the address that the original has it at.
  void assume_same_addresses() { has_same_addresses_ = true; }
  bool has_same_addresses() const { return has_same_addresses_; }

  const Program& program(Side side) const { return *programs_[side]; }
  const Catalogue& types(Side side) const { return *types_[side]; }
  Relocation& relocation() { return relocation_; }
  Lambdas& lambdas() { return lambdas_; }
  RetypedPointers& retyped_pointers() { return retyped_pointers_; }

  const Match& match(const Type& original, const Type& patched) {
    return matches_.of(original, patched);
  }
  const Match& opaque(Both<uint64_t> sizes);
  // The patch's class of that name, or null.
  const Type* counterpart(const Type& original) const;
  const std::vector<Change>& changes() const { return changes_; }
  // A std::any, a delegate or a coroutine keeps a value of a type that only the function or vtable
  // beside it knows. Returns a changed type that this one is a template of, if there is one.
  const Change* change_behind(const elf::Symbol& code);
  // Whether this function resumes or destroys a coroutine whose code the patch changes. Only that
  // code says where a frame keeps its locals, and how it numbers the places at which it waits.
  bool changes_coroutine(const elf::Symbol& code);
  // Whether an engine that owns its memory may now save other things, or in another order.
  bool changes_save();
  void assume_other_save() { changes_save_ = true; }
  // For values of the type `element` that were only inferred to fill a block: whether the patch
  // changes a type that the block may hold instead.
  bool may_be_taken_for(const Match& element, uint64_t block_bytes) const;

  // Those in the world that both have, in the original's order.
  const std::vector<Global>& globals() const { return globals_; }
  const std::vector<const elf::Symbol*>& lone_globals(Side side) const {
    return lone_globals_[side];
  }
  // Those of them that the other source defines too, though its compiler gave them no memory.
  const std::vector<const elf::Symbol*>& folded_globals(Side side) const {
    return folded_globals_[side];
  }

  // For an address that the original holds(). Nothing if the patch has no such thing. `target` is
  // the type that is pointed to, if that is known.
  std::optional<uint64_t> translate(uint64_t address, const Type* target = nullptr);
  // Whether a word of the original world and one of `patched_world` are equal, or point to the same
  // thing in their libraries.
  bool are_alike(uint64_t original, uint64_t patched, const WorldView& patched_world,
                 const Type* target = nullptr);
  // Whether they point to equal texts, of literals that may differ after their first zeros.
  bool may_differ_after_zero(Both<uint64_t> pointers);

  // Any integer may hold an enumerator or the index of a row, and nothing shows that it does. If
  // the patch changes what such numbers mean, this says how, as a clause.
  const std::optional<std::string>& renumbering() const { return renumbering_; }
  // The #defines and integer constants that it renumbers.
  const std::vector<RenumberedName>& renumbered_names() const { return renumbered_names_; }
  const std::vector<Both<const Type*>>& renumbered_enums() const { return renumbered_enums_; }
  bool may_be_indexed_by_renumbered_enum(uint64_t length) const;

 private:
  // A global or a constant whose parts the patch moves.
  struct Reshaped {
    const elf::Symbol* patched;
    const Match* match;
    std::vector<std::optional<uint64_t>> new_rows;  // Empty unless rows move.
  };

  struct VtablePointer {
    const elf::Symbol* vtable = nullptr;  // Null if the address is no such pointer.
    std::optional<uint64_t> patched;
  };

  const VtablePointer& vtable_pointer(uint64_t address);
  // Whether the patch lacks what the original has at this address, and has something else there.
  bool is_replaced(uint64_t address, const WorldView& patched_world);
  void match_records();
  void match_closures();
  void match_globals();
  void find_folded_globals();
  void match_renamed_global();
  void match_constant(const elf::Symbol& original, const elf::Symbol& patched, const Match& match);
  void find_renumbering();

  Both<const Program*> programs_;
  Both<const Catalogue*> types_;
  Relocation relocation_;
  Both<LiteralTails> literal_tails_{LiteralTails(program(kOriginal)),
                                    LiteralTails(program(kPatched))};
  Lambdas lambdas_;
  RetypedPointers retyped_pointers_{*this};
  std::vector<Both<const Type*>> renumbered_enums_;
  Matches matches_;
  std::map<uint64_t, Type> opaque_types_;
  std::vector<Change> changes_;
  std::map<const elf::Symbol*, const Change*> changes_behind_;
  std::map<uint64_t, bool> replaced_;
  std::map<std::string_view, bool> changed_coroutines_;
  std::vector<Global> globals_;
  Both<std::vector<const elf::Symbol*>> lone_globals_, folded_globals_;
  std::map<const elf::Symbol*, Reshaped> reshaped_;
  std::unordered_map<uint64_t, VtablePointer> vtable_pointers_;
  std::optional<std::string> renumbering_;
  std::vector<RenumberedName> renumbered_names_;
  std::optional<bool> changes_save_;
  bool has_same_addresses_ = false;
};

// Whether it is as the library has it. So is one outside the world, which nothing compares.
bool has_first_value(const WorldView& world, const elf::Symbol& global);

}  // namespace tickrec::types
