#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "elf/file.hpp"
#include "tickrec/schema.h"

namespace tickrec::schema {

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
  bool is_flat = true;     // It owns no memory beyond its own bytes.

  const Field* field(std::string_view field_name) const;
};

// A build's library, read as data. None of its code runs, so a process can hold any number.
class Program {
 public:
  // Throws kInvalid unless tickrec_add_game() built `library`.
  explicit Program(Bytes library);

  const elf::File& file() const { return file_; }
  // Of kind TICKREC_TYPE_OPAQUE if the game has no schema.
  const Type& root() const { return *root_; }
  bool owns_its_memory() const { return owns_its_memory_; }

 private:
  elf::File file_;
  std::deque<Type> types_;
  const Type* root_ = nullptr;
  bool owns_its_memory_ = false;
};

}  // namespace tickrec::schema
