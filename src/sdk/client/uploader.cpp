#include "sdk/client/uploader.hpp"

#include <random>
#include <thread>

#include "base/log.hpp"

namespace tickrec::client {
namespace {

using namespace std::chrono_literals;

constexpr auto kBatchTime = 1s;
constexpr size_t kBatchFrames = 240;
constexpr size_t kBatchTraffic = 1000;
constexpr size_t kMaxFrameTraffic = 1 << 16;  // Past this a frame is too large to upload anyway.
constexpr auto kReconnectAfter = 500ms;
// A connection that gives no receipt for this long may be dead, and a new one costs little.
constexpr auto kSilence = 30s;
// An address may swallow packets, so at first each of several has only this long to connect.
constexpr auto kFirstConnectPatience = 1s;
// Of every address. A restart of the uplink takes fewer.
constexpr size_t kRoundsBeforeWarning = 3;
constexpr auto kFinishPoll = 5ms;

// Random high bits tell this start of the client from any other. The low bits count.
uint64_t random_base() { return uint64_t{std::random_device()()} << 24; }

}  // namespace

Uploader::Uploader(BytesView ticket)
    : ticket_(shared_memory::decode_ticket(ticket)),
      addresses_(SocketAddress::resolve(ticket_.address)),
      outbox_(random_base()),
      frame_{.number = random_base()} {}

void Uploader::sent(uint32_t sequence, BytesView input) {
  if (frame_.sent.size() < kMaxFrameTraffic)
    frame_.sent.push_back({sequence, format::digest_of(input)});
}

void Uploader::received(Step step, BytesView message) {
  if (frame_.received.size() < kMaxFrameTraffic)
    frame_.received.push_back({step, format::digest_of(message)});
}

void Uploader::frame(Step shown) {
  if (!batch_.empty()) {
    const Step first = batch_.front().shown;
    if (std::max(shown - first, first - shown) >= format::kMaxBatchSteps / 2) close_batch();
  }
  if (batch_.empty()) batch_due_ = Clock::now() + kBatchTime;
  frame_.shown = shown;
  batch_traffic_ += frame_.sent.size() + frame_.received.size();
  batch_.push_back(std::exchange(frame_, {.number = frame_.number + 1}));
  if (batch_.size() >= kBatchFrames || batch_traffic_ >= kBatchTraffic) close_batch();
  poll();
}

void Uploader::screenshot(Step step, BytesView image, bool for_mark) {
  outbox_.add_screenshot(step, image, for_mark);
  poll();
}

void Uploader::poll() {
  if (Clock::now() >= batch_due_) close_batch();
  if (outbox_.empty() || Clock::now() < connect_at_) return;
  try {
    exchange();
  } catch (const Error& error) {
    disconnect(error.what());
  }
}

bool Uploader::finish(std::chrono::milliseconds wait) {
  const Clock::time_point deadline = Clock::now() + wait;
  close_batch();
  poll_until(deadline - wait / 4);  // The rest of the time is for saying what was dropped.
  outbox_.prepare_to_leave();
  outbox_.drop_unsent_screenshots();
  poll_until(deadline);
  const bool settled = outbox_.empty();
  outbox_.give_up();
  return settled;
}

tickrec_client_status Uploader::status() const {
  tickrec_client_status status = outbox_.status();
  status.connected = stream_ && stream_->established();
  status.frames.offered += batch_.size();
  return status;
}

void Uploader::close_batch() {
  if (!batch_.empty()) outbox_.add_frames(batch_);
  batch_.clear();
  batch_traffic_ = 0;
}

void Uploader::exchange() {
  const Clock::time_point now = Clock::now();
  if (!stream_ || (stream_->established() && !outbox_.awaits_receipt())) heard_at_ = now;
  if (!stream_) stream_.emplace(addresses_[address_], ticket_);
  if (stream_->receive(unread_) > 0) heard_at_ = now;
  while (const auto receipt = take_receipt(unread_)) outbox_.settle(*receipt);

  const size_t backlog_bytes = std::exchange(backlog_bytes_, stream_->flush());
  if (backlog_bytes_ < backlog_bytes) heard_at_ = now;
  while (backlog_bytes_ == 0 && stream_->established()) {
    const std::optional<Upload> upload = outbox_.send_next();
    if (!upload) break;
    stream_->send(encode(*upload));
    backlog_bytes_ = stream_->flush();
  }
  if (now > heard_at_ + patience()) disconnect("it does not answer");
}

Uploader::Clock::duration Uploader::patience() const {
  if (stream_->established() || addresses_.size() == 1) return kSilence;
  const auto round = static_cast<int64_t>(failures_ / addresses_.size());
  return std::min(kSilence, kFirstConnectPatience * (1 + 2 * round));
}

void Uploader::disconnect(std::string_view why) {
  failures_ = stream_ && stream_->established() ? 0 : failures_ + 1;
  if (failures_ > 0) address_ = (address_ + 1) % addresses_.size();
  if (failures_ == kRoundsBeforeWarning * addresses_.size()) {
    log::warning("frames and screenshots cannot reach the room's uplink", "address",
                 ticket_.address, "why", why, "check",
                 "the server's TICKREC_LISTEN and TICKREC_ADVERTISE");
  }
  stream_.reset();
  unread_.clear();
  backlog_bytes_ = 0;
  outbox_.connection_lost();
  const bool all_were_tried = failures_ % addresses_.size() == 0;
  connect_at_ = Clock::now() + (all_were_tried ? kReconnectAfter : 0ms);
}

void Uploader::poll_until(Clock::time_point deadline) {
  for (poll(); !outbox_.empty() && Clock::now() < deadline; poll()) {
    if (stream_) {
      stream_->socket().wait(backlog_bytes_ > 0, kFinishPoll);
    } else {
      std::this_thread::sleep_for(kFinishPoll);
    }
  }
}

}  // namespace tickrec::client
