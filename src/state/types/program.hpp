#pragma once

#include <deque>
#include <mutex>
#include <span>

#include "base/bytes.hpp"
#include "game/elf/file.hpp"
#include "game/loader/definition.hpp"
#include "game/runtime/thread_table.hpp"
#include "state/types/catalogue.hpp"

namespace tickrec::types {

// The state of rand(), which a build has only if it calls that.
constexpr const char* kRandSymbol = "libc_rand";

// A build's library, read as data. None of its code runs, so a process can hold any number.
class Program {
 public:
  // Throws kInvalid unless tickrec_add_game() built `library`.
  explicit Program(SharedBytes library);
  // The one that all users of these very bytes share, so that their types are read once.
  static std::shared_ptr<const Program> of(const SharedBytes& library);

  const elf::File& file() const { return file_; }
  const game::Definition& definition() const { return definition_; }
  // Null if the game has none.
  const Type* schema() const { return schema_; }
  // The global that leads to a server's threads. Null in any other game.
  const elf::Symbol* threads() const { return threads_; }
  ingame::FramePlace place_in_frame(BytesView world) const;
  // The first call, from any thread, reads the debug information.
  const Catalogue& types() const;
  // Before anything else has used its types. False if it has no such name.
  bool rename(const Rename& rename) { return types(), types_->rename(rename); }

  // Whether `address` is in the library: its code, its constants or its globals.
  bool holds(uint64_t address) const {
    return address >= ingame::kLibraryAddress &&
           address < ingame::kGlobalsAddress + definition_.globals_bytes &&
           (address < ingame::kWorldAddress || address >= ingame::kGlobalsAddress);
  }
  // The string literal at `address`: a constant that no symbol names.
  std::optional<std::string_view> literal_at(uint64_t address) const;
  // Such a constant may be a text of wider characters, if its bytes read as one of at least two.
  struct WideText {
    uint64_t start;   // It may be before the address that was asked about.
    BytesView bytes;  // With the last character, which is zero.
    uint64_t width;
  };
  std::optional<WideText> wide_literal_around(uint64_t address) const;
  // The globals that lie in the world.
  std::span<const elf::Symbol> globals() const;
  // The game's own globals and constants whose types are known, by path_of().
  using NamedGlobals = std::vector<std::pair<std::string, const elf::Symbol*>>;
  const NamedGlobals& named_globals() const;
  // Its path_name(). If another global has that too, its file comes first, as in "lift::timer".
  std::string path_of(const elf::Symbol& global) const;

 private:
  void tell_namesakes_apart() const;

  elf::File file_;
  game::Definition definition_;
  const elf::Symbol* threads_ = file_.symbol_named(ingame::kThreadsSymbol);
  const elf::Symbol* frame_place_ = file_.symbol_named(ingame::kFramePlaceSymbol);
  std::deque<Type> described_;
  const Type* schema_ = nullptr;
  mutable std::once_flag has_read_types_;
  mutable std::optional<Catalogue> types_;
  mutable std::once_flag has_named_globals_;
  mutable NamedGlobals named_globals_;
  mutable std::map<const elf::Symbol*, std::string> told_apart_;
};

// Such as "zoo::feed(Animal&)" or "the asset maps/dunes.bin".
std::string display_name(const elf::Symbol& symbol);
// What a path calls a global: "g_score", "zoo::motto", or "spawn::count" for a function's static.
std::string path_name(const elf::Symbol& global);
// The compiler's note that a static has been constructed.
inline bool is_guard(const elf::Symbol& global) { return global.name.starts_with("_ZGV"); }
// A guard, or the standard library's or tickrec's.
bool is_tools_own(const elf::Symbol& global);
// Those, and state that the runtime keeps for the game, such as rand()'s.
bool is_librarys(const elf::Symbol& global);
inline bool is_function_static(const elf::Symbol& global) { return global.name.starts_with("_ZZ"); }
inline bool is_vtable(const elf::Symbol& symbol) { return symbol.name.starts_with("_ZTV"); }

}  // namespace tickrec::types
