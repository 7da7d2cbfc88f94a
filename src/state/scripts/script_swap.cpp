#include "state/scripts/script_swap.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/scripts/waiting_calls.hpp"
#include "state/types/lua_state.hpp"

namespace tickrec::scripts {
namespace {

using layout::Value;
using Definition = Outline::Definition;
using Reason = Obstacle::Reason;

constexpr size_t kMostCalls = 1'000'000;  // In one coroutine. Lua's stack has no more slots.

class ScriptSwap {
 public:
  ScriptSwap(WorldEditor& world, uint64_t state, const Revision& revision,
             const Origins::Functions& origins, bool afresh, Swap& result)
      : world_(world),
        address_(state),
        state_(world, state),
        live_(find_live_objects(world, state)),
        revision_(revision),
        before_(revision.before()),
        after_(revision.after()),
        origins_(origins),
        afresh_(afresh),
        result_(result) {}

  void carry_out() {
    survey();
    for (const auto& [prototype, old] : origins_) swap_body(prototype, *old);
    for (const uint64_t thread : live_.threads) move_calls(thread);
    for (const Closure& closure : closures_) rebind(closure);
    redefine();
    refuse_removed_functions();
  }

 private:
  // One of the script's, as it was before the swap.
  struct Closure {
    uint64_t address;
    const Function* function;
    std::map<Variable, uint64_t> cells;
  };

  template <typename... Arguments>
  void refuse(Reason reason, fmt::format_string<Arguments...> clause, Arguments&&... arguments) {
    result_.obstacles.push_back(
        {reason, printable(fmt::format(clause, std::forward<Arguments>(arguments)...)),
         printable(after_.name())});
  }

  // Null if it is another script's.
  const Function* old_function_of(uint64_t closure) const {
    const auto found = std::ranges::lower_bound(closures_, closure, {}, &Closure::address);
    return found != closures_.end() && found->address == closure ? found->function : nullptr;
  }

  void survey() {
    for (const auto& [prototype, old] : origins_) {
      if (revision_.successor(*old) != nullptr && !revision_.only_moves(*old)) edited_.insert(old);
    }
    for (const auto& [address, references] : live_.closures) {
      const auto origin = origins_.find(world_.read<layout::Closure>(address).code);
      if (origin == origins_.end()) continue;
      const Function* const old = origin->second;
      Closure& closure = closures_.emplace_back(Closure{address, old});
      const std::vector<uint64_t> cells = state_.cells_of(address);
      if (cells.size() != old->upvalues.size()) fail(Cause::kDamaged, "a Lua closure is damaged");
      for (size_t i = 0; const Variable& variable : before_.facts(*old).variables) {
        const uint64_t cell = closure.cells[variable] = cells[i++];
        if (variable.depth > Variable::kTopLevel) continue;
        shared_cells_[variable].insert(cell);
        was_loaded_twice_ |= shared_cells_[variable].size() > 1;
      }
      if (edited_.contains(old) && revision_.successor(*old)->upvalues.size() > cells.size())
        outgrown_.insert(address);
    }
    globals_ = find_globals();
    pinned_ = known_by_address(world_, address_, outgrown_);
    pinned_.insert(live_.keys.begin(), live_.keys.end());
  }

  uint64_t new_prototype(const Function& function) {
    return state_.make_prototype(function,
                                 world_.read<layout::Prototype>(origins_.begin()->first).source);
  }

  void swap_body(uint64_t prototype, const Function& old) {
    const Function* const edited = revision_.successor(old);
    if (edited == nullptr) return;
    if (!edited_.contains(&old)) return state_.move_in_source(prototype, *edited);
    const auto start = world_.read<layout::Prototype>(prototype);
    std::map<const Function*, uint64_t> kept;
    for (size_t i = 0; i < old.inner.size(); ++i)
      kept[revision_.successor(old.inner[i])] = world_.read(start.inner + i * sizeof(uint64_t));
    std::vector<uint64_t> inner;
    for (const Function& one : edited->inner)
      inner.push_back(kept.contains(&one) ? kept[&one] : new_prototype(one));
    old_instructions_[prototype] = start.instructions;
    state_.replace_body(prototype, *edited, std::move(inner));
    if (old.code != edited->code)
      result_.notes.push_back(fmt::format("{} has its new body", after_.describe(*edited)));
  }

