#include "rerun/debug/gdb_packets.hpp"

#include <charconv>
#include <numeric>
#include <utility>

#include "base/error.hpp"

namespace tickrec::rerun {
namespace {

constexpr char kEscape = '}';
constexpr char kEscapeBit = 0x20;

uint8_t checksum(BytesView bytes) { return std::accumulate(bytes.begin(), bytes.end(), 0U); }

}  // namespace

Bytes frame_packet(BytesView content) {
  Bytes escaped;
  for (const char byte : content) {
    const bool is_special = byte == '$' || byte == '#' || byte == '*' || byte == kEscape;
    if (is_special) escaped += kEscape;
    escaped += static_cast<char>(is_special ? byte ^ kEscapeBit : byte);
  }
  return fmt::format("${}#{:02x}", escaped, checksum(escaped));
}

std::optional<Bytes> PacketSplitter::take(char byte) {
  if (partial_.empty() && byte == kInterruptRequest[0]) return Bytes(kInterruptRequest);
  if (partial_.empty() && byte != '$') return std::nullopt;  // An acknowledgement.
  partial_ += byte;
  if (partial_.size() > 2 * kMostPacketBytes) fail(Cause::kInvalid, "gdb's packet is too long");
  if (partial_.size() < 4 || partial_[partial_.size() - 3] != '#') return std::nullopt;

  const Bytes whole = std::exchange(partial_, {});
  const BytesView escaped = BytesView(whole).substr(1, whole.size() - 4);
  if (PacketReader(BytesView(whole).substr(whole.size() - 2)).number() != checksum(escaped))
    fail(Cause::kInvalid, "gdb's packet has a wrong checksum");
  Bytes content;
  for (size_t at = 0; at < escaped.size(); ++at) {
    const bool is_escape = escaped[at] == kEscape && at + 1 < escaped.size();
    content += static_cast<char>(is_escape ? escaped[++at] ^ kEscapeBit : escaped[at]);
  }
  return content;
}

bool PacketReader::skip(BytesView text) {
  if (!rest_.starts_with(text)) return false;
  rest_.remove_prefix(text.size());
  return true;
}

uint64_t PacketReader::number() {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), value, 16);
  if (error != std::errc()) fail(Cause::kInvalid, "gdb's packet lacks a number");
  rest_ = {end == rest_.end() ? end : end + 1, rest_.end()};
  return value;
}

}  // namespace tickrec::rerun
