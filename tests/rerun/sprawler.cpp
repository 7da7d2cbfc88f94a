// A game with no heap_bytes(), whose world grows in most steps: by small blocks, by ever larger
// maps, and by arenas from mmap(). Each macro that CMakeLists.txt defines makes one patch.
#include <sys/mman.h>

#include <algorithm>
#include <map>
#include <memory>
#include <vector>

#include "tickrec/game.hpp"

namespace sprawler {

constexpr size_t kPage = 4096;
constexpr size_t kArenaBytes = 1 << 20;

#ifdef NEW_GLOBAL
const std::vector<std::string> kGreetings(100, std::string(100, 'o'));
#endif

void expect(bool holds, const char* what) {
  if (!holds) tickrec_fail(what);
}

char* map(size_t bytes, int access = PROT_READ | PROT_WRITE, void* at = nullptr) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | (at != nullptr ? MAP_FIXED : 0);
  return static_cast<char*>(mmap(at, bytes, access, flags, -1, 0));
}

// As allocators do it: reserve twice as much, give the ends back, and commit the rest.
char* aligned_arena() {
  char* const reserved = map(2 * kArenaBytes, PROT_NONE);
  const size_t head = -reinterpret_cast<uintptr_t>(reserved) % kArenaBytes;
  if (head > 0) munmap(reserved, head);
  munmap(reserved + head + kArenaBytes, kArenaBytes - head);
  expect(mprotect(reserved + head, kArenaBytes, PROT_READ | PROT_WRITE) == 0, "mprotect failed");
  return reserved + head;
}

void try_the_rest_of_mmap() {
  char* pages = map(3 * kPage);
  std::fill_n(pages, 3 * kPage, 1);
  madvise(pages, kPage, MADV_DONTNEED);
  expect(map(kPage, PROT_READ, pages + kPage) == pages + kPage, "MAP_FIXED failed");
  pages = static_cast<char*>(mremap(pages, 3 * kPage, 9 * kPage, MREMAP_MAYMOVE));
  expect(std::count(pages, pages + 9 * kPage, 1) == kPage && pages[2 * kPage] == 1, "wrong pages");
  munmap(pages, 9 * kPage);
  expect(map(1ULL << 36, PROT_NONE) == MAP_FAILED && errno == ENOMEM, "64 GiB were mapped");
}

struct House {
#ifdef NEW_FIELD
  int chimneys = 1;
#endif
  uint64_t rent = 0;
  std::vector<char> rooms = std::vector<char>(30'000, 'r');
};
#ifdef NEW_FIELD
TICKREC_DESCRIBE(House, chimneys, rent, rooms);
#endif

struct World {
  World(uint64_t, std::string_view config) : quirk(config), land(3 << 20, 1) {}

  void step(uint64_t number, tickrec::Actions) {
    houses.push_back(std::make_unique<House>());
    houses.back()->rent = number;
#ifdef NEW_RENT
    if (number == 170) ++houses.back()->rent;
#endif
    if (number % 75 == 0) land = std::vector<char>(land.size() * 2, static_cast<char>(number));
    expect(reinterpret_cast<uintptr_t>(land.data()) % (256 << 10) == 0, "land is not on a chunk");
    if (number % 10 == 1) change_arena();
    total += static_cast<uint64_t>(++arena[number * 4001 % kArenaBytes] + land[number]);
    if (quirk == "addresses") total = total * 31 + reinterpret_cast<uintptr_t>(houses.back().get());
    if (quirk == "crash" && number == 190) land.reserve(5ULL << 30);
    if (quirk == "vast" && number == 200) land.reserve(2'600'000'000);
    try_the_rest_of_mmap();
  }

  void change_arena() {
    if (arena != nullptr) munmap(arena, kArenaBytes);
    arena = aligned_arena();
    // Land and houses take 27 MiB by step 200. The 20 arenas would be 40 more.
    expect(arena - reinterpret_cast<char*>(this) < 36 << 20, "unmapped arenas are not used again");
  }

  std::string quirk;
  std::vector<char> land;
  std::vector<std::unique_ptr<House>> houses;
  char* arena = nullptr;
  uint64_t total = 0;
};

// It saves more in every step.
struct Saver {
  Saver(uint64_t, std::string_view) {}
  void step(uint64_t number, tickrec::Actions) { bytes.append(20'000, static_cast<char>(number)); }
  void save() const { tickrec_save(bytes.data(), bytes.size()); }
  static Saver* load(std::string_view saved) {
    auto* const saver = new Saver(0, {});
    saver->bytes = saved;
    return saver;
  }

  std::string bytes;
};

}  // namespace sprawler

#ifdef SAVER
TICKREC_GAME(sprawler::Saver, "sprawler", 30);
#else
TICKREC_GAME(sprawler::World, "sprawler", 30);
#endif
