#include "state/types/catalogue.hpp"

#include <algorithm>
#include <cctype>
#include <regex>

#include "base/log.hpp"
#include "game/runtime/thread_table.hpp"
#include "state/types/descriptions.hpp"
#include "state/types/elements.hpp"
#include "state/types/frame_tables.hpp"
#include "state/types/number.hpp"
#include "state/types/thread_locals.hpp"
#include "state/types/type_reader.hpp"
#include "state/types/type_store.hpp"
#include "tickrec/game.h"

namespace tickrec::types {

using namespace dwarf;

namespace {

// std::regex takes stack for each character.
constexpr size_t kLongestClassName = 1000;

// Two tools' spellings of one type have the same words: a symbol's "Pool<unsigned long, 8ul>" is
// "Pool<long unsigned int, 8>" in debug information. Only a symbol has parameters, and
// "(anonymous namespace)".
std::vector<std::string> words_of(std::string_view name) {
  std::vector<std::string> words(1);
  int depth = 0;
  for (const char c : name) {
    depth += c == '(' ? 1 : c == ')' ? -1 : 0;
    const bool is_in_word = depth == 0 && (std::isalnum(static_cast<uint8_t>(c)) != 0 || c == '_');
    const bool is_suffix = std::isalpha(static_cast<uint8_t>(c)) != 0 && !words.back().empty() &&
                           std::isdigit(static_cast<uint8_t>(words.back().front())) != 0;
    if (is_in_word && !is_suffix) words.back() += c;
    if (!is_in_word) words.emplace_back();
  }
  std::erase_if(words, [](const std::string& word) { return word.empty() || word == "int"; });
  std::ranges::sort(words);
  return words;
}

class ClassFinder {
 public:
  ClassFinder(const DebugIndex& index, TypeReader& reader) : reader_(reader) {
    std::vector<Dwarf_Die>* alike = nullptr;
    for (std::string_view last; const auto& [name, entry] : index.definitions) {
      if (std::exchange(last, name) != name || alike == nullptr) alike = &by_words_[words_of(name)];
      alike->push_back(entry);
    }
  }

  // `symbol` is named after the class. Null unless exactly one class can be meant.
  const Type* find(std::string_view name, const elf::Symbol& symbol) {
    std::vector<const Type*> found;
    std::vector<const Type*> in_its_file;
    for (Dwarf_Die entry : by_words_[words_of(name)]) {
      const Type* type = &reader_.read(entry);
      if (std::ranges::count(found, type) == 0) found.push_back(type);
      Dwarf_Die unit;
      dwarf_diecu(&entry, &unit, nullptr, nullptr);
      if (!symbol.source.empty() && name_of(unit).ends_with(symbol.source))
        in_its_file.push_back(type);
    }
    if (found.size() == 1) return found.front();
    return in_its_file.size() == 1 ? in_its_file.front() : nullptr;
  }