  void move_calls(uint64_t address) {
    const auto thread = world_.read<layout::Thread>(address);
    size_t count = 0;
    for (uint64_t call = thread.call; call != 0; call = world_.read<layout::Call>(call).previous) {
      if (++count > kMostCalls) fail(Cause::kDamaged, "a Lua thread is damaged");
      const auto function = world_.read<Value>(world_.read<layout::Call>(call).function);
      if (function.is(layout::kClosure) && edited_.contains(old_function_of(function.bits)))
        move_call(thread, call, function.bits);
    }
  }

  void move_call(const layout::Thread& thread, uint64_t address, uint64_t closure) {
    const uint64_t prototype = world_.read<layout::Closure>(closure).code;
    const Function& old = *old_function_of(closure);
    const Function& edited = *revision_.successor(old);
    // Between steps that is a parked fibre's, whose own stack points into the old code.
    if (thread.status == 0)
      return refuse(Reason::kSuspendedCall, "the patch edits {}, which is running",
                    before_.describe(old));
    auto call = world_.read<layout::Call>(address);
    const size_t from =
        (call.next_instruction - old_instructions_.at(prototype)) / sizeof(layout::Instruction) - 1;
    const auto [known, is_new] = positions_.try_emplace({&old, from});
    if (is_new) known->second = resume_position(old, from, edited);
    const bool will_go_on = thread.status == layout::Thread::kYielded;
    if (will_go_on && !known->second) {
      return refuse(Reason::kSuspendedCall,
                    "a coroutine waits in {}, and the patch changes that call or the locals or "
                    "loops around it",
                    before_.describe(old));
    }
    call.next_instruction = world_.read<layout::Prototype>(prototype).instructions +
                            (known->second.value_or(0) + 1) * sizeof(layout::Instruction);
    if (will_go_on) call.top = call.function + (1 + edited.code.registers) * sizeof(Value);
    if (call.top > thread.stack_end) {
      return refuse(Reason::kMemory, "{} needs more stack than a coroutine that waits in it has",
                    after_.describe(edited));
    }
    world_.write(address, call);
  }

  void rebind(const Closure& closure) {
    if (!edited_.contains(closure.function)) return;
    const Function& edited = *revision_.successor(*closure.function);
    uint64_t address = closure.address;
    const uint64_t prototype = world_.read<layout::Closure>(address).code;
    const bool is_outer = before_.facts(*closure.function).depth == 1;
    if (outgrown_.contains(address)) {
      if (pinned_.contains(address)) {
        return refuse(
            Reason::kMemory,
            "{} uses more outer locals than before, and the world knows it by its address",
            after_.describe(edited));
      }
      address = state_.make_closure(edited.upvalues.size());
      for (const auto& [holder, place] : live_.closures.at(closure.address))
        state_.set_value(holder, place, Value::of(layout::kClosure, address));
      // An inner one may keep things alive that the game expects to go.
      if (is_outer) state_.keep_alive(prototype, closure.address);
    }
    fill_closure(address, prototype, edited, closure.cells);
    // The collector counts a closure as one more than its cells.
    const int64_t replaced = address == closure.address ? 1 + std::ssize(closure.cells) : 0;
    if (is_outer) state_.discount_work(prototype, 1 + std::ssize(edited.upvalues) - replaced);
  }

  void fill_closure(uint64_t closure, uint64_t prototype, const Function& function,
                    const std::map<Variable, uint64_t>& own_cells) {
    std::vector<uint64_t> cells;
    for (const Variable& variable : after_.facts(function).variables) {
      const auto own = own_cells.find(variable);
      const auto cell = own != own_cells.end() ? own->second : shared_cell(variable);
      if (!cell) {
        refuse(Reason::kLostVariable, "{} uses the local `{}`, which the world has not kept for it",
               after_.describe(function), variable.name);
      }
      cells.push_back(cell ? *cell : state_.make_cell());
    }
    state_.set_closure(closure, prototype, cells);
  }

  Value new_closure(size_t of_top_level) {
    const Function& function = after_.top_level().inner.at(of_top_level);
    const uint64_t closure = state_.make_closure(function.upvalues.size());
    const uint64_t prototype = new_prototype(function);
    state_.discount_work(prototype, 1 + std::ssize(function.upvalues));
    fill_closure(closure, prototype, function, {});
    return Value::of(layout::kClosure, closure);
  }

