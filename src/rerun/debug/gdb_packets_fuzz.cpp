#include "base/error.hpp"
#include "rerun/debug/gdb_packets.hpp"

using namespace tickrec;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const BytesView input(reinterpret_cast<const char*>(data), size);
  if (size < rerun::kMostPacketBytes / 2) {
    rerun::PacketSplitter splitter;
    std::optional<Bytes> content;
    for (const char byte : rerun::frame_packet(input)) content = splitter.take(byte);
    TICKREC_ASSERT(content == input);
  }
  try {
    rerun::PacketSplitter splitter;
    for (const char byte : input) splitter.take(byte);
    for (rerun::PacketReader reader(input); !reader.rest().empty();) reader.number();
  } catch (const Error& error) {
    TICKREC_ASSERT(error.cause() == Cause::kInvalid);
  }
  return 0;
}
