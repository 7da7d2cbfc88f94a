#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

namespace ashfall {

// One UDP datagram: a kind (1 byte), a number (8 bytes, little-endian) and a body.
struct Packet {
  // clang-format off
  enum class Kind : uint8_t {
    // From a client     number                body
    kHello = 1,       // a random secret       its name. The same secret again is a reconnection.
    kInput = 2,       // its sequence number   an Input
    kChat = 3,        // its sequence number   text
    kPress = 4,       // counts its presses    JSON: step, session, lead_steps, note, tags. Sent
                      //                       until answered.
    kBye = 5,         // (also from a server that is closing)
    // From the server
    kWelcome = 6,     // the client's id       a ticket for tickrec::Client, if there is one
    kMessage = 7,     // the step              what the game sent: a View or a line of chat
    kPending = 8,     // the press's number
    kAnswer = 9,      // the press's number    JSON: mark, first_step, last_step, shortened;
                      //                       or refused, text
    // Only between a browser and its relay
    kShown = 10,      // the step on screen
    kScreenshot = 11, // the step it shows     an image
    kF8Screenshot = 12,
    kDropped = 13,    // uploads lost so far   the last cause
    // From the server, with each welcome
    kSession = 14,    // the client's id       the session's id
  };
  // clang-format on

  static constexpr size_t kHeaderBytes = 1 + sizeof(uint64_t);

  Kind kind{};
  uint64_t number = 0;
  std::string_view body;  // Borrowed.

  std::string encode() const {
    std::string datagram(1, char(kind));
    datagram.append(reinterpret_cast<const char*>(&number), sizeof number);
    return datagram.append(body);
  }

  static std::optional<Packet> decode(std::string_view datagram) {
    if (datagram.size() < kHeaderBytes) return std::nullopt;
    Packet packet{.kind = Kind(datagram[0]), .body = datagram.substr(kHeaderBytes)};
    std::memcpy(&packet.number, &datagram[1], sizeof packet.number);
    return packet;
  }
};

}  // namespace ashfall
