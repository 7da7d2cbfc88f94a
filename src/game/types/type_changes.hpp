#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "game/types/debug_types.hpp"
#include "game/types/pairing.hpp"
#include "game/types/refusal.hpp"

namespace tickrec::types {

// The note for a changed type of an engine that owns its memory.
std::string unless_saved(const std::string& type);

// Every way in which a patch changes the types that a world may hold. The schema shows the changes
// that can be carried over, and the debug information all the others.
class TypeChanges {
 public:
  struct UndescribedMember {
    uint64_t original_offset;
    uint64_t patched_offset;
    uint64_t size;
  };
  // A global, or an undescribed member of a described struct, that points to a changed type.
  struct UndescribedPointers {
    std::string holder;
    const Type* target;
    const Type* owner;  // Null for a global, whose offset is its address.
    uint64_t offset;
    uint64_t size;
    bool is_vector;  // Otherwise one pointer, or an array of them.
  };

  // Refuses a change that cannot be carried over. For a control, give the original twice.
  TypeChanges(const Program& original, const Program& patched, const Pairing& pairing);

  bool any() const { return any_; }
  bool is_control() const { return is_control_; }
  // Of a described struct whose layout changed. They are copied as they are.
  const std::vector<UndescribedMember>& undescribed_members(const Match& match) const;
  const std::vector<UndescribedPointers>& undescribed_pointers() const {
    return undescribed_pointers_;
  }
  // Empty where nothing is known.
  DebugTypes::Global global_at(uint64_t original_address) const;
  bool is_retyped_global(uint64_t original_address, uint64_t patched_address) const;
  // gcc names C's statics "count.0" and "count.1", in the order of their functions.
  bool is_another_functions(const elf::Symbol& original, const elf::Symbol& patched) const;
  // Names the members and globals that hold a map or set with pointers in its keys, if any do.
  std::optional<std::string> address_keyed_table() const;
  // Of an engine that owns its memory: the undescribed structs that change and that save could
  // write whole, each with the reason to refuse if it does.
  const std::map<std::string, std::string>& changed_engine_structs() const {
    return changed_engine_structs_;
  }
  const std::vector<std::string>& notes() const { return notes_; }
  const Pairing& pairing() const { return pairing_; }
  const DebugTypes& original_types() const { return original_; }
  const DebugTypes& patched_types() const { return patched_; }

 private:
  using Layout = DebugTypes::Layout;

  void check_described(const Match& match);
  void check_layout(const std::string& name, const Layout& original,
                    const std::set<Layout>& patched);
  void check_undescribed(const std::string& name, const Layout& original, const Layout& patched);
  bool is_in_described_field(const std::string& name) const;
  void pair_undescribed_members(const Match& match, const Layout& original, const Layout& patched);
  void check_undescribed_uses(const Program& original, const Match& changed);
  const Match* described(const std::string& name, const Layout& layout) const;

  const Pairing& pairing_;
  DebugTypes original_;
  DebugTypes patched_;
  bool owns_its_memory_;
  bool is_control_;
  bool any_ = false;
  std::map<const Match*, std::vector<UndescribedMember>> undescribed_members_;
  std::vector<UndescribedPointers> undescribed_pointers_;
  std::map<std::string, std::string> changed_engine_structs_;
  std::vector<std::string> notes_;
};

}  // namespace tickrec::types
