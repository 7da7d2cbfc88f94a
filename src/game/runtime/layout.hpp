// Where everything lies in a process that runs a game. The loader, the code linked into the game
// and the tools that read a world all share it; docs/formats/world.md draws it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <ctime>
#include <string_view>

namespace tickrec::ingame {

constexpr uint64_t kPageBytes = 4096;
// A world's size, and the start of its heap, are multiples of this.
constexpr uint64_t kWorldGrainBytes = 256 << 10;

// Far from where the kernel and AddressSanitizer put things, and unlike any common number.
// cmake/tickrec-cc.in gives the linker kLibraryAddress and kGlobalsAddress.
constexpr uint64_t kWorldAddress = 0x2a5e'8000'0000;
constexpr uint64_t kGlobalsAddress = kWorldAddress + kPageBytes;
constexpr uint64_t kLibraryAddress = kWorldAddress - (1ULL << 30);
constexpr uint64_t kRuntimeAddress = kWorldAddress - (64 << 20);  // As in cmake/game_sections.ld.
constexpr uint64_t kWorldLimitAddress = kWorldAddress + (4ULL << 30);

// The game's stack, and the memory through which it is called. Neither is part of the world.
constexpr uint64_t kStackBytes = 8 << 20;
constexpr uint64_t kExchangeAddress = kLibraryAddress - (1ULL << 30);
constexpr uint64_t kStackTopAddress = kExchangeAddress;

// An asset's symbol is this, then its name in hex.
constexpr std::string_view kAssetSymbolPrefix = "tickrec_asset_";
// A global that points to the sets of thread_local variables.
constexpr std::string_view kThreadLocalsSymbol = "thread_local_sets";

constexpr uint64_t round_up(uint64_t value, uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

// Room for a patch's constructors, which may allocate more than the original's did.
constexpr uint64_t room_for_constructors(uint64_t original_bytes) {
  return round_up(2 * original_bytes + 4 * kWorldGrainBytes, kWorldGrainBytes);
}

// The heap is a run of blocks, each a Block and then its payload. A free payload is all zeros after
// its two list links, so that the past leaves no trace in the world.
struct Block {
  static constexpr uint64_t kInUse = 1;

  uint64_t previous_bytes;  // Of the block just below; 0 for the first of a region.
  uint64_t bytes_and_flag;  // Including this header.

  uint64_t bytes() const { return bytes_and_flag & ~kInUse; }
  bool in_use() const { return (bytes_and_flag & kInUse) != 0; }
};

// Free blocks, by size: four lists for each power of two.
struct FreeLists {
  static constexpr size_t kCount = 128;

  uint64_t occupied[kCount / 64];
  struct FreeBlock* first[kCount];
};

// What rand() and drand48() remember.
struct RandState {
  static constexpr uint32_t kWords = 31;

  uint32_t words[kWords];
  uint32_t next;
  uint16_t rand48[3];
  bool is_seeded;

  bool operator==(const RandState&) const = default;
};

// What localtime() and asctime() point to.
struct TimeResults {
  std::tm parts;
  char text[26];
};

// The first page of every world.
struct WorldHeader {
  static constexpr uint64_t kMagic = 0x3130'646c'726f'7774;  // "tworld01"

  uint64_t magic;
  uint64_t heap_begin;
  uint64_t heap_end;
  uint64_t root;               // The address of the value that the schema describes.
  uint64_t saved_bytes;        // For a game that owns its memory: what it saved, at `root`.
  uint64_t constructor_bytes;  // What the globals' constructors allocated.
  FreeLists free_lists;
  // These are zero in a world that an older build made.
  uint64_t reserve_begin;  // A region of the heap that is kept for a patch's constructors.
  uint64_t reserve_end;
  uint64_t reserve_is_used;
  struct Arena* arenas;  // What mmap() has given.
  // By how much the steady clock is ahead of the room's age, and what it last said.
  uint64_t clock_lead_ns;
  uint64_t clock_latest_ns;
  RandState rand;  // Of a game that owns its memory. Any other has it among its globals.
  struct KeptText* variables;  // What getenv() has given.
  TimeResults times;
  uint64_t float_modes;     // The x87's above MXCSR's. 0 while they are as the process started.
  uint64_t waited_work_ns;  // What loops that wait for clock() have added to it.
  // What the game has done to its process: see process_settings.cpp.
  char working_folder[512];
  char set_variables[2048];
  // What __builtin_cpu_supports() goes by. Zeros if the game does not use it.
  uint32_t processor_model[16];
  uint64_t stack_canary;  // A server's. With 0 it has the one that libraries have.

  uint64_t world_bytes() const { return heap_end - kWorldAddress; }
  bool has_unused_reserve() const { return reserve_end != 0 && reserve_is_used == 0; }
};
static_assert(sizeof(WorldHeader) <= kPageBytes);

}  // namespace tickrec::ingame
