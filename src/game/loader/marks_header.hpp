#pragma once

#include <cstdint>

namespace tickrec::game {

constexpr const char* kMarksSection = ".tickrec.marks";

// Starts that section. The detours, the marked copy and the map follow: docs/formats/marks.md.
struct MarksHeader {
  // Any change to the section, or to an address that marked code writes, needs a new one. Older
  // builds then run unmarked.
  static constexpr uint64_t kMagic = 0x3230'736b'7261'6d74;  // "tmarks02"

  uint64_t magic = kMagic;
  uint64_t code_address = 0;
  uint64_t code_bytes = 0;
  uint64_t code_digest = 0;  // XXH3 of the code that was copied.
  uint64_t copy_address = 0;
  uint64_t copy_bytes = 0;
};

}  // namespace tickrec::game