 private:
  TypeReader& reader_;
  std::map<std::vector<std::string>, std::vector<Dwarf_Die>> by_words_;
};

// What lies between the two in a symbol's name, or nothing.
std::string name_within(const elf::Symbol& symbol, std::string_view before,
                        std::string_view after) {
  const std::string name = elf::demangle(symbol.name);
  if (!name.starts_with(before) || !name.ends_with(after)) return "";
  return name.substr(before.size(), name.size() - before.size() - after.size());
}

// Empty unless it is the vtable of a shared_ptr's counts, with the usual allocator and deleter.
std::string name_of_counted_class(const elf::Symbol& vtable) {
  static const std::regex kCounts(
      R"(vtable for std::_Sp_counted_ptr(?:_inplace)?<(.+?)(?: const)?(?:\*|, std::allocator<void>), \(__gnu_cxx::_Lock_policy\)\d>)");
  const std::string name = elf::demangle(vtable.name);
  std::smatch found;
  return name.size() < kLongestClassName && std::regex_match(name, found, kCounts) ? found.str(1)
                                                                                   : "";
}

// tickrec's interface is no part of a game's state, and Abseil's tables are read by their elements.
bool is_libraries_own(std::string_view name) {
  return name.starts_with("tickrec_") || name.starts_with("tickrec::") ||
         (name.starts_with("absl::") &&
          name.substr(0, name.find('<')).find("container_internal::") != std::string_view::npos);
}

void add_pointed_structs(Dwarf_Die scope, TypeReader& reader, std::vector<const Type*>& found,
                         int depth = 0) {
  for_each_child(scope, [&](Dwarf_Die child) {
    if (depth < kDeepestNesting) add_pointed_structs(child, reader, found, depth + 1);
    if (tag_of(child) != DW_TAG_variable && tag_of(child) != DW_TAG_formal_parameter) return;
    const std::optional<Dwarf_Die> pointer = plain_type_of(child);
    if (!pointer || tag_of(*pointer) != DW_TAG_pointer_type) return;
    const Type* target = reader.read_type_of(*pointer);
    if (target != nullptr && target->kind == Kind::kStruct &&
        std::ranges::count(found, target) == 0)
      found.push_back(target);
  });
}

void add_closures_among_arguments(Dwarf_Die instance, TypeReader& reader,
                                  std::vector<const Type*>& found, int depth = 0) {
  constexpr int kDeepestArgument = 8;
  if (depth == kDeepestArgument) return;
  for_each_child(instance, [&](Dwarf_Die child) {
    if (tag_of(child) == DW_TAG_GNU_template_parameter_pack)
      add_closures_among_arguments(child, reader, found, depth + 1);
    if (tag_of(child) != DW_TAG_template_type_parameter) return;
    std::optional<Dwarf_Die> type = plain_type_of(child);
    if (type && !is_record(tag_of(*type))) type = plain_type_of(*type);  // Of a reference.
    if (!type || !is_record(tag_of(*type))) return;
    if (name_of(*type).empty()) found.push_back(&reader.read(*type));
    if (name_of(*type).find("lambda") != std::string_view::npos)
      add_closures_among_arguments(*type, reader, found, depth + 1);
  });
}

std::vector<const Type*> read_closures_of(Dwarf_Die function, const DebugIndex& index,
                                          TypeReader& reader) {
  std::vector<const Type*> found;
  for (const Dwarf_Die entry : {function, origin_of(function)}) {
    const auto around = index.lambdas_templates.find(offset_of(entry));
    if (around == index.lambdas_templates.end()) continue;
    for (const Dwarf_Die instance : around->second)
      add_closures_among_arguments(instance, reader, found);
  }
  std::set<const Type*> seen;
  std::erase_if(found, [&](const Type* closure) { return !seen.insert(closure).second; });
  return found;
}

}  // namespace

Catalogue::Catalogue(const elf::File& library, uint64_t schema_address, const Type* schema) {
  if (library.bytes().size() >= SharedBytes::kLargeBytes) store_ = TypeStore::in_use();
  if (store_) {
    key_ = TypeStore::key_for(library.bytes());
    stored_ = store_->find(key_);
  }
  stored_.empty() ? read(library) : unpack(library);
  // A server's is stored last, with what has been learnt of its frames. A schema edits the types.
  if (store_ && (!frames_ || schema != nullptr)) {
    if (stored_.empty()) store_->keep(key_, pack());
    store_.reset();
  }
  if (schema != nullptr) choose_root(library, schema_address, *schema);
}

Catalogue::~Catalogue() {
  try {
    if (store_ && frames_->has_learnt()) store_->keep(key_, pack());
  } catch (const std::exception& error) {
    log::debug("types not stored", "error", error.what());
  }
}

void Catalogue::read(const elf::File& library) {
  auto own_index = std::make_unique<DebugIndex>(library);
  const DebugIndex& index = *own_index;
  has_debug_information_ = !index.definitions.empty();
  auto own_reader = std::make_unique<TypeReader>(library, index, types_, TypeReader::Known());
  TypeReader& reader = *own_reader;
  for (const auto& [name, entry] : index.definitions) {
    if (is_libraries_own(name)) continue;
    const Type* type = &reader.read(entry);
    const auto [first, last] = records_.equal_range(name);
    if (std::none_of(first, last, [&](const auto& known) { return known.second == type; }))
      records_.emplace(name, type);
  }
  for (const Dwarf_Die entry : index.unnamed_enums) unnamed_enums_.push_back(&reader.read(entry));
  for (const auto& [entry, function] : index.closures)
    closures_.emplace(function, &reader.read(entry));
  read_symbols(library, index, reader);
  folded_ = index.folded_variables;
  place_tables(library, index, reader);
  read_root_candidates(library, index, reader);
  reader.finish();
  named_numbers_ = read_named_numbers(index, numbered_templates_);
  if (library.symbol_named(ingame::kThreadsSymbol) != nullptr)
    frames_ =
        std::make_unique<FrameTables>(library, types_, std::move(own_index), std::move(own_reader));
}

void Catalogue::read_symbols(const elf::File& library, const DebugIndex& index,
                             TypeReader& reader) {
  ClassFinder classes(index, reader);
  for (const elf::Symbol& symbol : library.symbols()) {
    const Type* behind = nullptr;
    if (symbol.name.starts_with("_ZTVSt") &&
        symbol.name.find("_Sp_counted_ptr") != std::string_view::npos) {
      if (const Type* counted = classes.find(name_of_counted_class(symbol), symbol))
        counted_classes_[key_of(symbol)] = counted;
    } else if (symbol.name.starts_with("_ZTV")) {
      behind = classes.find(name_within(symbol, "vtable for ", ""), symbol);
    } else if (symbol.name.starts_with("_ZN7tickrec8describe6TypeOf")) {
      behind = classes.find(name_within(symbol, "tickrec::describe::TypeOf<", ">::value"), symbol);
    } else if (symbol.name == ingame::kThreadLocalsSymbol) {
      globals_[key_of(symbol)] = {&read_thread_local_sets(library, symbol, index, reader, types_)};
    } else if (const auto found = index.variables.find(symbol.address);
               found != index.variables.end()) {
      const auto& [entry, function] = found->second;
      const Type* type = reader.read_type_of(entry);
      if (const std::optional<Flag> flag = flag_of(entry); flag && type != nullptr)
        type = type->is_number() ? &types_.emplace_back(as_flag(*type, flag->values)) : nullptr;
      if (type != nullptr && type->size == symbol.size)
        globals_[key_of(symbol)] = {type, has_const_type(entry), function,
                                    std::string(name_of(entry))};
    } else if (const auto code = index.functions.find(symbol.address);
               code != index.functions.end()) {
      if (auto closures = read_closures_of(code->second, index, reader); !closures.empty())
        closures_of_functions_[key_of(symbol)] = std::move(closures);
      const auto callable = index.callables.find(offset_of(origin_of(code->second)));
      if (callable == index.callables.end()) continue;
      const auto& [parameter, is_kept] = callable->second;
      behind = reader.read_type_of(parameter);
      if (is_kept) kept_in_function_[behind] = *is_kept;
    }
    if (behind != nullptr) behind_symbols_[key_of(symbol)] = behind;
  }
}

void Catalogue::place_tables(const elf::File& library, const DebugIndex& index,
                             TypeReader& reader) {
  std::map<uint64_t, std::map<std::string_view, const Type*>> by_size_and_name;
  for (const Dwarf_Die entry : index.unplaced_tables) {
    const Type* type = reader.read_type_of(entry);
    if (type != nullptr && !type->is_number()) by_size_and_name[type->size][name_of(entry)] = type;
  }
  for (const elf::Symbol& symbol : library.symbols()) {
    const auto sized = by_size_and_name.find(symbol.size);
    if (sized == by_size_and_name.end() || symbol.kind != elf::Symbol::Kind::kObject) continue;
    const std::string name = elf::demangle(symbol.name);
    const auto named = sized->second.find(std::string_view(name).substr(name.rfind(':') + 1));
    if (named != sized->second.end())
      globals_.try_emplace(key_of(symbol), Global{named->second, true});
  }
}

void Catalogue::read_root_candidates(const elf::File& library, const DebugIndex& index,
                                     TypeReader& reader) {
  const elf::Symbol* symbol = library.symbol_named("tickrec_game_definition");
  const BytesView bytes = symbol != nullptr ? library.from(symbol->address) : "";
  if (bytes.size() < sizeof(tickrec_game)) return;
  const auto game = ByteReader(bytes).fixed<tickrec_game>();
  for (const uint64_t address :
       {reinterpret_cast<uint64_t>(game.create), reinterpret_cast<uint64_t>(game.step)}) {
    const auto function = index.functions.find(address);
    if (function != index.functions.end())
      add_pointed_structs(function->second, reader, root_candidates_);
  }
  std::erase_if(root_candidates_, [](const Type* type) { return type->name == "tickrec_action"; });
}

void Catalogue::choose_root(const elf::File& library, uint64_t schema_address, const Type& schema) {
  // TICKREC_DESCRIBE's symbol names the type. A schema that is written by hand has only its shape.
  const elf::Symbol* symbol = library.symbol_at(schema_address);
  const auto named =
      symbol != nullptr ? behind_symbols_.find(key_of(*symbol)) : behind_symbols_.end();
  if (named != behind_symbols_.end()) {
    root_ = &add_description(*named->second, schema);
    return;
  }
  std::vector<const Type*> fitting = root_candidates_;
  const auto misfits = [&](const Type* type) { return !can_describe(schema, *type); };
  std::erase_if(fitting, misfits);
  if (fitting.size() != 1) {
    fitting.clear();
    for (const auto& [name, type] : records_) {
      if (!misfits(type)) fitting.push_back(type);
    }
  }
  if (fitting.size() > 1)
    std::erase_if(fitting, [&](const Type* type) { return type->name != schema.name; });
  root_ = fitting.size() == 1 ? &add_description(*fitting.front(), schema) : &schema;
}

bool Catalogue::rename(const Rename& rename) {
  store_.reset();
  return std::ranges::count_if(types_, [&](Type& type) { return rename.apply_to(type); }) > 0;
}

const Catalogue::Global* Catalogue::global(const elf::Symbol& symbol) const {
  const auto found = globals_.find(key_of(symbol));
  return found != globals_.end() ? &found->second : nullptr;
}

const Type* Catalogue::class_of(const elf::Symbol& vtable) const {
  const auto found = behind_symbols_.find(key_of(vtable));
  return found != behind_symbols_.end() && vtable.name.starts_with("_ZTV") ? found->second
                                                                           : nullptr;
}

const Type* Catalogue::class_counted_by(const elf::Symbol& vtable) const {
  const auto found = counted_classes_.find(key_of(vtable));
  return found != counted_classes_.end() ? found->second : nullptr;
}

std::vector<const Type*> Catalogue::closures_of(const elf::Symbol& function) const {
  const auto found = closures_of_functions_.find(key_of(function));
  return found != closures_of_functions_.end() ? found->second : std::vector<const Type*>();
}

bool Catalogue::is_kept_in_function(const Type& callable) const {
  if (callable.size > kCallableBytes || callable.alignment > sizeof(void*)) return false;
  const auto found = kept_in_function_.find(&callable);
  return found != kept_in_function_.end() ? found->second : is_trivial(callable);
}

const Type* Catalogue::callable_of(const elf::Symbol& function) const {
  const auto found = behind_symbols_.find(key_of(function));
  const bool is_code = function.kind == elf::Symbol::Kind::kFunction;
  return found != behind_symbols_.end() && is_code ? found->second : nullptr;
}

}  // namespace tickrec::types
