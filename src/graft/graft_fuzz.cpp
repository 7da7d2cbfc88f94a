#include "base/error.hpp"
#include "base/files.hpp"
#include "graft/graft.hpp"

// The input is a list of edits to a game's library, each an offset and a byte. Random bytes alone
// would never get past its header. The result is grafted onto that library, and that onto it.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  static const types::Program kSound(read_file(TICKREC_BUILD_DIR "/tests/log/diary.so"));
  const BytesView input(reinterpret_cast<const char*>(data), size);
  const std::vector<elf::Section>& sections = kSound.file().sections();
  Bytes library(kSound.file().bytes());
  for (ByteReader in(input); in.rest().size() >= sizeof(uint32_t) + 2;) {
    // Each section is as likely as another. An empty one stands for the headers at either end.
    const elf::Section& section = sections[in.fixed<uint8_t>() % sections.size()];
    constexpr size_t kHeaderBytes = 3000;
    const auto offset = in.fixed<uint32_t>();
    library[section.data.empty()
                ? (library.size() - kHeaderBytes + offset % (kHeaderBytes + 800)) % library.size()
                : section.offset + offset % section.data.size()] = in.fixed<char>();
  }
  try {
    const types::Program edited(std::move(library));
    const bool is_patch = size % 4 != 0;
    const graft::Graft graft(is_patch ? kSound : edited, is_patch ? edited : kSound,
                             {.afresh = true});
    graft.obstacles_in(input);
    if (graft.obstacles().empty()) const elf::File grafted(graft.library());
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
