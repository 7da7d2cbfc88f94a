#include "game/loader/larger_cards.hpp"

#include <sys/mman.h>

#include <bit>
#include <cstring>
#include <optional>

#include "base/error.hpp"
#include "game/loader/marked_code.hpp"
#include "game/runtime/cards.hpp"

namespace tickrec::game {
namespace {

using namespace cards;

constexpr unsigned kMostTableBits = 20;  // Reading it from memory takes 40 µs.

// The instructions below are those of marks::Assembler, and docs/formats/marks.md lists them. None
// is shorter than nine bytes, so none can be a constant within another instruction.
constexpr size_t kRotationBytes = 6;

// Whether `rorx $bits, reg, reg` starts here.
bool is_rotation(const uint8_t* code, unsigned bits) {
  return code[0] == 0xc4 && (code[1] == 0x43 || code[1] == 0xe3) && code[2] == 0xfb &&
         code[3] == 0xf0 && code[5] == bits;
}

// `addr32 movb $1, offset(...)`, with an offset of four bytes.
struct SetByte {
  static constexpr uint8_t kPrefix = 0x67;
  static constexpr size_t kMostBytes = 10;
  static constexpr uint8_t kNoRegisters = 0x25;  // As its SIB byte.
  static constexpr uint8_t kR11PlusRcx = 0x0b;

  static std::optional<SetByte> at(uint8_t* code) {
    code += code[1] == 0x41 ? 2 : 1;
    if (*code++ != 0xc6) return std::nullopt;
    const uint8_t mod_rm = *code++;
    const uint8_t sib = (mod_rm & 7) == 4 ? *code++ : 0;
    const bool is_fixed = mod_rm == 0x04 && sib == kNoRegisters;
    if ((!is_fixed && (mod_rm & 0xf8) != 0x80) || code[4] != 1) return std::nullopt;
    SetByte found{code, 0, is_fixed, sib == kR11PlusRcx};
    std::memcpy(&found.offset, code, sizeof found.offset);
    return found;
  }

  uint8_t* offset_at;
  uint32_t offset;
  bool is_fixed;
  bool is_in_loop;
};

// `before` is the code up to the instruction.
void rewrite_mark(std::span<uint8_t> before, const SetByte& set, unsigned from, unsigned to) {
  const auto rotate_further = [&](size_t distance) {
    if (distance > before.size() || !is_rotation(&before[before.size() - distance], from))
      fail(Cause::kSystem, "the build has a write mark of an unknown form");
    before[before.size() - distance + kRotationBytes - 1] = static_cast<uint8_t>(to);
  };
  if (set.is_fixed && set.offset - kTableAddress < kTableBytes) {
    const auto offset =
        static_cast<uint32_t>(kTableAddress + ((set.offset - kTableAddress) >> (to - from)));
    std::memcpy(set.offset_at, &offset, sizeof offset);
  } else if (set.offset == kTableAddress) {
    rotate_further(kRotationBytes);
  } else if (set.is_in_loop && set.offset == kTableAddress - 1) {
    // Of a string instruction. Its address is rotated and then its count, each with a `lea` after
    // it.
    constexpr size_t kToCount = kRotationBytes + 3;
    rotate_further(kToCount);
    rotate_further(kRotationBytes + 8 + kToCount);
    // That last `lea` adds to the count of whole cards. The bytes may begin and end within a card,
    // and a mark reaches only kCardBytes past its own, so a larger last card needs a mark too.
    before.back() = 2;
  }
}

// The code is followed by zeroes.
void rewrite_marks(std::span<uint8_t> code, unsigned from, unsigned to) {
  for (size_t at = 0; at < code.size(); ++at) {
    if (code[at] != SetByte::kPrefix) continue;
    if (const auto set = SetByte::at(&code[at])) rewrite_mark(code.first(at), *set, from, to);
  }
}

}  // namespace

unsigned LargerCards::bits_for(uint64_t world_bytes) {
  const unsigned world_bits = std::bit_width(world_bytes - 1);
  return std::clamp(world_bits, kMostTableBits + kCardBits, kMostTableBits + kMostCardBits) -
         kMostTableBits;
}

LargerCards::LargerCards(unsigned bits) : bits_(bits) {
  const std::span<const char> old = MarkedCode::copy();
  TICKREC_ASSERT(bits > card_bits && bits <= kMostCardBits && !old.empty());
  const size_t size = old.size() + SetByte::kMostBytes;
  void* const place =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (place == MAP_FAILED) fail_errno("copy the game's code");
  code_ = {static_cast<char*>(place), Unmap{size}};
  std::memcpy(place, old.data(), old.size());
  rewrite_marks({static_cast<uint8_t*>(place), old.size()}, card_bits, bits);
  if (mprotect(place, size, PROT_READ | PROT_EXEC) != 0)
    fail_errno("run a copy of the game's code");
}

void LargerCards::Unmap::operator()(char* place) const { munmap(place, size); }

// With MREMAP_DONTUNMAP (Linux 5.13), the addresses that it leaves stay this object's.
void LargerCards::install() {
  const std::span<char> old = MarkedCode::copy();
  if (mremap(code_.get(), old.size(), old.size(), MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP,
             old.data()) == old.data())
    card_bits = bits_;
}

}  // namespace tickrec::game
