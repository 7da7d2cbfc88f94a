// The format is that of the Itanium C++ ABI's language-specific data area.
#include "game/instrument/landing_pads.hpp"

#include "game/instrument/frames.hpp"

namespace tickrec::marks {
namespace {

// Ways to encode a number.
constexpr uint8_t kOmitted = 0xff;
constexpr uint8_t kVarint = 0x01;
constexpr uint8_t kFourBytes = 0x03;

void read_call_sites(ByteReader in, uint64_t function, std::vector<uint64_t>& pads) {
  require_usual_frames(in.fixed<uint8_t>() ==
                       kOmitted);  // So pads are counted from the function's start.
  if (in.fixed<uint8_t>() != kOmitted) in.varint();
  const auto encoding = in.fixed<uint8_t>();
  require_usual_frames(encoding == kVarint || encoding == kFourBytes);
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
  for (const Frame& frame : read_frames(library)) {
    if (frame.call_sites.target != 0)
      read_call_sites(ByteReader(library.from(frame.call_sites.target)), frame.function.target,
                      pads);
  }
  return pads;
}

}  // namespace tickrec::marks
