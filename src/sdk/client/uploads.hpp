#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/step.hpp"

// What a client and its room's receiver say to each other. See docs/formats/frames.md.
namespace tickrec::client {

// An image travels in parts of this size, so that frames and notices never wait long behind one.
constexpr size_t kMaxBodyBytes = 16 << 10;

// Why a client dropped something itself.
constexpr std::string_view kClientLink = "client_link";  // It could not upload fast enough.
constexpr std::string_view kTooLarge = "too_large";

struct Upload {
  enum class Kind : uint8_t {
    kFrames = 1,
    // These two announce a screenshot as soon as it is taken. If its image never follows, the
    // receiver can then count it as dropped, even if the client has crashed.
    kScreenshot = 2,
    kMarkScreenshot = 3,
    kImagePart = 4,  // With its screenshot's number. The last part is the one that is not full.
    // These two have the cause as their body. That of an announced screenshot has its number.
    kFramesDropped = 5,
    kScreenshotsDropped = 6,
  };
  struct Header {
    uint64_t number = 0;  // An upload that is sent again has the same.
    StepRange steps;
    uint32_t body_bytes = 0;
    uint16_t count = 1;  // How many were dropped; or which part this is, from 1.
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

// These remove one message from the front of `stream`, once all of it has arrived. An upload with a
// malformed header throws kInvalid.
std::optional<Upload> take_upload(Bytes& stream);
std::optional<Receipt> take_receipt(Bytes& stream);

}  // namespace tickrec::client
