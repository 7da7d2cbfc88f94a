#pragma once

#include <map>
#include <set>

#include "state/scripts/function.hpp"
#include "state/scripts/world_editor.hpp"

namespace tickrec::scripts {

// A Lua 5.4 state in a world, changed from outside as Lua itself would change it. Its collector may
// be in any phase, and is not made to work. Objects go by their addresses.
//
// The collector paces itself by counting what it looks at. If that count changed, it would free
// memory at other moments, and all of the game's later blocks would get other addresses. So each
// new body has a keeper, which holds on to what the old one did, and makes up the difference in the
// count.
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
  // `source` is a string.
  uint64_t make_prototype(const Function& function, uint64_t source);
  // Its closures and calls then need their cells and places set. `inner` has a prototype for each
  // of the function's inner ones.
  void replace_body(uint64_t prototype, const Function& function, std::vector<uint64_t> inner);
  // For a prototype that one of those two has filled: it keeps an object alive that the game no
  // longer needs, or the collector counts so much less work for it.
  void keep_alive(uint64_t prototype, uint64_t object);
  void discount_work(uint64_t prototype, int64_t work);

  // `holder` is the object that has a value at that place.
  void set_value(uint64_t holder, uint64_t place, layout::Value value);
  void set_cell(uint64_t cell, layout::Value value) { set_value(cell, place_of(cell), value); }
  // It must have room for the cells.
  void set_closure(uint64_t closure, uint64_t prototype, const std::vector<uint64_t>& cells);
  // With no metamethod. False if the key is new, and the table has others that are no short texts.
  bool set_field(uint64_t table, std::string_view key, layout::Value value);
  // Gives it the lines of `function`, which is otherwise the same, and its place among the locals.
  void move_in_source(uint64_t prototype, const Function& function);

 private:
  ReadBytes reader() const;
  layout::State state() const { return world_.read<layout::State>(state_); }
  std::optional<uint64_t> node_of(uint64_t table, std::string_view key) const;
  uint64_t make_string(std::string_view text);
  template <typename Object>
  uint64_t make(layout::Tag tag, Object object, uint64_t more_bytes = 0);
  uint64_t find_link_to_new() const;
  uint64_t keeper_of(uint64_t prototype) const;
  std::vector<uint64_t> objects_in(const layout::Prototype& prototype) const;
  void note_reference(uint64_t holder, uint64_t object);
  void mark(uint64_t object);

  WorldEditor& world_;
  uint64_t state_;
  std::set<uint64_t> made_;
  uint64_t link_to_new_ = 0;  // The word of the list of objects at which new ones go in.
};

// The addresses of a table's nodes. None if it shares the constant that stands for no nodes.
std::vector<uint64_t> nodes_of(const types::WorldView& world, const layout::Table& table);

}  // namespace tickrec::scripts
