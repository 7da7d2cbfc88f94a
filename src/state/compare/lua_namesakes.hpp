// A Lua table may have keys that only their identity tells apart, such as coroutines. Their
// addresses say nothing of which is which, once two worlds have allocated differently.
#pragma once

#include <map>
#include <span>

#include "state/compare/walk.hpp"
#include "state/types/lua_state.hpp"

namespace tickrec::types {

struct KeyedEntry {
  uint64_t print;  // Of its key.
  lua::Entry entry;
};

// For the entries of two tables that have one `print`.
inline bool are_namesakes(Both<std::span<const KeyedEntry>> entries) {
  return entries[kOriginal].size() > 1 || entries[kPatched].size() > 1;
}

// Pairs such entries by what the walk has paired already, and by what the rest lead to.
class NamesakePairer {
 public:
  struct Pair {
    Both<lua::Entry> entries;  // One's key is nil if the other has no partner.
    bool is_guess = false;
  };

  explicit NamesakePairer(Walk& walk) : walk_(walk) {}

  // In a weak table, an entry that is left over may be one that the other has lost.
  std::vector<Pair> pair(Both<std::span<const KeyedEntry>> namesakes, bool is_weak);

 private:
  using Entries = Both<std::vector<lua::Entry>>;
  // What a round of pairing goes by.
  struct Evidence {
    bool has_keys;
    bool has_values;
    bool has_code;
  };

  void pair_equals(Entries& left, Evidence evidence, std::vector<Pair>& pairs);
  uint64_t digest(Side side, lua::Value value, bool has_code, int depth);
  uint64_t digest_of_object(Side side, lua::Value object, bool has_code, int depth);
  uint64_t digest_of_pointer(Side side, uint64_t pointer);
  uint64_t digest_of_bytes(Side side, uint64_t address, uint64_t size) const;
  bool is_address(Side side, uint64_t word) const;

  Walk& walk_;
  std::map<std::tuple<Side, uint64_t, bool, int>, uint64_t> digests_;
};

}  // namespace tickrec::types
