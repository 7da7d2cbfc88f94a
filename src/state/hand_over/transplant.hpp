#pragma once

#include <optional>
#include <set>

#include "state/compare/build_pair.hpp"
#include "state/hand_over/migration.hpp"

namespace tickrec::types {

// Corrects a world's pointers for a patched build: those into the library follow their symbols,
// and those to rebuilt values follow the migration. Where the census has a word's type, that
// decides whether it is a pointer. Throws kRefused for one that cannot be corrected.
class Transplant {
 public:
  Transplant(BuildPair& builds, TypedWorld& original, const Census& census,
             const Migration& migration)
      : builds_(builds), original_(original), census_(census), migration_(migration) {}

  // For bytes of the original's that have been copied to `to`.
  void correct(uint64_t from, char* to, uint64_t size);

 private:
  // What the type at a word says of it.
  struct Use {
    enum : uint8_t { kData, kInteger, kUnknown, kPointer } kind;
    const Type* target = nullptr;
    bool is_key = false;
    bool knows_what_is_behind = false;
  };

  Use use_of(uint64_t address) const;
  bool is_link_between_slots(uint64_t address, uint64_t pointer) const;
  bool is_within_dead_container(uint64_t address, uint64_t pointer) const;
  std::optional<uint64_t> corrected(uint64_t address, uint64_t pointer, const Use& use);
  std::optional<uint64_t> relocated(uint64_t address, uint64_t pointer, const Use& use);
  void check_hidden_pointer(uint64_t address, uint64_t pointer, uint64_t tag);
  bool moves(uint64_t pointer);
  [[noreturn]] void refuse(uint64_t address, uint64_t pointer, std::string_view verb,
                           std::string_view reason) const;

  BuildPair& builds_;
  TypedWorld& original_;
  const Census& census_;
  const Migration& migration_;
  Lambdas lambdas_{builds_, Lambdas::Sign::kLikeness};  // A new layout edits most of them.
  std::set<std::pair<const elf::Symbol*, bool>> checked_targets_;
};

}  // namespace tickrec::types
