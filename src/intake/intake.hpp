#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "client/uploads.hpp"
#include "format/frames.hpp"
#include "os/allowance.hpp"
#include "uplink/client_sink.hpp"

namespace tickrec::intake {

// Turns clients' uploads into pieces for the uplink. Each upload is stored or counted as dropped,
// once, however often it is sent, and a client that sends too much loses only its own.
// It must outlive the sink's last call of a `settled` callback.
class Intake {
 public:
  using Notify = std::function<void(uint32_t client, const client::Receipt& receipt)>;

  static constexpr auto kMergeTime = std::chrono::seconds(1);
  static constexpr uint64_t kUnsettledBytesPerClient = 1 << 20;

  // `newest_step` is the step that the room has reached. `notify` is given each receipt.
  Intake(os::Loop& loop, uplink::ClientSink& sink, std::function<Step()> newest_step, Notify notify)
      : loop_(loop),
        sink_(sink),
        newest_step_(std::move(newest_step)),
        notify_(std::move(notify)) {}

  void take(uint32_t client, client::Upload upload);
  // The connection ended in the middle of this upload. A client that has gone would never say so.
  void take_cut_short(uint32_t client, const client::Upload::Header& header);
  // Offers the frames that are waiting to be merged.
  void flush();

 private:
  struct Client {
    std::map<uint64_t, uint64_t> unsettled_bytes;  // By upload number.
    std::deque<client::Receipt> receipts;          // The latest, for uploads that come again.
    os::Allowance mark_screenshots{0.5, 4};
    os::Time heard_at;
  };
  struct Batch {
    uint64_t upload_number = 0;
    StepRange steps;
    format::FrameBatch frames;
  };

  bool admit(uint32_t client, const client::Upload::Header& header);
  bool plausible(const client::Upload& upload) const;
  bool over_quota(uint32_t client, const client::Upload::Header& header) const;
  void take_screenshot(uint32_t client, client::Upload upload);
  void take_frames(uint32_t client, client::Upload upload);
  void offer_frames(std::span<Batch> batches);
  void drop(uint32_t client, const client::Upload::Header& header, std::string_view cause);
  void settle(uint32_t client, uint64_t number, std::string_view drop_cause);

  os::Loop& loop_;
  uplink::ClientSink& sink_;
  std::function<Step()> newest_step_;
  Notify notify_;
  std::map<uint32_t, Client> clients_;
  std::vector<Batch> batches_;
  os::Timer merge_timer_;
};

}  // namespace tickrec::intake
