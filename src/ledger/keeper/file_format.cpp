#include "ledger/keeper/file_format.hpp"

#include <xxhash.h>

#include <charconv>

#include "base/fmt.hpp"

namespace tickrec::ledger {
namespace {

constexpr uint64_t kHeaderBytes = sizeof(uint32_t) + sizeof(uint64_t);

uint64_t checksum(BytesView payload, uint64_t file, uint64_t offset) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), (file << 32) + offset);
}

}  // namespace

std::string file_name(uint64_t number) { return fmt::format("{:016x}.keeper", number); }

std::optional<uint64_t> file_number(std::string_view name) {
  uint64_t number = 0;
  std::from_chars(name.begin(), name.end(), number, 16);
  return name == file_name(number) ? std::optional(number) : std::nullopt;
}

uint64_t framed_bytes(const Stored& record) { return kHeaderBytes + record.ByteSizeLong(); }

Bytes frame(const Stored& record, uint64_t file, uint64_t offset) {
  const Bytes payload = record.SerializeAsString();
  Bytes framed;
  ByteWriter out(framed);
  out.fixed(static_cast<uint32_t>(payload.size()));
  out.fixed(checksum(payload, file, offset));
  out.raw(payload);
  return framed;
}

FileContent parse_file(BytesView bytes, uint64_t file) {
  FileContent content;
  for (ByteReader in(bytes); in.rest().size() >= kHeaderBytes;) {
    const auto length = in.fixed<uint32_t>();
    const auto expected = in.fixed<uint64_t>();
    if (length > in.rest().size()) break;
    const BytesView payload = in.raw(length);
    Stored record;
    if (checksum(payload, file, content.bytes) != expected ||
        !record.ParseFromArray(payload.data(), static_cast<int>(payload.size())))
      break;
    content.records.push_back(std::move(record));
    content.bytes += kHeaderBytes + length;
  }
  return content;
}

}  // namespace tickrec::ledger
