// iconv(), among the forms of Unicode, ASCII and Latin-1. libc's loads tables from the machine.
#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <string>

#include "game/server/host_orders.hpp"

namespace tickrec::ingame {
namespace {

constexpr char32_t kLastCharacter = 0x10ffff;
constexpr char32_t kFirstHalves = 0xd800;
constexpr char32_t kSecondHalves = 0xdc00;
constexpr char32_t kHalfCount = 0x400;
constexpr char32_t kFirstPaired = 0x10000;

struct Encoding {
  std::string_view names;  // In capitals, with no dashes, and a space on either side.
  size_t unit_bytes;
  char32_t last;
  bool is_big_endian = false;

  bool is_utf8() const { return unit_bytes == 1 && last == kLastCharacter; }
};

constexpr std::array kEncodings{
    Encoding{" UTF8 ", 1, kLastCharacter},
    Encoding{"  ASCII USASCII ANSI_X3.41968 CHAR ", 1, 0x7f},
    Encoding{" ISO88591 LATIN1 ", 1, 0xff},
    Encoding{" UTF16LE ", 2, kLastCharacter},
    Encoding{" UTF16BE ", 2, kLastCharacter, true},
    Encoding{" UTF32LE UCS4LE WCHAR_T ", 4, kLastCharacter},
    Encoding{" UTF32BE UCS4BE UCS4 ", 4, kLastCharacter, true},
};

struct Conversion {
  const Encoding* from;
  const Encoding* to;
  bool replaces;  // What cannot be written becomes a question mark,
  bool skips;     // or is left out, as is what cannot be read.
};

struct Character {
  int error = 0;
  char32_t value = 0;
  size_t bytes = 0;
};

const Encoding* encoding_named(std::string_view given) {
  std::string name = " ";
  for (const char letter : given.substr(0, given.find('/'))) {
    if (letter != '-') name += static_cast<char>(std::toupper(letter));
  }
  for (const Encoding& encoding : kEncodings) {
    if (encoding.names.find(name + ' ') != std::string_view::npos) return &encoding;
  }
  errno = -refuse("iconv for " + std::string(given), EINVAL);
  return nullptr;
}

char32_t unit_at(const Encoding& encoding, std::string_view bytes) {
  std::string unit(bytes.substr(0, encoding.unit_bytes));
  if (encoding.is_big_endian) std::ranges::reverse(unit);
  std::string_view ordered = unit;
  return wire::take<char32_t>(ordered);
}

std::string encode(const Encoding& encoding, char32_t value) {
  std::string bytes;
  if (encoding.is_utf8() && value >= 0x80) {
    for (; value > (0x3fU >> bytes.size()); value >>= 6)
      bytes.insert(0, 1, static_cast<char>(0x80 | (value & 0x3f)));
    return static_cast<char>((0xff80 >> bytes.size()) | value) + bytes;
  }
  const auto add_unit = [&](char32_t unit) {
    bytes += wire::bytes_of(unit).substr(0, encoding.unit_bytes);
    if (encoding.is_big_endian)
      std::reverse(bytes.end() - static_cast<ptrdiff_t>(encoding.unit_bytes), bytes.end());
  };
  const bool is_pair = encoding.unit_bytes == 2 && value >= kFirstPaired;
  if (is_pair) add_unit(kFirstHalves + (value - kFirstPaired) / kHalfCount);
  add_unit(is_pair ? kSecondHalves + value % kHalfCount : value);
  return bytes;
}

// It is valid only if it would be written in the same way.
Character decode(const Encoding& encoding, std::string_view bytes) {
  const size_t unit = encoding.unit_bytes;
  const Character invalid{EILSEQ, 0, unit};
  if (bytes.size() < unit) return {EINVAL};
  char32_t value = unit_at(encoding, bytes);
  if (encoding.is_utf8() && value >= 0x80) {
    const auto count = static_cast<size_t>(std::countl_one(static_cast<uint8_t>(value)));
    if (count < 2 || count > 4) return invalid;
    value &= 0x7fU >> count;
    for (size_t at = 1; at < count; ++at) {
      if (at == bytes.size()) return {EINVAL};
      if ((bytes[at] & 0xc0) != 0x80) return invalid;
      value = value << 6 | (bytes[at] & 0x3f);
    }
  } else if (unit == 2 && value - kFirstHalves < kHalfCount) {
    if (bytes.size() < 2 * unit) return {EINVAL};
    value = kFirstPaired + (value - kFirstHalves) * kHalfCount +
            unit_at(encoding, bytes.substr(unit)) % kHalfCount;
  }
  if (value > encoding.last || value - kFirstHalves < 2 * kHalfCount) return invalid;
  const std::string written = encode(encoding, value);
  return bytes.starts_with(written) ? Character{0, value, written.size()} : invalid;
}

}  // namespace

extern "C" {

intptr_t __wrap_iconv_open(const char* to, const char* from) {
  const Conversion wanted{encoding_named(from), encoding_named(to),
                          strcasestr(to, "TRANSLIT") != nullptr,
                          strcasestr(to, "IGNORE") != nullptr};
  if (wanted.from == nullptr || wanted.to == nullptr) return -1;
  return reinterpret_cast<intptr_t>(new Conversion(wanted));
}

int __wrap_iconv_close(const Conversion* conversion) {
  delete conversion;
  return 0;
}

ssize_t __wrap_iconv(const Conversion* conversion, char** in, size_t* in_left, char** out,
                     size_t* out_left) {
  const auto fail_with = [](int error) { return errno = error, -1; };
  ssize_t replaced = 0;
  bool has_skipped = false;
  while (in != nullptr && *in != nullptr && *in_left > 0) {
    Character next = decode(*conversion->from, {*in, *in_left});
    if (next.value > conversion->to->last && conversion->replaces) next.value = '?', ++replaced;
    if (next.value > conversion->to->last) next.error = EILSEQ;
    if (next.error == EINVAL || (next.error != 0 && !conversion->skips))
      return fail_with(next.error);
    has_skipped |= next.error != 0;
    const std::string bytes = next.error == 0 ? encode(*conversion->to, next.value) : "";
    if (bytes.size() > *out_left) return fail_with(E2BIG);
    *out = std::ranges::copy(bytes, *out).out;
    *out_left -= bytes.size();
    *in += next.bytes;
    *in_left -= next.bytes;
  }
  return has_skipped ? fail_with(EILSEQ) : replaced;
}

}  // extern "C"
}  // namespace tickrec::ingame
