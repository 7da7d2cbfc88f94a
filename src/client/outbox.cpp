#include "client/outbox.hpp"

#include <algorithm>
#include <limits>

#include "base/limits.hpp"

namespace tickrec::client {
namespace {

using Kind = Upload::Kind;

// Lower goes first. Frames and notices are tiny, and a routine screenshot is the least missed.
int rank(Kind kind) {
  if (kind == Kind::kScreenshot) return 2;
  return kind == Kind::kMarkScreenshot ? 1 : 0;
}

}  // namespace

void Outbox::add_frames(std::span<const format::Frame> frames) {
  status_.frames.offered += frames.size();
  const auto added =
      add(Kind::kFrames, format::steps_shown(frames), format::encode_frames(frames), frames.size());
  if (added->upload.body.size() > format::kMaxBatchBytes) return drop(added, kTooLarge);
  const auto is_frames = [](const Entry& entry) {
    return entry.upload.header.kind == Kind::kFrames;
  };
  if (std::cmp_greater(std::ranges::count_if(entries_, is_frames), kMaxWaitingBatches))
    drop(oldest_waiting(Kind::kFrames), kClientLink);
}

void Outbox::add_screenshot(Step step, BytesView image, bool for_mark) {
  ++status_.screenshots.offered;
  const bool too_large = image.size() > limits::kScreenshotBytes;
  const auto added = add(for_mark ? Kind::kMarkScreenshot : Kind::kScreenshot, {step, step},
                         too_large ? Bytes() : Bytes(image), 1);
  if (too_large) return drop(added, kTooLarge);
  for (const Kind kind : {Kind::kScreenshot, Kind::kMarkScreenshot}) {
    while (too_many_screenshots() && oldest_waiting(kind) != entries_.end())
      drop(oldest_waiting(kind), kClientLink);
  }
}

void Outbox::drop_waiting_screenshots() {
  for (const Kind kind : {Kind::kScreenshot, Kind::kMarkScreenshot})
    while (oldest_waiting(kind) != entries_.end()) drop(oldest_waiting(kind), kClientLink);
}

const Upload* Outbox::send_next() {
  size_t sent = 0;
  size_t sent_screenshots = 0;
  Entry* best = nullptr;
  for (Entry& entry : entries_) {
    const Upload::Header& header = entry.upload.header;
    if (entry.stage == Stage::kSent) {
      ++sent;
      sent_screenshots += header.is_screenshot() ? 1 : 0;
    } else if (best == nullptr || rank(header.kind) < rank(best->upload.header.kind)) {
      best = &entry;
    }
  }
  if (best == nullptr || sent >= kMaxUnsettled) return nullptr;
  if (best->upload.header.kind == Kind::kScreenshot && sent_screenshots >= kMaxSentScreenshots)
    return nullptr;
  best->stage = Stage::kSent;
  return &best->upload;
}

void Outbox::settle(const Receipt& receipt) {
  const auto entry = std::ranges::find(entries_, receipt.number,
                                       [](const Entry& each) { return each.upload.header.number; });
  if (entry == entries_.end()) return;
  tally(*entry, receipt.drop_cause);
  entries_.erase(entry);
}

void Outbox::connection_lost() {
  for (Entry& entry : entries_)
    if (entry.stage == Stage::kSent) entry.stage = Stage::kToResend;
}

bool Outbox::awaits_receipt() const {
  return std::ranges::find(entries_, Stage::kSent, &Entry::stage) != entries_.end();
}

Outbox::Place Outbox::add(Kind kind, StepRange steps, Bytes body, uint64_t items) {
  Upload upload{{.number = next_number_++, .steps = steps, .kind = kind}, std::move(body)};
  return entries_.insert(entries_.end(), {.upload = std::move(upload), .items = items});
}

Outbox::Place Outbox::oldest_waiting(Kind kind) {
  return std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.stage == Stage::kWaiting && entry.upload.header.kind == kind;
  });
}

bool Outbox::too_many_screenshots() const {
  size_t waiting = 0;
  size_t bytes = 0;
  for (const Entry& entry : entries_) {
    if (!entry.upload.header.is_screenshot()) continue;
    waiting += entry.stage == Stage::kWaiting ? 1 : 0;
    bytes += entry.upload.body.size();
  }
  return waiting > kMaxWaitingScreenshots || bytes > kMaxScreenshotBytes;
}

// A notice that has not left yet grows to cover later drops, so that notices cannot pile up.
void Outbox::drop(Place entry, std::string_view cause) {
  const Upload::Header dropped = entry->upload.header;
  tally(*entry, cause);
  entries_.erase(entry);
  const Kind kind = dropped.is_screenshot() ? Kind::kScreenshotsDropped : Kind::kFramesDropped;
  for (Entry& each : entries_) {
    Upload::Header& notice = each.upload.header;
    if (each.stage != Stage::kWaiting || notice.kind != kind || each.upload.body != cause ||
        notice.count == std::numeric_limits<uint16_t>::max())
      continue;
    ++notice.count;
    notice.steps = {std::min(notice.steps.first, dropped.steps.first),
                    std::max(notice.steps.last, dropped.steps.last)};
    return;
  }
  add(kind, dropped.steps, Bytes(cause), 0);
}

void Outbox::tally(const Entry& entry, std::string_view drop_cause) {
  tickrec_client_counts& counts =
      entry.upload.header.is_screenshot() ? status_.screenshots : status_.frames;
  (drop_cause.empty() ? counts.stored : counts.dropped) += entry.items;
  if (drop_cause.empty()) return;
  status_.last_drop_cause[drop_cause.copy(status_.last_drop_cause,
                                          sizeof status_.last_drop_cause - 1)] = '\0';
}

}  // namespace tickrec::client
