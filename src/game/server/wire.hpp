// What passes between a recorded server and `tickrec record`, which has its real sockets. Actions
// are stored, so this is a format: docs/formats/server.md. No structure here has padding.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <type_traits>

#include "tickrec/game.h"

namespace tickrec::server_wire {

constexpr uint32_t kVersion = 1;
constexpr uint32_t kUsualStepsPerSecond = 30;
// Only a server's library has it.
constexpr std::string_view kServerSymbol = "tickrec_server_name";

// Sockets and clients share one series of numbers, since a connection is both. The host numbers
// those who come, from 1, and the server those that it makes, from here.
constexpr uint32_t kFirstOwnSocket = 1U << 31;

// The kinds of a server's actions.
enum class Event : uint16_t {
  kPacket = TICKREC_ACTION_INPUT,   // A datagram, or the next bytes of a connection.
  kJoin = TICKREC_ACTION_JOIN,      // A Peer: a connection, or a new sender of datagrams.
  kLeave = TICKREC_ACTION_LEAVE,    // An errno, as an int32_t. With 0, it only sends no more.
  kConsole = TICKREC_ACTION_ADMIN,  // Bytes of the standard input. It is empty at their end.
  kReply = TICKREC_ACTION_BACKEND,  // As kPacket, on a connection that the server made.
  kConnected = TICKREC_ACTION_FIRST_CUSTOM,
  kStalled,  // The peer is not taking what was sent,
  kDrained,  // and now it has.
  kSignal,   // Its number, as an int32_t.
  kAnswer,   // To F8: the player, as a uint32_t, and a sentence.
  kNewHost,  // One has taken the world over, so every connection is lost.
};

// A message to a client is a packet. One to client 0 is for the host, and starts with an Order.
struct Order {
  enum class Kind : uint32_t {
    kSendTo,  // `number` is the socket. An Address and a datagram follow.
    kClose,   // `number` is the socket, as in the next four.
    kEndOutput,
    kPause,  // Read no more from it. Socket 0 is the standard input.
    kResume,
    kSetOption,  // A SocketOption follows.
    kMark,       // `number` is the player. The tester, a zero and the note follow.
    kExit,       // `number` is the exit code.
    kRefusal,    // The name of what the server asked for, and was refused, follows.
  };

  Kind kind{};
  uint32_t number = 0;
};

// A sockaddr of any family. Bytes past its size are zero.
struct Address {
  uint32_t size = 0;
  std::array<char, 112> bytes{};

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(bytes.data()); }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(bytes.data()); }
  std::string_view view() const { return {bytes.data(), std::min<size_t>(size, bytes.size())}; }
  bool operator==(const Address& other) const { return view() == other.view(); }
  std::strong_ordering operator<=>(const Address& other) const { return view() <=> other.view(); }
};

struct Peer {
  uint32_t socket = 0;  // The one that it reached.
  Address remote;
  Address local;
};

struct SocketOption {
  int32_t level = 0;
  int32_t name = 0;
  uint32_t size = 0;  // 0 in an unused place.
  std::array<char, 20> value{};
};

// All that the host needs to make a socket.
struct SocketSetUp {
  uint32_t id = 0;  // 0 in an unused place.
  int32_t family = 0;
  int32_t type = 0;
  int32_t backlog = 0;  // 0 unless it listens.
  Address local;        // Empty until it has one.
  std::array<SocketOption, 16> options{};
};

// What a server needs an answer to at once, as a reading. The answer is the socket's own address.
struct SocketRequest {
  enum class Kind : uint32_t { kBind, kListen, kConnect };

  Kind kind{};
  SocketSetUp socket;
  Address address;
};

// A server's root. A host that serves or takes over its world opens these again.
struct Ports {
  uint32_t version = kVersion;
  uint32_t steps_per_second = 0;
  uint32_t last_client = 0;
  std::array<SocketSetUp, 32> bound{};
};

template <typename T>
  requires std::has_unique_object_representations_v<T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Takes a T off the front of `bytes`. What is missing reads as zeros.
template <typename T>
  requires std::is_trivially_copyable_v<T>
T take(std::string_view& bytes) {
  T value{};
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&value), sizeof value));
  return value;
}

}  // namespace tickrec::server_wire
