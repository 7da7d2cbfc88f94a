#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/step.hpp"

// What a client and its room's intake say to each other. See docs/formats/frames.md.
namespace tickrec::client {

// A client has no more than this many uploads sent and not yet settled.
constexpr size_t kMaxUnsettled = 32;

// Why a client dropped something itself.
constexpr std::string_view kClientLink = "client_link";  // It could not upload fast enough.
constexpr std::string_view kTooLarge = "too_large";

struct Upload {
  enum class Kind : uint8_t {
    kFrames = 1,
    kScreenshot = 2,
    kMarkScreenshot = 3,
    kFramesDropped = 4,  // These two have the cause as their body.
    kScreenshotsDropped = 5,
  };
  // It has a fixed size, so that the intake can judge an upload before reading the body.
  struct Header {
    uint64_t number = 0;  // An upload that is sent again has the same.
    StepRange steps;
    uint32_t body_bytes = 0;
    uint16_t count = 1;  // How many batches or screenshots were dropped.
    Kind kind{};
    uint8_t version = 1;

    bool is_screenshot() const {
      return kind == Kind::kScreenshot || kind == Kind::kMarkScreenshot;
    }
  };

  Header header;
  Bytes body;
};
static_assert(sizeof(Upload::Header) == 32);

// The end of an upload.
struct Receipt {
  uint64_t number = 0;
  std::string drop_cause;  // Empty if it is stored.
};

Bytes encode(const Upload& upload);
Bytes encode(const Receipt& receipt);

// The header at the front of `stream`, once it has arrived. Throws kInvalid for one past a limit.
std::optional<Upload::Header> peek_header(BytesView stream);
// These remove one message from the front of `stream`, once all of it has arrived.
std::optional<Upload> take_upload(Bytes& stream);
std::optional<Receipt> take_receipt(Bytes& stream);

}  // namespace tickrec::client
