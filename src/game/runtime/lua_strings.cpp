// Lua 5.3 and 5.4 cache the strings that C passes them, in a slot that the text's address picks.
// Any patch that moves a literal would then write other slots, and its world could no longer be
// compared word for word. So the cache is passed over, for the price of hashing a short name.
#include <cstring>

extern "C" {

struct lua_State;
struct TString;
TString* luaS_newlstr(lua_State* lua, const char* text, size_t size);

TString* __wrap_luaS_new(lua_State* lua, const char* text) {
  return luaS_newlstr(lua, text, std::strlen(text));
}
}
