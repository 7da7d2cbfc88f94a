#include "base/error.hpp"
#include "base/files.hpp"
#include "game/instrument/instruction_stubs.hpp"
#include "game/instrument/section.hpp"

// The input is a list of edits to a game's library, each a section, an offset and a byte. The
// result's code, symbols and tables for unwinding are then read, to give it stubs and write marks.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  static const elf::File kSound(read_file(TICKREC_BUILD_DIR "/tests/log/diary.so"));
  Bytes library(kSound.bytes());
  for (ByteReader in({data, size}); in.rest().size() >= sizeof(uint32_t) + 2;) {
    const elf::Section& section = kSound.sections()[in.fixed<uint8_t>() % kSound.sections().size()];
    const auto offset = in.fixed<uint32_t>();
    const auto byte = in.fixed<char>();
    if (!section.data.empty()) library[section.offset + offset % section.data.size()] = byte;
  }
  try {
    const elf::File edited(std::move(library));
    if (size % 2 == 0) {
      marks::make_section(edited);
    } else {
      marks::InstructionStubs(edited).room_needed();
    }
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
