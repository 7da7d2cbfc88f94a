#pragma once

#include <map>
#include <set>

#include "state/scripts/function.hpp"
#include "state/scripts/world_editor.hpp"

namespace tickrec::scripts {

// A Lua 5.4 state in a world, changed from outside as Lua itself would change it. Its collector may
// be in any phase, and is not made to work. Objects go by their addresses.
class LiveState {
 public:
  // The addresses of the layout::State of each one in the world.
  static std::vector<uint64_t> find_all(const types::WorldView& world);

  LiveState(WorldEditor& world, uint64_t state) : world_(world), state_(state) {}

  // Whether it is laid out as expected, and gets its memory from malloc. Change no other.
  bool can_be_changed() const;

  Function function_at(uint64_t prototype) const { return read_function(reader(), prototype); }
  std::string_view text_of(uint64_t string) const { return read_string(reader(), string); }
  std::vector<uint64_t> cells_of(uint64_t closure) const;
  // Where a cell keeps its value.
  uint64_t place_of(uint64_t cell) const { return world_.read<layout::Cell>(cell).place; }
  layout::Value value_in(uint64_t cell) const { return world_.read<layout::Value>(place_of(cell)); }
  // With no metamethod.
  layout::Value field_of(uint64_t table, std::string_view key) const;

  // These throw kRefused if the world has no room.
  layout::Value make_value(const Function::Constant& constant);
  uint64_t make_cell();
  uint64_t make_closure(size_t upvalue_count);
  // `source` is a string. The result keeps `kept` alive, if that is not 0.
  uint64_t make_prototype(const Function& function, uint64_t source, uint64_t kept);
  // An object for make_prototype(), which keeps these alive in its turn.
  uint64_t make_keeper(const std::vector<uint64_t>& prototypes,
                       const std::vector<uint64_t>& closures);

  // `holder` is the object that has a value at that place.
  void set_value(uint64_t holder, uint64_t place, layout::Value value);
  void set_cell(uint64_t cell, layout::Value value) { set_value(cell, place_of(cell), value); }
  // It must have room for the cells.
  void set_closure(uint64_t closure, uint64_t prototype, const std::vector<uint64_t>& cells);
  // With no metamethod. False if the key is new, and the table has others that are no short texts.
  bool set_field(uint64_t table, std::string_view key, layout::Value value);
  // They must take as many bytes as those that it has.
  void set_lines(uint64_t prototype, const Function::Lines& lines);

 private:
  ReadBytes reader() const;
  layout::State state() const { return world_.read<layout::State>(state_); }
  std::optional<uint64_t> node_of(uint64_t table, std::string_view key) const;
  uint64_t make_string(std::string_view text);
  template <typename Object>
  uint64_t make(layout::Tag tag, Object object, uint64_t more_bytes = 0);
  void note_reference(uint64_t holder, uint64_t object);
  void mark(uint64_t object);

  WorldEditor& world_;
  uint64_t state_;
};

// The addresses of a table's nodes. None if it shares the constant that stands for no nodes.
std::vector<uint64_t> nodes_of(const types::WorldView& world, const layout::Table& table);

}  // namespace tickrec::scripts
