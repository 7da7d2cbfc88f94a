#include <nlohmann/json.hpp>

#include "state/compare/comparison.hpp"
#include "state/types/zoo_fixture.hpp"

// The input is a path, a line break, and then three-byte edits that damage a real world's heap.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  static const Bytes healthy = types::zoo::world_at(20);
  const types::WorldView before(types::zoo::program("original"), healthy);
  const BytesView input(reinterpret_cast<const char*>(data), size);
  const BytesView path = input.substr(0, input.find('\n'));

  Bytes damaged = healthy;
  const uint64_t heap = before.header().heap_begin - ingame::kWorldAddress;
  for (ByteReader edits(input.substr(path.size())); edits.rest().size() >= 3;) {
    const uint64_t offset = heap + edits.fixed<uint16_t>() % 4096;
    damaged[offset] = edits.fixed<char>();
  }
  const types::WorldView after(before.program(), damaged);
  TICKREC_ASSERT(types::locate_differences(before, after).empty() == (damaged == healthy));
  try {
    if (const auto value = types::Value::root(after).find(path)) value->json(100);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
