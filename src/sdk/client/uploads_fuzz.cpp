#include "base/error.hpp"
#include "sdk/client/uploads.hpp"

using namespace tickrec;

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) try {
  Bytes stream(data, size);
  while (client::take_receipt(stream)) continue;

  stream.assign(data, size);
  Bytes written;
  while (const auto upload = client::take_upload(stream)) written += encode(*upload);
  TICKREC_ASSERT(written + stream == BytesView(data, size));
  return 0;
} catch (const Error&) {
  return 0;
}
