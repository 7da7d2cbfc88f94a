#include "game/instrument/frames.hpp"

#include <map>

#include "base/error.hpp"

namespace tickrec::marks {
namespace {

// Of a distance that is encoded so.
uint64_t bytes_for(uint8_t encoding) {
  constexpr uint8_t kNear = 0x1b, kFar = 0x1c, kIndirect = 0x80;
  encoding &= ~kIndirect;
  require_usual_frames(encoding == kNear || encoding == kFar);
  return encoding == kNear ? sizeof(int32_t) : sizeof(int64_t);
}

}  // namespace

void require_usual_frames(bool are_usual) {
  if (!are_usual) fail(Cause::kRefused, "its tables for exceptions have an unusual form");
}

std::vector<Frame> read_frames(const elf::File& library) {
  struct FieldSizes {
    uint64_t function = 0, call_sites = 0;
  };
  std::map<uint64_t, FieldSizes> sizes;  // By the common entry that gives them.
  std::vector<Frame> frames;
  const elf::Section* const section = library.section(".eh_frame");
  for (ByteReader entries(section != nullptr ? section->data : ""); !entries.done();) {
    ByteReader in(entries.raw(entries.fixed<uint32_t>()));
    if (in.done()) continue;
    const auto here = [&] { return section->address + (in.rest().data() - section->data.data()); };
    const auto field = [&](uint64_t bytes) {
      const uint64_t place = here();
      const int64_t distance = bytes == sizeof(int32_t) ? in.fixed<int32_t>() : in.fixed<int64_t>();
      return Frame::Field{place, bytes, distance == 0 ? 0 : place + distance};
    };
    const uint64_t start = here();
    Frame& frame =
        frames.emplace_back(Frame{start - sizeof(uint32_t), in.rest().size() + sizeof(uint32_t)});
    if (const auto back = in.fixed<uint32_t>(); back != 0) {
      frame.common = {start, sizeof back, start - back};
      const FieldSizes bytes = sizes[frame.common.target];
      require_usual_frames(bytes.function != 0);
      frame.function = field(bytes.function);
      in.raw(bytes.function);  // Its size.
      if (bytes.call_sites != 0 && in.varint() != 0) frame.call_sites = field(bytes.call_sites);
      continue;
    }
    in.fixed<uint8_t>();  // Its version.
    const BytesView letters = in.raw(in.rest().find('\0') + 1);
    require_usual_frames(letters.starts_with('z'));
    for (int number = 0; number < 4; ++number)
      in.varint();  // Two factors, a register and a length.
    for (const char letter : letters) {
      if (letter == 'P') frame.personality = field(bytes_for(in.fixed<uint8_t>()));
      if (letter == 'L') sizes[frame.address].call_sites = bytes_for(in.fixed<uint8_t>());
      if (letter == 'R') sizes[frame.address].function = bytes_for(in.fixed<uint8_t>());
    }
  }
  return frames;
}

}  // namespace tickrec::marks
