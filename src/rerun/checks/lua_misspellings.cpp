#include "rerun/checks/lua_misspellings.hpp"

#include <algorithm>
#include <cctype>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/checks/lua_source.hpp"

namespace tickrec::rerun {
namespace {

// In the registry. It has the Use of each text of the source, and of each name of an enum.
constexpr const char* kUses = "tickrec.uses";
// Shorter words are too often a letter away from another word.
constexpr size_t kShortestWithASlip = 5;

enum class Use : uint8_t { kNone, kOnlyCompared, kOnlyAName, kOther };

Use use_of(lua_State* lua, const char* text) {
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kUses);
  lua_getfield(lua, -1, text);
  const auto use = static_cast<Use>(lua_tointeger(lua, -1));
  lua_pop(lua, 2);
  return use;
}

void add_use(lua_State* lua, const std::string& text, Use use) {
  if (const Use before = use_of(lua, text.c_str()); before != Use::kNone && before != use)
    use = Use::kOther;
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kUses);
  lua_pushinteger(lua, static_cast<lua_Integer>(use));
  lua_setfield(lua, -2, text.c_str());
  lua_pop(lua, 1);
}

// In lower case, without underscores or a constant's `k`.
std::string letters_of(std::string_view name) {
  if (name.size() > 1 && name[0] == 'k' && std::isupper(static_cast<unsigned char>(name[1])) != 0)
    name.remove_prefix(1);
  std::string letters;
  for (const unsigned char c : name) {
    if (c != '_') letters += static_cast<char>(std::tolower(c));
  }
  return letters;
}

// Another letter, a digit, or a letter more at either end makes another name: `TeamB`, `Phase12`.
bool is_slip_for(std::string_view written, std::string_view name) {
  std::string longer = letters_of(written), shorter = letters_of(name);
  if (longer == shorter) return true;
  if (longer.size() < shorter.size()) std::swap(longer, shorter);
  const size_t at = std::ranges::mismatch(longer, shorter).in1 - longer.begin();
  if (longer.size() < kShortestWithASlip || at == 0 || at + 1 >= longer.size() ||
      std::isalpha(static_cast<unsigned char>(longer[at])) == 0)
    return false;
  if (longer.size() > shorter.size()) return longer.erase(at, 1) == shorter;
  std::swap(longer[at], longer[at + 1]);
  return longer == shorter;
}

}  // namespace

void note_written_texts(lua_State* lua, std::string_view source) {
  for (const QuotedText& quoted : quoted_texts(source))
    add_use(lua, std::string(quoted.text), quoted.is_compared ? Use::kOnlyCompared : Use::kOther);
}

void note_enums_names(lua_State* lua, const types::Type& type) {
  for (const auto& [name, number] : type.enumerators) add_use(lua, name, Use::kOnlyAName);
}

void note_worlds_text(lua_State* lua, const std::string& text) {
  if (use_of(lua, text.c_str()) != Use::kNone) add_use(lua, text, Use::kOther);
}

void refuse_misspelt_name(lua_State* lua, int one, int other) {
  if (lua_type(lua, one) != LUA_TSTRING || lua_type(lua, other) != LUA_TSTRING) return;
  const char *name = lua_tostring(lua, one), *written = lua_tostring(lua, other);
  if (use_of(lua, name) != Use::kOnlyAName) std::swap(name, written);
  if (use_of(lua, name) != Use::kOnlyAName || use_of(lua, written) != Use::kOnlyCompared ||
      !is_slip_for(written, name))
    return;
  fail(Cause::kInvalid,
       "'{}' is compared with '{}', which no enum that the check has read has; if that is no "
       "misspelling, use rawequal",
       printable(name), printable(written));
}

}  // namespace tickrec::rerun
