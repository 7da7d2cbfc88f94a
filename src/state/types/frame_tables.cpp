#include "state/types/frame_tables.hpp"

#include <climits>
#include <cstdlib>
#include <span>

namespace tickrec::types {

using namespace dwarf;

namespace {

using Place = FrameVariable::Place;

// A grafted build's index of its frames leads outside their section, so libdw must not find it.
// `copy` is the FrameTables' own.
Dwarf_CFI* open_frames(const elf::File& library, Elf* copy) {
  if (const elf::Section* const index = library.section(".eh_frame_hdr")) {
    if (Elf64_Shdr* const header =
            elf64_getshdr(elf_getscn(copy, index - library.sections().data())))
      header->sh_name = 0;
  }
  return dwarf_getcfi_elf(copy);
}

std::optional<FrameRule> read_rule(Dwarf_CFI* frames, uint64_t instruction) {
  Dwarf_Frame* frame = nullptr;
  if (dwarf_cfi_addrframe(frames, instruction, &frame) != 0) return std::nullopt;
  const std::unique_ptr<Dwarf_Frame, void (*)(void*)> owner(frame, std::free);
  FrameRule rule;
  dwarf_frame_info(frame, nullptr, nullptr, &rule.interrupts);
  Dwarf_Op* steps = nullptr;
  size_t count = 0;
  if (dwarf_frame_cfa(frame, &steps, &count) != 0 || count != 1 || steps->atom != DW_OP_bregx ||
      steps->number >= kReturnAddress)
    return std::nullopt;
  rule.base = steps->number;
  rule.end = static_cast<int64_t>(steps->number2);
  for (int number = 0; number <= kReturnAddress; ++number) {
    std::array<Dwarf_Op, 3> room{};
    if (dwarf_frame_register(frame, number, room.data(), &steps, &count) == 0 && count == 2 &&
        steps[0].atom == DW_OP_call_frame_cfa && steps[1].atom == DW_OP_plus_uconst)
      rule.saved[number] = static_cast<int64_t>(steps[1].number);
  }
  return rule;
}

std::span<const Dwarf_Op> location_of(Dwarf_Die entry, unsigned name, uint64_t instruction) {
  Dwarf_Attribute attribute;
  Dwarf_Op* steps = nullptr;
  size_t count = 0;
  if (dwarf_attr(&entry, name, &attribute) == nullptr ||
      dwarf_getlocation_addr(&attribute, instruction, &steps, &count, 1) != 1)
    return {};
  return {steps, count};
}

bool covers(Dwarf_Die entry, uint64_t instruction) { return dwarf_haspc(&entry, instruction) > 0; }

std::optional<Dwarf_Die> find_function(Dwarf_Die scope, uint64_t instruction, int depth = 0) {
  if (tag_of(scope) == DW_TAG_subprogram && covers(scope, instruction)) return scope;
  std::optional<Dwarf_Die> found;
  for_each_child(scope, [&](Dwarf_Die child) {
    if (!found && depth < kDeepestNesting) found = find_function(child, instruction, depth + 1);
  });
  return found;
}

std::optional<int64_t> constant_in(std::span<const Dwarf_Op> steps) {
  if (steps.size() != 2 || steps[1].atom != DW_OP_stack_value) return std::nullopt;
  const unsigned atom = steps[0].atom;
  if (atom >= DW_OP_lit0 && atom <= DW_OP_lit31) return atom - DW_OP_lit0;
  if (atom >= DW_OP_const1u && atom <= DW_OP_consts) return static_cast<int64_t>(steps[0].number);
  return std::nullopt;
}

// That of the function which a scope is, or else `outer`.
std::string_view function_name(Dwarf_Die scope, std::string_view outer) {
  if (tag_of(scope) == DW_TAG_lexical_block) return outer;
  return name_of(scope).substr(0, name_of(scope).find_first_of("<.[("));
}

void add_local_names(Dwarf_Die scope, std::string_view outer, std::set<std::string>& names,
                     int depth = 0) {
  const int tag = tag_of(scope);
  const bool is_code =
      tag == DW_TAG_subprogram || tag == DW_TAG_inlined_subroutine || tag == DW_TAG_lexical_block;
  if (depth == kDeepestNesting) return;
  const std::string_view function = is_code ? function_name(scope, outer) : "";
  for_each_child(scope, [&](Dwarf_Die child) {
    if (tag_of(child) != DW_TAG_variable && tag_of(child) != DW_TAG_formal_parameter) {
      add_local_names(child, function, names, depth + 1);
    } else if (is_code && !name_of(child).empty()) {
      names.insert(std::string(function) + "::" + std::string(name_of(child)));
    }
  });
}

// Those of one function's frame, with the functions that are inlined into it there.
class VariableReader {
 public:
  VariableReader(TypeReader& reader, Dwarf_Die function, uint64_t instruction)
      : reader_(reader), function_(function), instruction_(instruction) {}

