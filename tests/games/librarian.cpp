// Tables whose keys the game's own code orders or hashes. They are filled in step 50, and only
// walked after that, so a patch that orders them otherwise shows nothing in a world that it is
// handed.
#include <absl/container/flat_hash_set.h>

#include <set>
#include <unordered_set>

#include "tickrec/game.hpp"

#ifdef MOVED
extern "C" [[gnu::used, gnu::retain]] void librarian_padding() { asm(".fill 208, 1, 0x90"); }
#endif

namespace librarian {

struct Book {
  int shelf = 0;
  int pages = 0;

  bool operator==(const Book&) const = default;
#ifdef NEW_OPERATOR
  bool operator<(const Book& other) const { return shelf > other.shelf; }
#else
  bool operator<(const Book& other) const { return shelf < other.shelf; }
#endif
  template <typename State>
  friend State AbslHashValue(State state, const Book& book) {
#ifdef NEW_ABSEIL_HASH
    return State::combine(std::move(state), book.pages);
#else
    return State::combine(std::move(state), book.shelf);
#endif
  }
};

#ifdef NEW_RANKS
const int kRanks[] = {0, 1, 2, 3, 4, 5, 7, 6};
#else
const int kRanks[] = {7, 1, 2, 3, 4, 5, 6, 0};
#endif
[[gnu::noinline]] int rank_of(int shelf) {
#ifdef NEW_CALLEE
  return -kRanks[shelf % 8];
#else
  return kRanks[shelf % 8];
#endif
}
struct ByRank {
  bool operator()(int one, int other) const { return rank_of(one) < rank_of(other); }
};

struct ByPages {
#ifdef NEW_HASH
  size_t operator()(const Book& book) const { return book.pages % 3; }
#else
  size_t operator()(const Book& book) const { return book.pages % 5; }
#endif
};

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
  World(uint64_t, std::string_view) {}

  void step(uint64_t number, tickrec::Actions) {
    for (int shelf = 0; number == 50 && shelf < 8; ++shelf) shelve({shelf, 100 + 7 * shelf});
#ifdef MOVED
    if (number == 170) ++read;
#endif
    if (number != 150) return;
    for (const Book& book : sorted) note(book.shelf);
    for (const int shelf : ranked) note(shelf);
    for (const Book& book : hashed) note(book.shelf);
    for (const Book& book : flat) note(book.shelf);
  }

  void shelve(const Book& book) {
    add(sorted, book);
    add(ranked, book.shelf);
    add(hashed, book);
    add(flat, book);
  }
  // Apart, so that a patch changes the code of one table only.
  [[gnu::noinline]] static void add(auto& table, const auto& key) { table.insert(key); }
  void note(int shelf) { read = read * 31 + shelf; }

  std::set<Book> sorted;
  std::set<int, ByRank> ranked;
  std::unordered_set<Book, ByPages> hashed;
  absl::flat_hash_set<Book> flat;
  uint64_t read = 0;
};

}  // namespace librarian

TICKREC_GAME(librarian::World, "librarian", 30);
