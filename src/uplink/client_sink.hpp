#pragma once

#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "format/records.hpp"

namespace tickrec::uplink {

// An upload that is sent again has the same.
struct UploadId {
  uint32_t client = 0;
  uint64_t number = 0;

  auto operator<=>(const UploadId&) const = default;
};

// Where the receiver puts what clients upload. Every piece ends as stored, or as a counted drop.
class ClientSink {
 public:
  // Called once: with nothing when a recorder has taken the piece, or with the cause of its drop.
  // It is not called if this uplink ends first; the piece then passes to the next one.
  using Settled = std::function<void(std::string_view drop_cause)>;

  enum class Importance : uint8_t {
    kRoutine,
    kWithPress,  // An F8's own screenshot: the first screenshot to be sent and the last to be
                 // dropped.
  };

  virtual ~ClientSink() = default;

  // Takes note of a screenshot whose image is still to come, until it is offered or dropped.
  virtual void expect_screenshot(UploadId upload, Step step) = 0;
  // Those that this uplink or an earlier one still expects. Only their receiver can count them.
  virtual std::map<UploadId, Step> expected_screenshots() const = 0;

  // Takes a FRAMES or SCREENSHOT piece that was made of `uploads`, with its client and steps set.
  // It survives a crash of the uplink from then on. `settled` may be empty.
  virtual void offer(format::Packed packed, std::vector<UploadId> uploads, Importance importance,
                     Settled settled) = 0;

  // Counts pieces that a client or the receiver dropped before they were offered. `cause` is a
  // word.
  virtual void count_drop(format::Piece::Kind kind, UploadId upload, StepRange steps,
                          uint64_t count, std::string_view cause) = 0;

  // Whether this uplink or an earlier one was given the upload lately, as an offer or a drop. If so
  // it must not be given again, and `settled` is called as for an offer, perhaps at once.
  virtual bool recall(UploadId upload, Settled settled) = 0;
};

}  // namespace tickrec::uplink