  // Gives the line that the scope has reached.
  uint64_t read(Dwarf_Die scope, std::string_view function, int depth = 0) {
    function = function_name(scope, function);
    std::optional<uint64_t> line;
    for_each_child(scope, [&](Dwarf_Die child) {
      const bool is_call = tag_of(child) == DW_TAG_inlined_subroutine;
      if ((!is_call && tag_of(child) != DW_TAG_lexical_block) || depth == kDeepestNesting ||
          !covers(child, instruction_))
        return;
      line = read(child, function, depth + 1);
      if (is_call) line = number_of(child, DW_AT_call_line);
    });
    const uint64_t reached = line ? *line : own_line();
    for_each_child(scope, [&](Dwarf_Die child) {
      if (tag_of(child) == DW_TAG_formal_parameter ||
          (tag_of(child) == DW_TAG_variable && !is_static(child)))
        names[std::string(function) + "::" + std::string(name_of(child))] = is_dropped(child);
      const bool is_declared = reached == 0 || number_of(child, DW_AT_decl_line) < reached;
      if (tag_of(child) == DW_TAG_formal_parameter ||
          (tag_of(child) == DW_TAG_variable && is_declared))
        add(child, function);
    });
    return reached;
  }

  std::vector<FrameVariable> variables;
  std::map<std::string, bool> names;
  std::map<std::string, PlacelessVariable> placeless;

 private:
  bool is_static(Dwarf_Die variable) const {
    const std::span<const Dwarf_Op> steps = location_of(variable, DW_AT_location, instruction_);
    return steps.size() == 1 && (steps[0].atom == DW_OP_addr || steps[0].atom == DW_OP_addrx);
  }

  bool is_dropped(Dwarf_Die variable) const {
    const std::span<const Dwarf_Op> steps = location_of(variable, DW_AT_location, instruction_);
    if (steps.size() != 2 || steps[1].atom != DW_OP_stack_value)
      return dwarf_hasattr(&variable, DW_AT_location) == 0;
    return (steps[0].atom >= DW_OP_lit0 && steps[0].atom <= DW_OP_lit31) ||
           (steps[0].atom >= DW_OP_const1u && steps[0].atom <= DW_OP_consts);
  }

  uint64_t own_line() {
    Dwarf_Die unit;
    int line = 0;
    dwarf_lineno(dwarf_getsrc_die(dwarf_diecu(&function_, &unit, nullptr, nullptr), instruction_),
                 &line);
    return line;
  }

  void add(Dwarf_Die entry, std::string_view function) {
    std::span<const Dwarf_Op> steps = location_of(entry, DW_AT_location, instruction_);
    const Type* const type = steps.empty() ? nullptr : reader_.read_type_of(entry);
    const std::string name = std::string(function) + "::" + std::string(name_of(entry));
    if (!has(entry, DW_AT_location)) placeless[name] = {};
    if (type == nullptr || type->size == 0 || name_of(entry).empty()) return;
    if (steps.size() == 2 && steps[1].atom == DW_OP_piece && steps[1].number == type->size)
      steps = steps.first(1);
    FrameVariable variable{name, type};
    if (steps.size() == 1 && place(variable, steps[0])) {
      variables.push_back(std::move(variable));
    } else {
      const std::optional<int64_t> constant = constant_in(steps);
      placeless[name] = constant ? PlacelessVariable{type, *constant} : PlacelessVariable();
    }
  }