  // Of a local of the top level. One that no live function uses is made, if its value is known.
  std::optional<uint64_t> shared_cell(const Variable& variable) {
    if (was_loaded_twice_ || origins_.empty()) return std::nullopt;
    if (shared_cells_.contains(variable)) return *shared_cells_[variable].begin();
    if (variable == Variable() && globals_)
      return new_shared_cell(variable, Value::of(layout::kTable, *globals_));
    const Definition* const definition = after_.definition_of(variable);
    if (definition == nullptr || before_.assigns(variable)) return std::nullopt;
    if (!definition->alias.empty()) return cell_for_alias(variable, *definition);
    const auto constant = definition->function ? std::nullopt : evaluate(definition->value);
    const auto is_that_function = [&](const Closure& closure) {
      return revision_.successor(*closure.function) ==
             &after_.top_level().inner[*definition->function];
    };
    // A second closure of one function would not equal the first.
    if (definition->function ? std::ranges::any_of(closures_, is_that_function) : !constant)
      return std::nullopt;
    if (after_.assigns(variable)) {
      refuse_if_a_variable_is_gone(variable);
      result_.new_state.insert(printable(fmt::format("{} of {}", variable.name, after_.name())));
      if (!afresh_)
        refuse(Reason::kNewState, "the patch adds the variable `{}` to {}", variable.name,
               after_.name());
    }
    const uint64_t cell = new_shared_cell(variable, {});  // A function may use itself.
    state_.set_cell(cell,
                    constant ? state_.make_value(*constant) : new_closure(*definition->function));
    return cell;
  }

  void refuse_if_a_variable_is_gone(const Variable& added) {
    for (const auto& [variable, cells] : shared_cells_) {
      if (!before_.assigns(variable) || after_.has_local(variable.name)) continue;
      refuse(Reason::kTopLevel, "the patch has no `{}` in {}, and `{}` may be its new name",
             variable.name, after_.name(), added.name);
    }
  }

  std::optional<uint64_t> cell_for_alias(const Variable& variable, const Definition& definition) {
    const std::optional<uint64_t> globals = shared_cell(Variable());
    const std::string_view first = definition.alias.front();
    if (!globals || after_.assigns(variable) || (first != variable.name && after_.has_local(first)))
      return std::nullopt;
    Value value = state_.value_in(*globals);
    for (const std::string_view key : definition.alias)
      value = value.is(layout::kTable) ? state_.field_of(value.bits, key) : Value();
    if (value.tag != layout::kCFunction && !value.is(layout::kCClosure)) return std::nullopt;
    return new_shared_cell(variable, value);
  }

  uint64_t new_shared_cell(const Variable& variable, Value value) {
    const uint64_t cell = state_.make_cell();
    state_.set_cell(cell, value);
    shared_cells_[variable] = {cell};
    return cell;
  }

  // The script was loaded with the state's own globals if one of its functions is among those.
  std::optional<uint64_t> find_globals() const {
    const uint64_t globals = types::lua::Reader(world_).globals(live_.threads.at(0)).bits;
    for (const auto& [name, definition] : before_.outline().definitions) {
      const Value held = state_.field_of(globals, name);
      if (!held.is(layout::kClosure) || old_function_of(held.bits) == nullptr) continue;
      return globals;
    }
    return std::nullopt;
  }

  void redefine() {
    const auto &old = before_.outline().definitions, &edited = after_.outline().definitions;
    for (const auto& [name, definition] : old) {
      if (!definition.is_local && !edited.contains(name)) remove_function(name, definition);
    }
    for (const auto& [name, definition] : edited) {
      const auto former = old.find(name);
      if (former == old.end() && !definition.is_local) add_function(name, definition);
      if (former != old.end() && !(definition.function && former->second.function))
        change_constant(former->second, definition);
    }
  }

