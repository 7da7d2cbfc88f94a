#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "game/elf/file.hpp"
#include "state/types/named_numbers.hpp"
#include "state/types/rename.hpp"

namespace tickrec::types {

class DebugIndex;
class FrameTables;
class TypeReader;
class TypeStore;

// All the types of one build. They come from its debug information, and its schema names what that
// does not. Symbols are known by name, so it also serves for a copy of the build that has moved.
class Catalogue {
 public:
  struct Global {
    const Type* type = nullptr;
    bool is_const = false;
    std::string function;  // That it is a static of, if any.
    std::string name;
  };
  using TypesByName = std::multimap<std::string, const Type*, std::less<>>;

  // `schema` may be null, and must outlive it. A large build's comes from the TypeStore, or goes
  // there.
  Catalogue(const elf::File& library, uint64_t schema_address, const Type* schema);
  Catalogue(const Catalogue&) = delete;
  ~Catalogue();

  bool has_debug_information() const { return has_debug_information_; }

  // False if no type has that name.
  bool rename(const Rename& rename);

  // Null if the game has no schema, which leaves root_candidates().
  const Type* root() const { return root_; }
  // The structs that the game's callbacks keep pointers to.
  const std::vector<const Type*>& root_candidates() const { return root_candidates_; }
  // Constants too. Null if nothing is known of it.
  const Global* global(const elf::Symbol& symbol) const;
  // Whether this build defines another's global too, though the compiler has given it no memory.
  bool has_folded(const Global& other) const {
    return folded_.contains({other.function, other.name});
  }
  // Null if it is no vtable, or its class is unknown.
  const Type* class_of(const elf::Symbol& vtable) const;
  // The class of the game's that a shared_ptr was made for, if this is the vtable of its counts.
  const Type* class_counted_by(const elf::Symbol& vtable) const;
  // What a std::function holds, if this is its invoker or its manager. A shared_ptr's deleter, if
  // this calls that.
  const Type* callable_of(const elf::Symbol& function) const;
  // Whether a std::function has such a callable in itself, and not on the heap.
  bool is_kept_in_function(const Type& callable) const;

  // The game's own structs, classes, unions and enums. Several source files may use one name.
  const TypesByName& records() const { return records_; }
  const std::vector<const Type*>& unnamed_enums() const { return unnamed_enums_; }
  // What lambdas capture, by the plain name of the function that they are written in.
  const TypesByName& closures() const { return closures_; }
  // Those that are arguments of a function's template, or of one that it lies in. Empty if they are
  // not known.
  std::vector<const Type*> closures_of(const elf::Symbol& function) const;
  const NamedNumbers& named_numbers() const { return named_numbers_; }
  // Those that a macro is seen to give __COUNTER__ or __LINE__.
  const std::set<std::string>& numbered_templates() const { return numbered_templates_; }
  // Null unless it is a server, whose threads keep variables between steps.
  const FrameTables* frames() const { return frames_.get(); }

 private:
  using SymbolKey = std::pair<std::string_view, std::string_view>;
  static SymbolKey key_of(const elf::Symbol& symbol) { return {symbol.name, symbol.source}; }

  // These three are in stored_catalogue.cpp. A new table must be listed there.
  static void transfer_tables(auto& archive, auto& self);
  Bytes pack() const;
  void unpack(const elf::File& library);

  void read(const elf::File& library);
  void read_symbols(const elf::File& library, const DebugIndex& index, TypeReader& reader);
  void place_tables(const elf::File& library, const DebugIndex& index, TypeReader& reader);
  void read_root_candidates(const elf::File& library, const DebugIndex& index, TypeReader& reader);
  void choose_root(const elf::File& library, uint64_t schema_address, const Type& schema);

  std::shared_ptr<const TypeStore> store_;  // Null once nothing more is to go there.
  std::string key_;
  SharedBytes stored_;  // If it came from there. Its keys then borrow from this.
  std::deque<Type> types_;
  bool has_debug_information_ = false;
  const Type* root_ = nullptr;
  std::vector<const Type*> root_candidates_;
  std::map<SymbolKey, Global> globals_;
  std::map<SymbolKey, const Type*> behind_symbols_;  // Vtables, invokers and managers.
  std::map<SymbolKey, const Type*> counted_classes_;
  std::map<const Type*, bool> kept_in_function_;
  std::set<std::pair<std::string, std::string>> folded_;
  TypesByName records_;
  std::vector<const Type*> unnamed_enums_;
  TypesByName closures_;
  std::map<SymbolKey, std::vector<const Type*>> closures_of_functions_;
  NamedNumbers named_numbers_;
  std::set<std::string> numbered_templates_;
  std::unique_ptr<FrameTables> frames_;
};

}  // namespace tickrec::types
