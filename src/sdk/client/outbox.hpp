#pragma once

#include <tickrec/client.h>

#include <list>
#include <span>

#include "format/frames.hpp"
#include "sdk/client/uploads.hpp"

namespace tickrec::client {

// Keeps a client's uploads until each is settled, and decides what goes next and what is dropped.
// Every drop becomes a small upload of its own, so the room's report counts it too.
class Outbox {
 public:
  static constexpr size_t kMaxWaitingScreenshots = 8;
  static constexpr size_t kMaxSentScreenshots = 8;  // Sent, and not yet settled.
  static constexpr size_t kMaxSentBatches = 32;
  static constexpr size_t kMaxScreenshotBytes = 16 << 20;
  static constexpr size_t kMaxWaitingBatches = 1200;  // Twenty minutes' worth.

  // Uploads are numbered from `first_number`, which must differ each time a client starts.
  explicit Outbox(uint64_t first_number) : next_number_(first_number) {}

  void add_frames(std::span<const format::Frame> frames);
  void add_screenshot(Step step, BytesView image, bool for_mark);
  void drop_unsent_screenshots();
  // From now on frames wait for no receipts, so that the receiver stores or counts all of them.
  void prepare_to_leave() { is_leaving_ = true; }

  // The most important thing to send, which now counts as sent. Nothing, if the rest must wait for
  // receipts.
  std::optional<Upload> send_next();
  void settle(const Receipt& receipt);
  // What was sent and not settled will be sent again, since it may not have arrived.
  void connection_lost();

  // Stops waiting for receipts. The tester is never told that something is stored without one.
  void give_up();

  bool empty() const { return entries_.empty(); }
  bool awaits_receipt() const;
  tickrec_client_status status() const { return status_; }

 private:
  enum class Stage : uint8_t {
    kWaiting,
    kAnnounced,  // These two are a screenshot's.
    kSendingImage,
    kSent,
  };
  struct Entry {
    Upload upload;
    uint64_t items = 0;             // How many frames or screenshots it holds.
    Stage stage = Stage::kWaiting;  // On this connection.
    uint16_t parts_sent = 0;
    bool maybe_known = false;      // Something with its number has left, on any connection.
    bool maybe_delivered = false;  // All of it has, so only the receiver may drop it.
  };
  using Place = std::list<Entry>::iterator;

  Place add(Upload::Kind kind, StepRange steps, Bytes body, uint64_t items);
  Place next_image();
  static Upload next_part(Entry& screenshot);
  size_t count(Upload::Kind kind, Stage stage) const;
  Place oldest_droppable(Upload::Kind kind);
  bool too_many_screenshots() const;
  void drop(Place entry, std::string_view cause);
  void tally(const Entry& entry, std::string_view drop_cause);

  uint64_t next_number_;
  std::list<Entry> entries_;  // Oldest first.
  tickrec_client_status status_{};
  bool is_leaving_ = false;
};

}  // namespace tickrec::client
