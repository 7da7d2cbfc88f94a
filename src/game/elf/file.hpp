#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/shared_bytes.hpp"

namespace tickrec::elf {

struct Segment {
  uint64_t address = 0;
  uint64_t memory_bytes = 0;
  BytesView data;  // The rest of its memory is zeros.
  bool is_code = false;
};

struct Section {
  std::string_view name;
  uint32_t type = 0;
  uint32_t link = 0;
  uint64_t address = 0;
  uint64_t offset = 0;  // In the file.
  BytesView data;
};

struct Symbol {
  enum class Kind : uint8_t { kFunction, kObject, kThreadLocal };

  std::string_view name;
  std::string_view source;  // The file that it is private to, if any.
  uint64_t address = 0;
  uint64_t size = 0;
  Kind kind = Kind::kObject;
  uint32_t number = 0;  // In the order of linking.
};

// The source of the symbols that name a game's gates (src/game/runtime/gates.S) after their
// imports.
constexpr std::string_view kGatesSymbol = "tickrec_gates";

// A symbol from another library, and the word in which the dynamic loader puts its address.
struct Import {
  std::string_view name;
  uint64_t slot = 0;
  uint64_t number = 0;  // In the dynamic symbol table, which is that of its gate.
  // It is weak, and no library had it as the game was linked. So it is null, and never called.
  bool is_absent = false;
};

// An x86-64 shared library. Views into it last as long as it does.
class File {
 public:
  // Throws kInvalid if `bytes` is anything else, or is cut short.
  explicit File(SharedBytes bytes);
  File(const File&) = delete;
  File& operator=(const File&) = delete;

  BytesView bytes() const { return bytes_; }
  const SharedBytes& shared_bytes() const { return bytes_; }
  const std::vector<Segment>& segments() const { return segments_; }
  const std::vector<Section>& sections() const { return sections_; }
  const Section* section(std::string_view name) const;

  // The file's bytes from `address` to the end of its segment; empty if there are none. Pointers
  // in them are right for the address at which the library was linked.
  BytesView from(uint64_t address) const;
  // The zero-terminated string there. Throws kInvalid.
  std::string_view string_at(uint64_t address) const;

  // Ordered by address, with thread-locals first.
  const std::vector<Symbol>& symbols() const { return symbols_; }
  const Symbol* symbol_named(std::string_view name) const;
  const Symbol* symbol_at(uint64_t address) const;
  // The files that it was compiled from, as Symbol::source names them.
  const std::vector<std::string_view>& sources() const { return sources_; }

  std::vector<Import> imports() const;
  // The addresses of all the words that the dynamic loader fills in.
  std::vector<uint64_t> relocated_words() const;
  std::vector<std::string_view> needed_libraries() const;

 private:
  void read_symbols();
  void name_gates(uint64_t first_gate);

  SharedBytes bytes_;
  std::vector<Segment> segments_;
  std::vector<Section> sections_;
  std::vector<Symbol> symbols_;
  std::vector<std::string_view> sources_;
};

// Whether it is a function of the code that tickrec links into a game.
bool is_runtimes(const Symbol& function);
// A symbol's name as it was written in the source.
std::string demangle(std::string_view name);

}  // namespace tickrec::elf
