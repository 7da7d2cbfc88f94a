#include "state/types/named_numbers.hpp"

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <set>
#include <utility>

#include "state/types/debug_index.hpp"

namespace tickrec::types {

using namespace dwarf;

namespace {

// Such as "3", "(-1)", "0x10u" or "(1 << 4)".
std::optional<int64_t> integer_in_macro(const char* text) {
  const auto skip = [&](std::string_view characters) {
    while (*text != '\0' && characters.find(*text) != std::string_view::npos) ++text;
  };
  const auto next_number = [&]() -> std::optional<uint64_t> {
    skip("( ");
    char* end = nullptr;
    const uint64_t number = std::strtoull(text, &end, 0);
    if (std::exchange(text, end) == end) return std::nullopt;
    skip("uUlL) ");
    return number;
  };
  std::optional<uint64_t> value = next_number();
  if (value && std::string_view(text).starts_with("<<")) {
    skip("<");
    const std::optional<uint64_t> shift = next_number();
    value = shift && *shift < 64 ? std::optional(*value << *shift) : std::nullopt;
  }
  return value && *text == '\0' ? std::optional(static_cast<int64_t>(*value)) : std::nullopt;
}

// As "Tally" in "Tally<__COUNTER__>", or "every" in "every<int, __LINE__>".
void add_numbered_templates(std::string_view macro, std::set<std::string>& names) {
  constexpr std::string_view kBounds = "<>;{}";
  for (const std::string_view number : {"__COUNTER__", "__LINE__"}) {
    for (size_t at = macro.find(number); at != macro.npos; at = macro.find(number, at + 1)) {
      const size_t open = macro.find_last_of(kBounds, at), close = macro.find_first_of(kBounds, at);
      if (open == macro.npos || close == macro.npos || macro[open] != '<' || macro[close] != '>')
        continue;
      const size_t end = open > 0 && macro[open - 1] == ' ' ? open - 1 : open;
      size_t start = end;
      while (start > 0 &&
             (std::isalnum(static_cast<uint8_t>(macro[start - 1])) != 0 || macro[start - 1] == '_'))
        --start;
      if (start < end) names.emplace(macro.substr(start, end - start));
    }
  }
}

class MacroReader {
 public:
  MacroReader(NamedNumbers& found, std::set<std::string>& numbered_templates)
      : found_(found), numbered_templates_(numbered_templates) {}

  void read(Dwarf_Die unit) {
    debug_info_ = dwarf_cu_getdwarf(unit.cu);
    if (has(unit, DW_AT_macros) || has(unit, DW_AT_GNU_macros))
      dwarf_getmacros(&unit, visit, this, DWARF_GETMACROS_START);
  }

 private:
  static int visit(Dwarf_Macro* macro, void* reader) {
    static_cast<MacroReader*>(reader)->add(macro);
    return DWARF_CB_OK;
  }

  void add(Dwarf_Macro* macro) {
    unsigned opcode = 0;
    dwarf_macro_opcode(macro, &opcode);
    // Source files share the lists of their headers' macros.
    if (Dwarf_Word list = 0; opcode == DW_MACRO_import && dwarf_macro_param1(macro, &list) == 0 &&
                             depth_ < kDeepestNesting && imported_.insert(list).second) {
      ++depth_;
      dwarf_getmacros_off(debug_info_, list, visit, this, DWARF_GETMACROS_START);
      --depth_;
    }
    Dwarf_Attribute definition;
    if ((opcode != DW_MACRO_define && opcode != DW_MACRO_define_strp &&
         opcode != DW_MACRO_define_strx) ||
        dwarf_macro_param(macro, 1, &definition) != 0)
      return;
    const char* const text = dwarf_formstring(&definition);
    if (text == nullptr || *text == '_') return;
    // Those of the compiler's command line have no line, and their order makes no list.
    if (Dwarf_Word line = 0; dwarf_macro_param1(macro, &line) != 0 || line == 0) return;
    add_numbered_templates(text, numbered_templates_);
    const std::string_view name =
        std::string_view(text).substr(0, std::string_view(text).find(' '));
    if (const std::optional<int64_t> value = integer_in_macro(text + name.size()))
      found_.push_back({std::string(name), *value});
  }

  NamedNumbers& found_;
  std::set<std::string>& numbered_templates_;
  Dwarf* debug_info_ = nullptr;
  std::set<Dwarf_Word> imported_;
  int depth_ = 0;
};

}  // namespace

NamedNumbers read_named_numbers(const DebugIndex& index,
                                std::set<std::string>& numbered_templates) {
  NamedNumbers found;
  MacroReader macros(found, numbered_templates);
  for (const Dwarf_Die unit : index.units) macros.read(unit);

  std::map<std::tuple<std::string_view, uint64_t, uint64_t, std::string_view>, int64_t> constants;
  for (Dwarf_Die entry : index.unplaced_tables) {
    const std::optional<Dwarf_Die> type = plain_type_of(entry);
    // Clang numbers a unit's own file 0, which libdw takes for none.
    const char* file = dwarf_decl_file(&entry);
    if (Dwarf_Die unit; file == nullptr && has(entry, DW_AT_decl_file) &&
                        dwarf_diecu(&entry, &unit, nullptr, nullptr) != nullptr)
      file = dwarf_diename(&unit);
    if (file == nullptr || !type || tag_of(*type) != DW_TAG_base_type || !has_const_type(entry) ||
        number_of(*type, DW_AT_encoding) == DW_ATE_float ||
        number_of(*type, DW_AT_encoding) == DW_ATE_boolean)
      continue;
    constants[{file, number_of(entry, DW_AT_decl_line), number_of(entry, DW_AT_decl_column),
               name_of(entry)}] = static_cast<int64_t>(number_of(entry, DW_AT_const_value));
  }
  for (const auto& [place, value] : constants)
    found.push_back({std::string(std::get<3>(place)), value});
  return found;
}

}  // namespace tickrec::types
