#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "format/frames.hpp"
#include "os/allowance.hpp"
#include "sdk/client/uploads.hpp"
#include "uplink/client_sink.hpp"

namespace tickrec::client_uploads {

// Turns clients' uploads into pieces for the uplink. Each upload is stored or counted as dropped,
// once, however often it is sent, and a client that sends too much loses only its own.
// It must outlive the sink's last call of a `settled` callback.
class UploadReceiver {
 public:
  using Notify = std::function<void(uint32_t client, const client::Receipt& receipt)>;

  static constexpr auto kMergeTime = std::chrono::seconds(1);
  static constexpr auto kReconnectTime = std::chrono::seconds(20);
  static constexpr uint64_t kUnsettledBytesPerClient = 1 << 20;

  // `newest_step` is the step that the room has reached. `notify` is given each receipt.
  UploadReceiver(os::Loop& loop, uplink::ClientSink& sink, std::function<Step()> newest_step,
                 Notify notify);

  void take(uint32_t client, client::Upload upload);
  // Unless the client is heard again soon, the screenshots that it announced count as dropped.
  void connection_ended(uint32_t client);
  // Nothing more will be taken: offers the frames that are waiting, and drops the images that are.
  void close();

 private:
  using Header = client::Upload::Header;

  struct Offered {
    uint64_t bytes = 0;
    bool with_press = false;
  };
  struct Client {
    std::map<uint64_t, Header> announced;  // By upload number, like the next.
    std::map<uint64_t, Offered> offered;   // What the sink has yet to settle.
    std::deque<client::Receipt> receipts;  // The latest, for uploads that come again.
    uint64_t image_number = 0;             // The screenshot whose parts are arriving.
    Bytes image;
    os::Allowance mark_screenshots{0.5, 4};
    os::Time heard_at;
    os::Timer give_up;
  };
  struct Batch {
    uint64_t upload_number = 0;
    StepRange steps;
    format::FrameBatch frames;
  };

  Client& hear_from(uint32_t client);
  bool is_repeat(uint32_t client, uint64_t number);
  bool plausible(const client::Upload& upload) const;
  void take_image_part(uint32_t client, const client::Upload& part);
  void offer_screenshot(uint32_t client, const Header& header, Bytes image);
  void drop_announced(uint32_t client);
  void merge_frames();
  void take_frames(uint32_t client, client::Upload upload);
  void offer_frames(std::span<Batch> batches);
  void drop(uint32_t client, Header header, std::string_view cause);
  void settle(uint32_t client, uint64_t number, std::string_view drop_cause);

  os::Loop& loop_;
  uplink::ClientSink& sink_;
  std::function<Step()> newest_step_;
  Notify notify_;
  std::map<uint32_t, Client> clients_;
  std::vector<Batch> batches_;
  os::Timer merge_timer_;
};

}  // namespace tickrec::client_uploads
