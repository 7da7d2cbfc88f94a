// The server's program, libraries and modules, as tickrec-link describes them. Each is known by its
// number, and the program's is 0. A list of numbers ends with -1, and any other list with zeros.
#pragma once

#include <cstdint>
#include <span>

namespace tickrec::ingame {

template <typename T>
std::span<const T> list_at(const T* first, const auto& is_end) {
  const T* end = first;
  while (end != nullptr && !is_end(*end)) ++end;
  return {first, end};
}

inline std::span<const int> numbers_at(const int* first) {
  return list_at(first, [](int number) { return number < 0; });
}

// What one of a file's names means, if `root` is the module that has loaded that file.
struct Binding {
  // Of a name that the loader may look up only as it is first called.
  struct Lazy {
    bool is_called;
    int root;  // 0, unless the file's own root was unloaded before then.
  };

  int root, definer;
  const int* rivals;  // Null unless the name is unique: all the files that define it.
  // These are null unless two roots disagree. The file then reaches the name through `slot`, which
  // is outside the world.
  void** slot;
  void* address;
  Lazy* lazy;
};

struct LinkedFile {
  using Call = void (*)();
  struct Export {
    const char* name;
    void* address;
  };
  // Addresses of globals, or offsets in a thread's set.
  struct Range {
    uint64_t begin, end;
  };
  // It has no addresses, and a name that a comparison passes over.
  struct State {
    int place;  // In the order of loading, from 1. 0 unless it has been loaded late, and still is.
    int root;
    int opens;
    bool is_set_up, was_opened, is_lasting, is_lazy;
  };

  const int* needed;
  const int* scope;   // Itself and all that it needs, the nearest first.
  const int* parts;   // The same, in the order of their constructors.
  const Call* calls;  // Two lists: its constructors, and its destructors.
  State* state;
  const Export* exports;  // Null unless it was named as a module.

  // ---- Null if it is loaded with the program ----
  const void* handle;  // What it gives to __cxa_atexit().
  const Binding* bindings;
  const Range* shared;  // Its unique variables that others use too, and that so outlive it.
  Range data, zeros;
  // Whether it has been loaded, and then its data as that first was. The copy has addresses with no
  // types, so it is kept out of the heap, where it would count as a difference between builds.
  bool* first_data;
  Range thread_locals[2];
  uint64_t asks_to_last;

  bool is_late() const { return handle != nullptr; }
  bool is_loaded() const { return !is_late() || state->place > 0; }
};
static_assert(sizeof(LinkedFile::State) == 16 && sizeof(Binding::Lazy) == 8);

extern "C" const LinkedFile tickrec_files[];
// Those of the archives that replace other people's libraries.
extern "C" const LinkedFile::Call tickrec_archives_calls[];

}  // namespace tickrec::ingame
