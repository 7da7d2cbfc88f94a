#pragma once

#include <optional>

#include "base/bytes.hpp"

// The syntax of gdb's remote protocol, as in the appendix "Remote Protocol" of gdb's manual.
namespace tickrec::rerun {

constexpr size_t kMostPacketBytes = 64 << 10;
// What Ctrl-C sends, outside any packet.
constexpr BytesView kInterruptRequest = "\x03";

Bytes frame_packet(BytesView content);

class PacketSplitter {
 public:
  // The content of the packet that this byte ends, or kInterruptRequest. Throws kInvalid for a
  // packet that is too long or has a wrong checksum.
  std::optional<Bytes> take(char byte);

 private:
  Bytes partial_;  // From its '$'.
};

// Reads a packet from left to right.
class PacketReader {
 public:
  explicit PacketReader(BytesView content) : rest_(content) {}

  // Passes `text`, if that is next.
  bool skip(BytesView text);
  // A hexadecimal number, and any separator after it. Throws kInvalid.
  uint64_t number();
  BytesView rest() const { return rest_; }

 private:
  BytesView rest_;
};

}  // namespace tickrec::rerun
