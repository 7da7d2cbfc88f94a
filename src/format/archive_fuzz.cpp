#include "format/archive.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  const BytesView file(reinterpret_cast<const char*>(data), size);
  const auto read_at = [&](uint64_t offset, size_t count) {
    TICKREC_ASSERT(offset + count <= file.size());
    return Bytes(file.substr(offset, count));
  };
  try {
    const format::Archive archive(read_at, file.size());
    for (const format::Piece& piece : archive.pieces()) {
      for (const std::string& id : piece.objects()) archive.object(ObjectId(id));
    }
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
