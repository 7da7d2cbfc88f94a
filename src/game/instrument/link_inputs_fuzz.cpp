#include "game/instrument/link_map.hpp"
#include "game/instrument/object_files.hpp"

// Reads the input as a linker's map, as an archive and as an object.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  const BytesView bytes(reinterpret_cast<const char*>(data), size);
  marks::read_link_map(bytes);
  try {
    marks::members_of(bytes);
    const marks::ObjectFile object(bytes);
    for (const uint32_t index : object.sections_named(".text")) {
      for (const Elf64_Rela& relocation : object.relocations_of(index))
        object.contents(object.symbol_of(relocation).section);
    }
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
