#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "game/elf/file.hpp"
#include "game/loader/definition.hpp"
#include "game/runtime/layout.hpp"
#include "tickrec/schema.h"

namespace tickrec::types {

struct Type;

struct Field {
  std::string name;
  uint64_t offset = 0;
  const Type* type = nullptr;
};

// A tickrec_type, checked and copied out of a library.
struct Type {
  tickrec_type_kind kind = TICKREC_TYPE_OPAQUE;
  uint64_t size = 0;
  uint64_t alignment = 1;
  std::string name;
  const Type* element = nullptr;
  std::vector<Field> fields;
  std::map<int64_t, std::string> enumerators;
  uint64_t construct = 0;  // The address of tickrec_type::construct.

  const Field* field(std::string_view field_name) const;
  bool is_table() const { return kind == TICKREC_TYPE_TREE || kind == TICKREC_TYPE_HASH_TABLE; }
  bool is_pair() const { return kind == TICKREC_TYPE_STRUCT && name.empty(); }
  bool is_number() const { return kind >= TICKREC_TYPE_BOOL && kind <= TICKREC_TYPE_ENUM; }
  // Whether its elements lie within its own bytes, or in other memory that it owns.
  bool embeds_elements() const {
    return kind == TICKREC_TYPE_ARRAY || kind == TICKREC_TYPE_OPTIONAL;
  }
  bool owns_elements() const { return kind >= TICKREC_TYPE_OWNER && !embeds_elements(); }
  // Whether it holds one element or none, and so needs no index in a path.
  bool is_nullable() const { return kind == TICKREC_TYPE_OWNER || kind == TICKREC_TYPE_OPTIONAL; }
};

// A build's library, read as data. None of its code runs, so a process can hold any number.
class Program {
 public:
  // Throws kInvalid unless tickrec_add_game() built `library`.
  explicit Program(Bytes library);

  const elf::File& file() const { return file_; }
  // Of kind TICKREC_TYPE_OPAQUE if the game has no schema.
  const Type& root() const { return *root_; }
  const game::Definition& definition() const { return definition_; }

  // Whether `address` is in the library: its code, its constants or its globals.
  bool holds(uint64_t address) const {
    return address >= ingame::kLibraryAddress &&
           address < ingame::kGlobalsAddress + definition_.globals_bytes &&
           (address < ingame::kWorldAddress || address >= ingame::kGlobalsAddress);
  }
  // The string literal at `address`: a constant that no symbol names.
  std::optional<std::string_view> literal_at(uint64_t address) const;

 private:
  elf::File file_;
  game::Definition definition_;
  std::deque<Type> types_;
  const Type* root_ = nullptr;
};

// Such as "zoo::feed(Animal&)" or "the asset maps/dunes.bin".
std::string display_name(const elf::Symbol& symbol);

}  // namespace tickrec::types
