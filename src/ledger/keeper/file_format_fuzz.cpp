#include "base/error.hpp"
#include "ledger/keeper/file_format.hpp"

using namespace tickrec;
using namespace tickrec::ledger;

// Whatever follows a sound record, it is found; and any bytes are safe to read as a file or a name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr uint64_t kFile = 7;
  const BytesView noise(reinterpret_cast<const char*>(data), size);
  TICKREC_ASSERT(parse_file(noise, kFile).bytes <= size);
  if (const std::optional<uint64_t> number = file_number(noise))
    TICKREC_ASSERT(file_name(*number) == noise);

  Stored record;
  record.add_rows()->set_key(Bytes(noise));
  const FileContent content = parse_file(frame(record, kFile, 0).append(noise), kFile);
  TICKREC_ASSERT(content.records.at(0).rows(0).key() == noise);
  return 0;
}
