// It is all in this header, so that the SDK, which has no use for it, need not link zlib.
#pragma once

#include <zlib.h>

#include "base/limits.hpp"
#include "game/elf/tables.hpp"

namespace tickrec::elf {

// A section's contents, even if it was compressed, as by -gz. Throws kInvalid.
inline Bytes plain_contents_of(BytesView file, const Elf64_Shdr& section) {
  constexpr uint64_t kBestRatio = 1032;  // Of deflate.
  const BytesView stored = contents_of(file, section);
  if ((section.sh_flags & SHF_COMPRESSED) == 0) return Bytes(stored);
  const auto header = entry_at<Elf64_Chdr>(stored);
  if (header.ch_type != ELFCOMPRESS_ZLIB)
    fail(Cause::kInvalid, "its debug information is compressed, and not by zlib");
  require_sound(header.ch_size <= std::min(kBestRatio * stored.size(), 4 * limits::kBuildBytes));
  Bytes plain(header.ch_size, '\0');
  uLongf size = plain.size();
  require_sound(uncompress(reinterpret_cast<Bytef*>(plain.data()), &size,
                           reinterpret_cast<const Bytef*>(stored.data()) + sizeof header,
                           stored.size() - sizeof header) == Z_OK);
  return plain;
}

}  // namespace tickrec::elf
