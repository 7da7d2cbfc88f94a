#pragma once

#include "base/bytes.hpp"

namespace tickrec::format {

struct ImageType {
  const char* extension;
  const char* media_type;
};

// Of a screenshot. A client chose its bytes, so it is never given a type that can run, such as SVG.
inline ImageType image_type(BytesView image) {
  const auto has = [&](size_t offset, BytesView magic) {
    return image.size() >= offset && image.substr(offset).starts_with(magic);
  };
  if (has(0, "\x89PNG")) return {"png", "image/png"};
  if (has(0, "\xff\xd8\xff")) return {"jpg", "image/jpeg"};
  if (has(0, "GIF8")) return {"gif", "image/gif"};
  if (has(0, "BM")) return {"bmp", "image/bmp"};
  if (has(8, "WEBP")) return {"webp", "image/webp"};
  if (has(4, "ftypavif")) return {"avif", "image/avif"};
  return {"bin", "application/octet-stream"};
}

}  // namespace tickrec::format
