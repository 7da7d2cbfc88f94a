#pragma once

#include <vector>

#include "base/ids.hpp"
#include "base/limits.hpp"

// A patch that is too large for one message is uploaded in parts, and a list of those then stands
// for it. Its id is the SHA-256 of that list. See docs/formats/patch.md.
namespace tickrec::format {

constexpr uint64_t kUploadPartBytes = 4 * limits::kMiB;
constexpr uint64_t kUploadListBytes = 1 * limits::kMiB;
// The largest build, with the most changed files.
constexpr uint64_t kUploadBytes = limits::kBuildBytes + 1024 * limits::kMiB;

struct UploadPart {
  ObjectId hash;  // Before compression, so a browser can work it out.
  uint32_t bytes = 0;
};

bool is_upload_list(BytesView body);
Bytes encode_upload_list(const std::vector<UploadPart>& parts);
// Throws kInvalid.
std::vector<UploadPart> parse_upload_list(BytesView list);

}  // namespace tickrec::format
