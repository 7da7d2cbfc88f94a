#pragma once

#include <tickrec/client.h>

#include <list>
#include <span>

#include "client/uploads.hpp"
#include "format/frames.hpp"

namespace tickrec::client {

// Keeps a client's uploads until each is settled, and decides what goes next and what is dropped.
// Every drop becomes a small upload of its own, so the room's report counts it too.
class Outbox {
 public:
  static constexpr size_t kMaxWaitingScreenshots = 8;
  static constexpr size_t kMaxSentScreenshots = 8;
  static constexpr size_t kMaxScreenshotBytes = 16 << 20;
  static constexpr size_t kMaxWaitingBatches = 1200;  // Twenty minutes' worth.

  // Uploads are numbered from `first_number`, which must differ each time a client starts.
  explicit Outbox(uint64_t first_number) : next_number_(first_number) {}

  void add_frames(std::span<const format::Frame> frames);
  void add_screenshot(Step step, BytesView image, bool for_mark);
  void drop_waiting_screenshots();

  // The most important upload that is waiting, which now counts as sent. Null if there is none, or
  // too many are unsettled. It is valid until the next call.
  const Upload* send_next();
  void settle(const Receipt& receipt);
  // What was sent and not settled will be sent again, since it may not have arrived.
  void connection_lost();

  bool empty() const { return entries_.empty(); }
  bool awaits_receipt() const;
  tickrec_client_status status() const { return status_; }

 private:
  enum class Stage : uint8_t {
    kWaiting,
    kSent,
    kToResend,  // The intake may have it, so only the intake may drop it.
  };
  struct Entry {
    Upload upload;
    Stage stage = Stage::kWaiting;
    uint64_t items = 0;  // How many frames or screenshots it holds.
  };
  using Place = std::list<Entry>::iterator;

  Place add(Upload::Kind kind, StepRange steps, Bytes body, uint64_t items);
  Place oldest_waiting(Upload::Kind kind);
  bool too_many_screenshots() const;
  void drop(Place entry, std::string_view cause);
  void tally(const Entry& entry, std::string_view drop_cause);

  uint64_t next_number_;
  std::list<Entry> entries_;  // Oldest first.
  tickrec_client_status status_{};
};

}  // namespace tickrec::client
