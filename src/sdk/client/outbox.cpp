#include "sdk/client/outbox.hpp"

#include <algorithm>
#include <limits>

#include "base/limits.hpp"

namespace tickrec::client {

using Kind = Upload::Kind;

void Outbox::add_frames(std::span<const format::Frame> frames) {
  status_.frames.offered += frames.size();
  const auto added =
      add(Kind::kFrames, format::steps_shown(frames), format::encode_frames(frames), frames.size());
  if (added->upload.body.size() > kMaxBodyBytes) return drop(added, kTooLarge);
  if (count(Kind::kFrames, Stage::kWaiting) > kMaxWaitingBatches)
    drop(oldest_droppable(Kind::kFrames), kClientLink);
}

void Outbox::add_screenshot(Step step, BytesView image, bool for_mark) {
  ++status_.screenshots.offered;
  const bool too_large = image.size() > limits::kScreenshotBytes;
  const auto added = add(for_mark ? Kind::kMarkScreenshot : Kind::kScreenshot, {step, step},
                         too_large ? Bytes() : Bytes(image), 1);
  if (too_large) return drop(added, kTooLarge);
  for (const Kind kind : {Kind::kScreenshot, Kind::kMarkScreenshot}) {
    while (too_many_screenshots() && oldest_droppable(kind) != entries_.end())
      drop(oldest_droppable(kind), kClientLink);
  }
}

void Outbox::drop_unsent_screenshots() {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const auto current = entry++;
    if (current->upload.header.is_screenshot() && !current->maybe_delivered)
      drop(current, kClientLink);
  }
}

// Frames, announcements and notices are tiny, so they all go before any image.
std::optional<Upload> Outbox::send_next() {
  const bool frames_may_go = is_leaving_ || count(Kind::kFrames, Stage::kSent) < kMaxSentBatches;
  for (Entry& entry : entries_) {
    const Upload::Header& header = entry.upload.header;
    if (entry.stage != Stage::kWaiting || (header.kind == Kind::kFrames && !frames_may_go))
      continue;
    entry.maybe_known = true;
    if (header.is_screenshot()) {
      entry.stage = Stage::kAnnounced;
      return Upload{header};
    }
    entry.stage = Stage::kSent;
    entry.maybe_delivered = true;
    return entry.upload;
  }
  const auto image = next_image();
  return image != entries_.end() ? std::optional(next_part(*image)) : std::nullopt;
}

void Outbox::settle(const Receipt& receipt) {
  const auto entry = std::ranges::find(entries_, receipt.number,
                                       [](const Entry& each) { return each.upload.header.number; });
  if (entry == entries_.end()) return;
  tally(*entry, receipt.drop_cause);
  entries_.erase(entry);
}

void Outbox::connection_lost() {
  for (Entry& entry : entries_) {
    entry.stage = Stage::kWaiting;
    entry.parts_sent = 0;
  }
}

void Outbox::give_up() {
  for (const Entry& entry : entries_) tally(entry, "unconfirmed");
  entries_.clear();
  is_leaving_ = false;
}

bool Outbox::awaits_receipt() const {
  return std::ranges::any_of(entries_,
                             [](const Entry& each) { return each.stage > Stage::kAnnounced; });
}

Outbox::Place Outbox::add(Kind kind, StepRange steps, Bytes body, uint64_t items) {
  Upload upload{{.number = next_number_++, .steps = steps, .kind = kind}, std::move(body)};
  return entries_.insert(entries_.end(), {.upload = std::move(upload), .items = items});
}

// The one under way, else an F8's, else the oldest.
Outbox::Place Outbox::next_image() {
  const auto under_way = std::ranges::find(entries_, Stage::kSendingImage, &Entry::stage);
  if (under_way != entries_.end()) return under_way;
  for (const Kind kind : {Kind::kMarkScreenshot, Kind::kScreenshot}) {
    const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
      return entry.stage == Stage::kAnnounced && entry.upload.header.kind == kind;
    });
    if (found != entries_.end() && count(kind, Stage::kSent) < kMaxSentScreenshots) return found;
  }
  return entries_.end();
}

Upload Outbox::next_part(Entry& screenshot) {
  const Upload& whole = screenshot.upload;
  Upload part{whole.header,
              whole.body.substr(screenshot.parts_sent * kMaxBodyBytes, kMaxBodyBytes)};
  part.header.kind = Kind::kImagePart;
  part.header.count = ++screenshot.parts_sent;
  const bool last = part.body.size() < kMaxBodyBytes;
  screenshot.stage = last ? Stage::kSent : Stage::kSendingImage;
  screenshot.maybe_delivered |= last;
  return part;
}

size_t Outbox::count(Kind kind, Stage stage) const {
  return std::ranges::count_if(entries_, [&](const Entry& entry) {
    return entry.upload.header.kind == kind && entry.stage == stage;
  });
}

// The image under way is spared, or a link that is always behind would never finish one.
Outbox::Place Outbox::oldest_droppable(Kind kind) {
  return std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.upload.header.kind == kind && !entry.maybe_delivered &&
           entry.stage != Stage::kSendingImage;
  });
}

bool Outbox::too_many_screenshots() const {
  size_t waiting = 0;
  size_t bytes = 0;
  for (const Entry& entry : entries_) {
    if (!entry.upload.header.is_screenshot()) continue;
    waiting += entry.maybe_delivered ? 0 : 1;
    bytes += entry.upload.body.size();
  }
  return waiting > kMaxWaitingScreenshots || bytes > kMaxScreenshotBytes;
}

// The entry turns into a notice. Notices of which the receiver knows nothing yet are merged, so
// that they cannot pile up while it is out of reach.
void Outbox::drop(Place entry, std::string_view cause) {
  tally(*entry, cause);
  Upload::Header header = entry->upload.header;
  header.kind = header.is_screenshot() ? Kind::kScreenshotsDropped : Kind::kFramesDropped;
  *entry = {.upload = {header, Bytes(cause)}, .maybe_known = entry->maybe_known};
  entry->upload.body.shrink_to_fit();
  if (entry->maybe_known) return;
  for (Entry& other : entries_) {
    Upload::Header& notice = other.upload.header;
    if (&other == &*entry || other.maybe_known || notice.kind != header.kind ||
        other.upload.body != cause || notice.count == std::numeric_limits<uint16_t>::max())
      continue;
    ++notice.count;
    notice.steps = notice.steps.spanning(header.steps);
    entries_.erase(entry);
    return;
  }
}

void Outbox::tally(const Entry& entry, std::string_view drop_cause) {
  if (entry.items == 0) return;
  tickrec_client_counts& counts =
      entry.upload.header.is_screenshot() ? status_.screenshots : status_.frames;
  (drop_cause.empty() ? counts.stored : counts.dropped) += entry.items;
  if (drop_cause.empty()) return;
  const size_t size = drop_cause.copy(status_.last_drop_cause, sizeof status_.last_drop_cause - 1);
  status_.last_drop_cause[size] = '\0';
}

}  // namespace tickrec::client
