#include "sdk/client/uploads.hpp"

#include "base/limits.hpp"

namespace tickrec::client {
namespace {

constexpr size_t kCauseBytes = 24;
constexpr size_t kReceiptBytes = sizeof(uint64_t) + kCauseBytes;

}  // namespace

Bytes encode(const Upload& upload) {
  Upload::Header header = upload.header;
  header.body_bytes = upload.body.size();
  Bytes bytes;
  ByteWriter(bytes).fixed(header);
  return bytes.append(upload.body);
}

Bytes encode(const Receipt& receipt) {
  Bytes bytes;
  ByteWriter(bytes).fixed(receipt.number);
  bytes.append(receipt.drop_cause).resize(kReceiptBytes);
  return bytes;
}

std::optional<Upload> take_upload(Bytes& stream) {
  if (stream.size() < sizeof(Upload::Header)) return std::nullopt;
  const auto header = ByteReader(stream).fixed<Upload::Header>();
  if (header.version != Upload::Header().version || header.kind < Upload::Kind::kFrames ||
      header.kind > Upload::Kind::kScreenshotsDropped || header.steps.first > header.steps.last)
    fail(Cause::kInvalid, "an upload is malformed, or from another version of the client SDK");
  limits::check_bytes("an upload", header.body_bytes, kMaxBodyBytes);
  if (stream.size() < sizeof header + header.body_bytes) return std::nullopt;
  Upload upload{header, stream.substr(sizeof header, header.body_bytes)};
  stream.erase(0, sizeof header + header.body_bytes);
  return upload;
}

std::optional<Receipt> take_receipt(Bytes& stream) {
  if (stream.size() < kReceiptBytes) return std::nullopt;
  ByteReader in(stream);
  const auto number = in.fixed<uint64_t>();
  const BytesView padded = in.raw(kCauseBytes);
  Receipt receipt{number, std::string(padded.substr(0, padded.find('\0')))};
  stream.erase(0, kReceiptBytes);
  return receipt;
}

}  // namespace tickrec::client
