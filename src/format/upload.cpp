#include "format/upload.hpp"

namespace tickrec::format {
namespace {

constexpr BytesView kMagic = "tickrec parts 1\n";
constexpr size_t kEntryBytes = ObjectId::kSize + sizeof(uint32_t);

}  // namespace

bool is_upload_list(BytesView body) { return body.starts_with(kMagic); }

Bytes encode_upload_list(const std::vector<UploadPart>& parts) {
  Bytes list(kMagic);
  ByteWriter out(list);
  for (const UploadPart& part : parts) {
    out.raw(part.hash.view());
    out.fixed(part.bytes);
  }
  return list;
}

std::vector<UploadPart> parse_upload_list(BytesView list) {
  limits::check_bytes("the list of parts", list.size(), kUploadListBytes);
  if (!is_upload_list(list) || list == kMagic || (list.size() - kMagic.size()) % kEntryBytes != 0)
    fail(Cause::kInvalid, "this is not a list of a patch's parts, of version 1");
  std::vector<UploadPart> parts;
  uint64_t total_bytes = 0;
  for (ByteReader in(list.substr(kMagic.size())); !in.done();) {
    parts.push_back({ObjectId(in.raw(ObjectId::kSize)), in.fixed<uint32_t>()});
    limits::check_bytes("a part of the patch", parts.back().bytes, kUploadPartBytes);
    total_bytes += parts.back().bytes;
  }
  limits::check_bytes("the patch", total_bytes, kUploadBytes);
  return parts;
}

}  // namespace tickrec::format
