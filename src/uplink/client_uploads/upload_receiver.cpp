#include "uplink/client_uploads/upload_receiver.hpp"

#include "base/limits.hpp"

namespace tickrec::client_uploads {
namespace {

using client::Upload;
using format::Piece;
using Importance = uplink::ClientSink::Importance;

constexpr size_t kMaxUnsettled = 128;  // Of one client; twice what the SDK ever has.
constexpr size_t kRememberedReceipts = 2 * kMaxUnsettled;
constexpr auto kForgetClientAfter = std::chrono::minutes(15);
constexpr size_t kMaxBatchesInPiece = 256;
constexpr std::string_view kClientQuota = "client_quota";

Piece::Kind piece_kind(const Upload::Header& header) {
  const bool frames =
      header.kind == Upload::Kind::kFrames || header.kind == Upload::Kind::kFramesDropped;
  return frames ? Piece::FRAMES : Piece::SCREENSHOT;
}

}  // namespace

UploadReceiver::UploadReceiver(os::Loop& loop, uplink::ClientSink& sink,
                               std::function<Step()> newest_step, Notify notify)
    : loop_(loop), sink_(sink), newest_step_(std::move(newest_step)), notify_(std::move(notify)) {
  // The crash of the last uplink ended these clients' connections.
  for (const auto& [upload, step] : sink_.expected_screenshots()) {
    hear_from(upload.client).announced[upload.number] = {
        .number = upload.number, .steps = {step, step}, .kind = Upload::Kind::kScreenshot};
    connection_ended(upload.client);
  }
}

void UploadReceiver::take(uint32_t client, Upload upload) {
  Client& state = hear_from(client);
  const Header header = upload.header;
  if (header.kind == Upload::Kind::kImagePart) return take_image_part(client, upload);
  if (is_repeat(client, header.number)) return;
  if (!plausible(upload)) return drop(client, header, "invalid");
  if (header.kind == Upload::Kind::kFramesDropped ||
      header.kind == Upload::Kind::kScreenshotsDropped) {
    sink_.count_drop(piece_kind(header), {client, header.number}, header.steps, header.count,
                     upload.body);
    return settle(client, header.number, {});
  }
  if (state.announced.size() + state.offered.size() >= kMaxUnsettled)
    return drop(client, header, kClientQuota);
  if (header.kind == Upload::Kind::kFrames) return take_frames(client, std::move(upload));
  state.announced[header.number] = header;
  sink_.expect_screenshot({client, header.number}, header.steps.first);
}

void UploadReceiver::connection_ended(uint32_t client) {
  hear_from(client).give_up =
      loop_.after(kReconnectTime, [this, client] { drop_announced(client); });
}

void UploadReceiver::close() {
  for (const auto& [client, state] : clients_) drop_announced(client);
  merge_frames();
}

UploadReceiver::Client& UploadReceiver::hear_from(uint32_t client) {
  if (!clients_.contains(client)) {
    std::erase_if(clients_, [&](const auto& entry) {
      const Client& state = entry.second;
      return state.announced.empty() && state.offered.empty() &&
             loop_.now() > state.heard_at + kForgetClientAfter;
    });
  }
  Client& state = clients_[client];
  state.heard_at = loop_.now();
  state.give_up = {};
  return state;
}

// If it was settled before, the client is told again.
bool UploadReceiver::is_repeat(uint32_t client, uint64_t number) {
  Client& state = clients_.at(client);
  const auto receipt = std::ranges::find(state.receipts, number, &client::Receipt::number);
  if (receipt != state.receipts.end()) notify_(client, *receipt);
  if (receipt != state.receipts.end() || !state.offered.try_emplace(number).second) return true;
  if (sink_.recall({client, number},
                   std::bind_front(&UploadReceiver::settle, this, client, number)))
    return true;
  state.offered.erase(number);
  return false;
}

// A client is believed about what it saw, but not about steps that have yet to happen.
bool UploadReceiver::plausible(const Upload& upload) const {
  const StepRange steps = upload.header.steps;
  if (steps.last > newest_step_()) return false;
  if (upload.header.is_screenshot()) return steps.count() == 1;
  if (upload.header.kind != Upload::Kind::kFrames)
    return upload.body == client::kClientLink || upload.body == client::kTooLarge;
  try {
    return steps.count() <= format::kMaxBatchSteps &&
           format::steps_shown(format::decode_frames(upload.body)) == steps;
  } catch (const Error&) {
    return false;
  }
}

void UploadReceiver::take_image_part(uint32_t client, const Upload& part) {
  Client& state = clients_.at(client);
  const auto announced = state.announced.find(part.header.number);
  if (announced == state.announced.end()) return;
  const Header header = announced->second;
  if (part.header.count == 1) {
    state.image_number = header.number;
    state.image.clear();
  }
  const bool in_turn = state.image_number == header.number &&
                       state.image.size() == (part.header.count - 1) * client::kMaxBodyBytes;
  if (!in_turn || state.image.size() + part.body.size() > limits::kScreenshotBytes)
    return drop(client, header, "invalid");
  state.image += part.body;
  if (part.body.size() == client::kMaxBodyBytes) return;
  if (state.image.empty()) return drop(client, header, "invalid");
  state.announced.erase(announced);
  offer_screenshot(client, header, std::exchange(state.image, {}));
}

void UploadReceiver::offer_screenshot(uint32_t client, const Header& header, Bytes image) {
  Client& state = clients_.at(client);
  // A client that calls every screenshot an F8's gains nothing by it.
  const bool for_mark = header.kind == Upload::Kind::kMarkScreenshot;
  const bool important = for_mark && state.mark_screenshots.ready_at() <= loop_.now();
  if (important) state.mark_screenshots.spend(loop_.now(), 1);

  // Routine ones never stand in the way of an F8's.
  uint64_t waiting_bytes = 0;
  for (const auto& [number, offered] : state.offered) {
    if (!important || offered.with_press) waiting_bytes += offered.bytes;
  }
  if (waiting_bytes > kUnsettledBytesPerClient + (important ? limits::kScreenshotBytes : 0))
    return drop(client, header, kClientQuota);
  state.offered[header.number] = {.bytes = image.size(), .with_press = important};

  format::Object label(format::encode_label({client, header.number, header.steps.first, for_mark}));
  format::Packed packed = format::pack(Piece::SCREENSHOT, header.steps,
                                       {std::move(label), format::Object(std::move(image))});
  packed.piece.set_client(client);
  packed.piece.set_with_press(for_mark);
  sink_.offer(std::move(packed), {{client, header.number}},
              important ? Importance::kWithPress : Importance::kRoutine,
              std::bind_front(&UploadReceiver::settle, this, client, header.number));
}

void UploadReceiver::drop_announced(uint32_t client) {
  Client& state = clients_.at(client);
  while (!state.announced.empty()) drop(client, state.announced.begin()->second, "disconnected");
  Bytes().swap(state.image);
}

void UploadReceiver::take_frames(uint32_t client, Upload upload) {
  clients_.at(client).offered[upload.header.number] = {.bytes = upload.body.size()};
  if (batches_.empty()) merge_timer_ = loop_.after(kMergeTime, [this] { merge_frames(); });
  batches_.push_back({upload.header.number, upload.header.steps, {client, std::move(upload.body)}});
}

// A piece for each client would make a mark's hold 64 times longer. But a piece covers few steps,
// so that a latecomer's old frames do not pull everyone's into every mark.
void UploadReceiver::merge_frames() {
  std::vector<Batch> batches = std::exchange(batches_, {});
  std::ranges::stable_sort(batches, {}, [](const Batch& batch) { return batch.steps.first; });
  for (auto first = batches.begin(), end = first; first != batches.end(); first = end) {
    while (end != batches.end() && std::cmp_less(end - first, kMaxBatchesInPiece) &&
           end->steps.first - first->steps.first < format::kMaxBatchSteps)
      ++end;
    offer_frames({first, end});
  }
}

void UploadReceiver::offer_frames(std::span<Batch> batches) {
  StepRange steps = batches.front().steps;
  std::vector<format::FrameBatch> merged;
  std::vector<uplink::UploadId> uploads;
  for (Batch& batch : batches) {
    steps.last = std::max(steps.last, batch.steps.last);
    uploads.push_back({batch.frames.client, batch.upload_number});
    merged.push_back(std::move(batch.frames));
  }
  sink_.offer(format::pack(Piece::FRAMES, steps, {format::Object(format::encode_batches(merged))}),
              uploads, Importance::kRoutine, [this, uploads](std::string_view drop_cause) {
                for (const auto& [client, number] : uploads) settle(client, number, drop_cause);
              });
}

void UploadReceiver::drop(uint32_t client, Header header, std::string_view cause) {
  const Step newest = newest_step_();
  const StepRange steps{std::min(header.steps.first, newest), std::min(header.steps.last, newest)};
  sink_.count_drop(piece_kind(header), {client, header.number}, steps, 1, cause);
  settle(client, header.number, cause);
}

void UploadReceiver::settle(uint32_t client, uint64_t number, std::string_view drop_cause) {
  Client& state = clients_.at(client);
  state.announced.erase(number);
  state.offered.erase(number);
  if (state.receipts.size() == kRememberedReceipts) state.receipts.pop_front();
  notify_(client, state.receipts.emplace_back(client::Receipt{number, std::string(drop_cause)}));
}

}  // namespace tickrec::client_uploads
