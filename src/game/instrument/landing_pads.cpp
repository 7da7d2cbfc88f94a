// The formats are those of the Linux Standard Base (.eh_frame) and of the Itanium C++ ABI (the
// language-specific data area).
#include "game/instrument/landing_pads.hpp"

#include "base/error.hpp"

namespace tickrec::marks {
namespace {

// Ways to encode a number.
constexpr uint8_t kOmitted = 0xff;
constexpr uint8_t kVarint = 0x01;
constexpr uint8_t kFourBytes = 0x03;
constexpr uint8_t kRelative = 0x1b;  // Four bytes, counted from where they are.
constexpr uint8_t kIndirect = 0x80;

void require(bool is_usual) {
  if (!is_usual) fail(Cause::kRefused, "its tables for exceptions have an unusual form");
}

// Whether the functions that share this common entry each name a table of call sites.
bool names_call_sites(ByteReader in) {
  in.raw(2 * sizeof(uint32_t) + 1);  // Its length, id and version.
  const BytesView letters = in.raw(in.rest().find('\0') + 1);
  if (letters.find('L') == BytesView::npos) return false;
  require(letters == BytesView("zPLR", sizeof "zPLR"));
  for (int field = 0; field < 4; ++field) in.varint();  // Two factors, a register and a length.
  require((in.fixed<uint8_t>() & ~kIndirect) == kRelative);
  in.fixed<int32_t>();  // The personality routine.
  require(in.fixed<uint8_t>() == kRelative && in.fixed<uint8_t>() == kRelative);
  return true;
}

void read_call_sites(ByteReader in, uint64_t function, std::vector<uint64_t>& pads) {
  require(in.fixed<uint8_t>() == kOmitted);  // So pads are counted from the function's start.
  if (in.fixed<uint8_t>() != kOmitted) in.varint();
  const auto encoding = in.fixed<uint8_t>();
  require(encoding == kVarint || encoding == kFourBytes);
  for (ByteReader sites(in.sized()); !sites.done(); sites.varint()) {
    uint64_t pad = 0;  // It comes after the site's start and length.
    for (int field = 0; field < 3; ++field)
      pad = encoding == kVarint ? sites.varint() : sites.fixed<uint32_t>();
    if (pad != 0) pads.push_back(function + pad);
  }
}

}  // namespace

std::vector<uint64_t> landing_pads(const elf::File& library) {
  std::vector<uint64_t> pads;
  const elf::Section* frames = library.section(".eh_frame");
  if (frames == nullptr) return pads;
  for (ByteReader entries(frames->data); !entries.done();) {
    ByteReader in(entries.raw(entries.fixed<uint32_t>()));
    if (in.done()) continue;
    const auto place = [&] { return frames->address + (in.rest().data() - frames->data.data()); };
    const auto relative = [&] {
      const uint64_t from = place();
      const auto distance = in.fixed<int32_t>();
      return distance == 0 ? 0 : from + distance;
    };
    const uint64_t start = place();
    const auto back = in.fixed<uint32_t>();
    if (back == 0 || !names_call_sites(ByteReader(library.from(start - back)))) continue;
    const uint64_t function = relative();
    in.fixed<uint32_t>();  // The function's size.
    in.varint();
    if (const uint64_t table = relative(); table != 0)
      read_call_sites(ByteReader(library.from(table)), function, pads);
  }
  return pads;
}

}  // namespace tickrec::marks