  void change_constant(const Definition& old, const Definition& edited) {
    if (old.value == edited.value) return;
    const Variable variable{Variable::kTopLevel, std::string(edited.path.front())};
    const auto was = old.function ? std::nullopt : evaluate(old.value);
    const auto is = edited.function ? std::nullopt : evaluate(edited.value);
    const bool is_alias = !old.alias.empty() || !edited.alias.empty();
    if (is_alias ? old.alias == edited.alias : was && was == is) return;
    if (is_alias || !was || !is || before_.assigns(variable) || after_.assigns(variable)) {
      return refuse(Reason::kTopLevel, "the patch changes the first value of `{}` in {}",
                    variable.name, after_.name());
    }
    if (!shared_cells_.contains(variable)) return;
    for (const uint64_t cell : shared_cells_[variable])
      state_.set_cell(cell, state_.make_value(*is));
    result_.notes.push_back(
        printable(fmt::format("{} of {} has its new value", variable.name, after_.name())));
  }

  // The table that a definition such as `function a.b.c()` puts its function in.
  std::optional<uint64_t> table_for(const Script& script, const Definition& definition) {
    std::span path(definition.path);
    const auto local = script.local_beside(*definition.function, path.front());
    const std::optional<uint64_t> cell = shared_cell(local.value_or(Variable()));
    if (local) path = path.subspan(1);
    if (!cell || path.empty()) return std::nullopt;
    Value table = state_.value_in(*cell);
    for (; table.is(layout::kTable) && path.size() > 1; path = path.subspan(1))
      table = state_.field_of(table.bits, path.front());
    if (!table.is(layout::kTable)) return std::nullopt;
    const uint64_t metatable = world_.read<layout::Table>(table.bits).metatable;
    if (metatable != 0 && !state_.field_of(metatable, "__newindex").is_nil()) return std::nullopt;
    return table.bits;
  }

  void add_function(const std::string& name, const Definition& definition) {
    const std::optional<uint64_t> table = table_for(after_, definition);
    const std::string_view key = definition.path.back();
    // A finaliser counts only for objects that get their metatable afterwards.
    if (!table || key == "__gc" || !state_.field_of(*table, key).is_nil() ||
        !state_.set_field(*table, key, new_closure(*definition.function))) {
      return refuse(Reason::kTopLevel,
                    "the patch adds {} to {}, and the world has no sure place for that", name,
                    after_.name());
    }
    result_.notes.push_back(printable(fmt::format("{} of {} is new", name, after_.name())));
  }

  void remove_function(const std::string& name, const Definition& definition) {
    const std::optional<uint64_t> table = table_for(before_, definition);
    const Value held = table ? state_.field_of(*table, definition.path.back()) : Value();
    if (!held.is(layout::kClosure) ||
        old_function_of(held.bits) != &before_.top_level().inner.at(*definition.function)) {
      return refuse(Reason::kTopLevel,
                    "the patch removes {} from {}, which is no longer where it was put", name,
                    after_.name());
    }
    state_.set_field(*table, definition.path.back(), {});
  }

  void refuse_removed_functions() {
    const auto is_removed = [&](const Closure& closure) {
      return revision_.successor(*closure.function) == nullptr;
    };
    if (std::ranges::none_of(closures_, is_removed)) return;
    const LiveObjects now = find_live_objects(world_, address_);
    for (const Closure& closure : closures_) {
      if (!is_removed(closure) || !now.closures.contains(closure.address)) continue;
      refuse(Reason::kRemovedFunction,
             "the world keeps {}, which has no sure counterpart in the patch",
             before_.describe(*closure.function));
    }
  }

  WorldEditor& world_;
  uint64_t address_;
  LiveState state_;
  const LiveObjects live_;
  const Revision& revision_;
  const Script& before_;
  const Script& after_;
  const Origins::Functions& origins_;
  bool afresh_;
  Swap& result_;

  std::set<const Function*> edited_;
  std::vector<Closure> closures_;  // By address.
  std::set<uint64_t> outgrown_;    // The closures that have no room for their new upvalues.
  std::set<uint64_t> pinned_;      // Those that cannot be replaced by a larger one.
  std::map<Variable, std::set<uint64_t>> shared_cells_;
  std::optional<uint64_t> globals_;
  bool was_loaded_twice_ = false;
  std::map<uint64_t, uint64_t> old_instructions_;  // Of each prototype with a new body.
  std::map<std::pair<const Function*, size_t>, std::optional<size_t>> positions_;
};

}  // namespace

void swap_script(WorldEditor& world, uint64_t state, const Revision& revision,
                 const Origins::Functions& origins, bool afresh, Swap& result) {
  ScriptSwap(world, state, revision, origins, afresh, result).carry_out();
}

}  // namespace tickrec::scripts
