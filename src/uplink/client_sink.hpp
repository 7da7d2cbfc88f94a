#pragma once

#include <functional>
#include <string_view>

#include "format/records.hpp"

namespace tickrec::uplink {

// Where the intake puts what clients upload. Every piece ends as stored, or as a counted drop.
class ClientSink {
 public:
  // Called once: with nothing when a recorder has taken the piece, or with the cause of its drop.
  // It is not called if this uplink ends first; the piece then passes to the next one.
  using Settled = std::function<void(std::string_view drop_cause)>;

  enum class Importance : uint8_t {
    kRoutine,
    kWithPress,  // An F8's own screenshot: the first to be sent and the last to be dropped.
  };

  virtual ~ClientSink() = default;

  // Takes a FRAMES or SCREENSHOT piece, with its client and steps set. It survives a crash of the
  // uplink from then on, and offering it again changes nothing. `settled` may be empty.
  virtual void offer(format::Packed packed, Importance importance, Settled settled) = 0;

  // Counts pieces that a client or the intake dropped before they were offered. `cause` is a word.
  virtual void count_drop(format::Piece::Kind kind, uint32_t client, StepRange steps,
                          uint64_t count, std::string_view cause) = 0;
};

}  // namespace tickrec::uplink
