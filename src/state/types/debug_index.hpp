#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "game/elf/file.hpp"
#include "state/types/dwarf.hpp"

namespace tickrec::types {

// Of bytes that must outlive it. Null if they are no ELF file.
std::unique_ptr<Elf, int (*)(Elf*)> open_elf(const PrivateBytes& image);

// Where things are in a library's debug information. It is empty if there is none.
class DebugIndex {
 public:
  struct Variable {
    Dwarf_Die entry;
    std::string function;  // That it is a static of, if any.
  };
  struct Closure {
    Dwarf_Die entry;
    std::string function;  // The outermost that it is written in.
  };
  struct Callable {
    Dwarf_Die parameter;
    std::optional<bool> is_kept_in_function;
  };

  explicit DebugIndex(const elf::File& library);

  // With its namespaces and classes. Empty for the standard library's, and for an unnamed one.
  std::string_view qualified_name(Dwarf_Die record) const;
  bool is_standard(Dwarf_Die record) const;
  std::optional<Dwarf_Die> entry_at(Dwarf_Off offset) const;

  std::vector<Dwarf_Die> units;
  // The game's own structs, classes, unions and enums, by qualified name: one for each source file.
  std::multimap<std::string_view, Dwarf_Die> definitions;
  std::vector<Dwarf_Die> unnamed_enums;
  std::vector<Closure> closures;
  std::map<uint64_t, Variable> variables;       // By address.
  std::vector<Dwarf_Die> unplaced_tables;       // gcc gives some constants a value and no address.
  std::map<uint64_t, Dwarf_Die> functions;      // By address.
  std::map<uint64_t, Dwarf_Die> thread_locals;  // By offset.
  // Variables that are defined and have no place, by function and name.
  std::set<std::pair<std::string, std::string>> folded_variables;
  // Definitions with no address, as when all their calls are inlined, which -flto does across
  // files.
  std::vector<Dwarf_Die> unplaced_functions;
  // The callable that a std::function holds, by the declaration of its invoker or its manager, and
  // a shared_ptr's deleter, by that of any method of its counts.
  std::unordered_map<Dwarf_Off, Callable> callables;
  // By the offset of a function: the instances of templates for a lambda that it is, or lies in.
  std::unordered_map<Dwarf_Off, std::vector<Dwarf_Die>> lambdas_templates;
  // The standard library's pairs, and its containers' nodes, by the name of their template.
  std::map<std::string_view, std::vector<Dwarf_Die>> standard_parts;

 private:
  struct Scope {
    std::string prefix;
    std::string function;
    int depth = 0;
    bool is_nameless_function = false;  // Clang leaves the name off one that it always inlines.
    std::vector<Dwarf_Die> lambdas_templates;
  };

  void visit(Dwarf_Die entry, const Scope& scope);
  void visit_children(Dwarf_Die entry, Scope scope);
  static std::vector<Dwarf_Die> lambdas_templates_of(Dwarf_Die entry, const Scope& scope);
  void note_automatic(Dwarf_Die entry, int depth = 0);
  void add_record(Dwarf_Die record, const Scope& scope);
  void add_name(Dwarf_Die record, std::string name);
  void add_standard_library(Dwarf_Die scope);
  void add_callable(Dwarf_Die holder, const Callable& callable);
  void add_standard_part(Dwarf_Die entry);

  PrivateBytes image_;  // libelf writes to it when it unpacks compressed sections.
  std::unique_ptr<Elf, int (*)(Elf*)> file_;
  std::unique_ptr<Dwarf, int (*)(Dwarf*)> debug_info_;
  std::unordered_set<std::string> texts_;  // Most source files repeat each name.
  std::unordered_map<Dwarf_Off, std::string_view> names_;
  std::map<Dwarf_Off, Dwarf_Off> standard_ranges_;  // From where each starts to where it ends.
  std::vector<std::pair<Dwarf_Die, std::string>> placeless_;  // Variables, with their functions.
  std::unordered_set<Dwarf_Off> automatic_;
};

}  // namespace tickrec::types