  bool place(FrameVariable& variable, Dwarf_Op step) const {
    const auto names_register = [&](unsigned first) {
      variable.base = step.atom - first;
      return step.atom - first < kReturnAddress;
    };
    if (names_register(DW_OP_reg0)) {
      variable.place = Place::kInRegister;
      return variable.type->size <= sizeof(uint64_t);
    }
    variable.place = Place::kFromRegister;
    variable.offset = static_cast<int64_t>(step.number);
    if (names_register(DW_OP_breg0)) return true;
    const auto base = location_of(function_, DW_AT_frame_base, instruction_);
    if (step.atom != DW_OP_fbreg || base.size() != 1) return false;
    step = base[0];
    if (names_register(DW_OP_reg0)) return true;
    variable.place = Place::kFromEnd;
    return step.atom == DW_OP_call_frame_cfa;
  }

  TypeReader& reader_;
  Dwarf_Die function_;
  const uint64_t instruction_;
};

}  // namespace

FrameTables::FrameTables(const elf::File& library, std::deque<Type>& types,
                         std::unique_ptr<DebugIndex> index, std::unique_ptr<TypeReader> reader)
    : FrameTables(library, types, {}) {
  index_ = std::move(index);
  reader_ = std::move(reader);
}

FrameTables::FrameTables(const elf::File& library, std::deque<Type>& types, Learnt learnt)
    : library_(library),
      types_(types),
      image_(library.shared_bytes()),
      file_(open_elf(image_)),
      frames_(open_frames(library, file_.get()), dwarf_cfi_end),
      learnt_(std::move(learnt)) {}

const DebugIndex& FrameTables::index() const {
  if (!index_) {
    index_ = std::make_unique<DebugIndex>(library_);
    reader_ = std::make_unique<TypeReader>(library_, *index_, types_, std::move(learnt_.types));
  }
  return *index_;
}

FrameTables::Learnt FrameTables::learnt() const {
  const std::lock_guard lock(mutex_);
  Learnt all = learnt_;
  if (reader_) all.types = reader_->known();
  return all;
}

bool FrameTables::has_learnt() const {
  const std::lock_guard lock(mutex_);
  return reader_ != nullptr;
}

void FrameTables::with_index(const std::function<void(const DebugIndex&)>& use) const {
  const std::lock_guard lock(mutex_);
  use(index());
}

const FrameRule* FrameTables::rule_at(uint64_t instruction) const {
  const std::lock_guard lock(rules_mutex_);
  const auto [known, is_new] = rules_.try_emplace(instruction);
  std::optional<FrameRule>& rule = known->second;
  if (is_new) rule = read_rule(frames_.get(), instruction);
  return rule ? &*rule : nullptr;
}

std::optional<Dwarf_Die> FrameTables::function_at(uint64_t instruction) const {
  if (const elf::Symbol* const symbol = library_.symbol_at(instruction)) {
    const auto known = index().functions.find(symbol->address);
    if (known != index().functions.end() && covers(known->second, instruction))
      return known->second;
  }
  for (const Dwarf_Die unit : index().units) {
    if (covers(unit, instruction)) return find_function(unit, instruction);
  }
  return std::nullopt;
}

const std::vector<FrameVariable>& FrameTables::variables_at(uint64_t instruction) const {
  const std::lock_guard lock(mutex_);
  const auto [known, is_new] = learnt_.variables.try_emplace(instruction);
  if (const auto function = is_new ? function_at(instruction) : std::nullopt) {
    VariableReader found(*reader_, *function, instruction);
    found.read(*function, "");
    reader_->finish();
    known->second.assign(found.variables.rbegin(), found.variables.rend());
    learnt_.names[instruction] = std::move(found.names);
    learnt_.placeless[instruction] = std::move(found.placeless);
  }
  return known->second;
}

const std::map<std::string, bool>& FrameTables::declared_at(uint64_t instruction) const {
  variables_at(instruction);
  const std::lock_guard lock(mutex_);
  return learnt_.names[instruction];
}

std::optional<PlacelessVariable> FrameTables::placeless_variable(uint64_t instruction,
                                                                 const std::string& name) const {
  variables_at(instruction);
  const std::lock_guard lock(mutex_);
  const auto& there = learnt_.placeless[instruction];
  return there.contains(name) ? std::optional(there.at(name)) : std::nullopt;
}

bool FrameTables::has_variable_anywhere(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  if (!all_names_) {
    all_names_.emplace();
    for (const Dwarf_Die unit : index().units) add_local_names(unit, "", *all_names_);
  }
  return all_names_->contains(name);
}

}  // namespace tickrec::types
