#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "ledger/agreement.pb.h"

// The bytes of a keeper's files: see docs/formats/ledger.md.
namespace tickrec::ledger {

std::string file_name(uint64_t number);
std::optional<uint64_t> file_number(std::string_view name);

uint64_t framed_bytes(const Stored& record);
// It is valid only at this offset of this file.
Bytes frame(const Stored& record, uint64_t file, uint64_t offset);

struct FileContent {
  std::vector<Stored> records;  // Up to the first that is torn or damaged.
  uint64_t bytes = 0;           // Of those.
};
FileContent parse_file(BytesView bytes, uint64_t file);

}  // namespace tickrec::ledger
