#pragma once

#include <cstdint>
#include <memory>

namespace tickrec::game {

// A world's whole table of write marks is read after each step. So a large world gets larger cards,
// which keep that table within 1 MiB. This is the process's marked code, rewritten for them.
class LargerCards {
 public:
  static unsigned bits_for(uint64_t world_bytes);

  // Any thread may make it, even during a step. There must be a MarkedCode. Throws kSystem.
  explicit LargerCards(unsigned bits);

  // Call it once, between calls into the game, when its marks so far have been read. If the system
  // refuses, the cards stay as they are.
  void install();

 private:
  struct Unmap {
    void operator()(char* place) const;
    size_t size;
  };

  const unsigned bits_;
  std::unique_ptr<char, Unmap> code_;
};

}  // namespace tickrec::game
