#include "intake/intake.hpp"

#include "base/limits.hpp"

namespace tickrec::intake {
namespace {

using client::Upload;
using format::Piece;
using Importance = uplink::ClientSink::Importance;

constexpr size_t kRememberedReceipts = 4 * client::kMaxUnsettled;
constexpr auto kForgetClientAfter = std::chrono::minutes(15);
constexpr size_t kMaxBatchesInPiece = 256;

Piece::Kind piece_kind(const Upload::Header& header) {
  const bool frames =
      header.kind == Upload::Kind::kFrames || header.kind == Upload::Kind::kFramesDropped;
  return frames ? Piece::FRAMES : Piece::SCREENSHOT;
}

}  // namespace

void Intake::take(uint32_t client, Upload upload) {
  const Upload::Header header = upload.header;
  if (!admit(client, header)) return;
  if (!plausible(upload)) return drop(client, header, "invalid");
  if (header.kind == Upload::Kind::kFramesDropped ||
      header.kind == Upload::Kind::kScreenshotsDropped) {
    sink_.count_drop(piece_kind(header), client, header.steps, header.count, upload.body);
    return settle(client, header.number, {});
  }
  if (over_quota(client, header)) return drop(client, header, "client_quota");
  if (header.is_screenshot()) return take_screenshot(client, std::move(upload));
  take_frames(client, std::move(upload));
}

void Intake::take_cut_short(uint32_t client, const Upload::Header& header) {
  if (header.is_screenshot() && admit(client, header)) drop(client, header, "disconnected");
}

// Returns whether the upload is new. If it was settled before, the client is told again.
bool Intake::admit(uint32_t client, const Upload::Header& header) {
  if (!clients_.contains(client)) {
    std::erase_if(clients_, [&](const auto& entry) {
      return entry.second.unsettled_bytes.empty() &&
             loop_.now() > entry.second.heard_at + kForgetClientAfter;
    });
  }
  Client& state = clients_[client];
  state.heard_at = loop_.now();
  const auto receipt = std::ranges::find(state.receipts, header.number, &client::Receipt::number);
  if (receipt != state.receipts.end()) {
    notify_(client, *receipt);
    return false;
  }
  return state.unsettled_bytes.emplace(header.number, header.body_bytes).second;
}

// A client is believed about what it saw, but not about steps that have yet to happen.
bool Intake::plausible(const Upload& upload) const {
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

// Screenshots give way first: only their bytes are limited, and an F8's own may go further.
bool Intake::over_quota(uint32_t client, const Upload::Header& header) const {
  const auto& unsettled = clients_.at(client).unsettled_bytes;
  if (unsettled.size() > 2 * client::kMaxUnsettled) return true;
  uint64_t earlier_bytes = 0;
  for (const auto& [number, bytes] : unsettled)
    earlier_bytes += number != header.number ? bytes : 0;
  if (header.kind == Upload::Kind::kMarkScreenshot)
    return earlier_bytes > kUnsettledBytesPerClient + limits::kScreenshotBytes;
  return header.is_screenshot() && earlier_bytes > kUnsettledBytesPerClient;
}

void Intake::take_screenshot(uint32_t client, Upload upload) {
  const Upload::Header& header = upload.header;
  const bool for_mark = header.kind == Upload::Kind::kMarkScreenshot;
  // A client that calls every screenshot an F8's gains nothing by it.
  os::Allowance& allowance = clients_.at(client).mark_screenshots;
  const bool important = for_mark && allowance.ready_at() <= loop_.now();
  if (important) allowance.spend(loop_.now(), 1);

  format::Object label(format::encode_label({client, header.number, header.steps.first, for_mark}));
  format::Packed packed = format::pack(Piece::SCREENSHOT, header.steps,
                                       {std::move(label), format::Object(std::move(upload.body))});
  packed.piece.set_client(client);
  sink_.offer(std::move(packed), important ? Importance::kWithPress : Importance::kRoutine,
              std::bind_front(&Intake::settle, this, client, header.number));
}

void Intake::take_frames(uint32_t client, Upload upload) {
  if (batches_.empty()) merge_timer_ = loop_.after(kMergeTime, [this] { flush(); });
  batches_.push_back({upload.header.number, upload.header.steps, {client, std::move(upload.body)}});
}

// A piece for each client would make a mark's hold 64 times longer. But a piece covers few steps,
// so that a latecomer's old frames do not pull everyone's into every mark.
void Intake::flush() {
  std::vector<Batch> batches = std::exchange(batches_, {});
  std::ranges::stable_sort(batches, {}, [](const Batch& batch) { return batch.steps.first; });
  for (auto first = batches.begin(), end = first; first != batches.end(); first = end) {
    while (end != batches.end() && std::cmp_less(end - first, kMaxBatchesInPiece) &&
           end->steps.first - first->steps.first < format::kMaxBatchSteps)
      ++end;
    offer_frames({first, end});
  }
}

void Intake::offer_frames(std::span<Batch> batches) {
  StepRange steps = batches.front().steps;
  std::vector<format::FrameBatch> merged;
  std::vector<std::pair<uint32_t, uint64_t>> uploads;
  for (Batch& batch : batches) {
    steps.last = std::max(steps.last, batch.steps.last);
    uploads.emplace_back(batch.frames.client, batch.upload_number);
    merged.push_back(std::move(batch.frames));
  }
  sink_.offer(format::pack(Piece::FRAMES, steps, {format::Object(format::encode_batches(merged))}),
              Importance::kRoutine, [this, uploads](std::string_view drop_cause) {
                for (const auto& [client, number] : uploads) settle(client, number, drop_cause);
              });
}

void Intake::drop(uint32_t client, const Upload::Header& header, std::string_view cause) {
  const Step newest = newest_step_();
  const StepRange steps{std::min(header.steps.first, newest), std::min(header.steps.last, newest)};
  sink_.count_drop(piece_kind(header), client, steps, 1, cause);
  settle(client, header.number, cause);
}

void Intake::settle(uint32_t client, uint64_t number, std::string_view drop_cause) {
  Client& state = clients_.at(client);
  state.unsettled_bytes.erase(number);
  if (state.receipts.size() == kRememberedReceipts) state.receipts.pop_front();
  notify_(client, state.receipts.emplace_back(client::Receipt{number, std::string(drop_cause)}));
}

}  // namespace tickrec::intake
