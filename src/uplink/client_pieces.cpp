#include "uplink/client_pieces.hpp"

#include <algorithm>
#include <list>

#include "uplink/utf8.hpp"

namespace tickrec::uplink {
namespace {

// Nothing more urgent from a client can overtake a batch.
constexpr uint64_t kBatchBytes = 256 * limits::kKiB;
constexpr std::string_view kBufferFull = "uplink_buffer_full";

// Lower goes first. Frames are tiny, and a client whose frames wait too long can send no more.
constexpr int kRoutineScreenshot = 2;
int sending_rank(const Entry* entry) {
  if (entry->kind() == format::Piece::FRAMES) return 0;
  return entry->essential ? 1 : kRoutineScreenshot;
}

// Lower is shed first. Freeing a stored piece loses nothing while its one recorder is up, and one
// whose receipt never came may be stored as well.
int shedding_rank(const Entry* entry) {
  if (entry->stored) return entry->essential ? 1 : 0;
  if (entry->sent) return 4;
  return entry->essential ? 3 : 2;
}

}  // namespace

ClientPieces::ClientPieces(LiveSession& session, History& history, Reporter& reporter,
                           Streams& streams, protocol::ObjectSender& object_sender)
    : session_(session),
      history_(history),
      reporter_(reporter),
      streams_(streams),
      object_sender_(object_sender),
      upload_outcomes_(session.spool),
      task_(session.loop()) {
  task_.spawn(run());
}

std::map<UploadId, Step> ClientPieces::expected_screenshots() const {
  std::map<UploadId, Step> expected = upload_outcomes_.undecided();
  for (const auto& [number, entry] : history_.resident()) {
    for (const UploadId& offered : entry.uploads) expected.erase(offered);
  }
  return expected;
}

void ClientPieces::offer(format::Packed packed, std::vector<UploadId> uploads,
                         Importance importance, Settled settled) {
  const Kind kind = packed.piece.kind();
  TICKREC_ASSERT(kind == format::Piece::FRAMES || kind == format::Piece::SCREENSHOT);
  const UploadId first = uploads.at(0);
  history_.add(packed, importance == Importance::kWithPress, std::move(uploads)).settled[first] =
      std::move(settled);
  if (screenshot_buffer_lent_) shed_routine_screenshots();
  const UplinkOptions& options = session_.options;
  shed(kind, kind == format::Piece::FRAMES ? options.frames_buffer_bytes
                                           : options.screenshot_buffer_bytes);
  streams_.changed().notify();
}

void ClientPieces::count_drop(Kind kind, UploadId upload, StepRange steps, uint64_t count,
                              std::string_view cause) {
  session_.spool.atomically([&] {
    reporter_.count_drop(kind, upload.client, steps, count, valid_utf8(cause));
    upload_outcomes_.note(upload, cause);
  });
}

bool ClientPieces::recall(UploadId upload, Settled settled) {
  if (const std::optional<std::string> drop_cause = upload_outcomes_.find(upload)) {
    settled(*drop_cause);
    return true;
  }
  for (auto& [number, entry] : history_.resident()) {
    if (entry.stored || std::ranges::count(entry.uploads, upload) == 0) continue;
    entry.settled[upload] = std::move(settled);
    return true;
  }
  return false;
}

// The piece, the counts and the outcomes change together, and only then is anyone told.
void ClientPieces::settle(Entry& entry, std::string_view drop_cause) {
  const auto listeners = std::exchange(entry.settled, {});
  session_.spool.atomically([&] {
    for (const UploadId& upload : entry.uploads) upload_outcomes_.note(upload, drop_cause);
    if (drop_cause.empty()) {
      history_.note_stored(entry);
      if (entry.kind() == format::Piece::SCREENSHOT) reporter_.count_stored_screenshot();
    } else {
      reporter_.count_uploads(entry, drop_cause);
      history_.forget(entry);
    }
  });
  for (const auto& [upload, settled] : listeners) {
    if (settled) settled(drop_cause);
  }
}

void ClientPieces::shed(Kind kind, uint64_t limit_bytes) {
  while (history_.resident_bytes(kind) > limit_bytes) {
    Entry* victim = nullptr;
    for (auto& [number, entry] : history_.resident()) {
      if (entry.kind() != kind || entry.pins > 0) continue;
      if (victim == nullptr || shedding_rank(&entry) < shedding_rank(victim)) victim = &entry;
    }
    if (victim == nullptr) return;
    if (victim->stored) {
      history_.only_remember(*victim);
    } else {
      settle(*victim, kBufferFull);
    }
  }
}

void ClientPieces::shed_routine_screenshots() {
  std::vector<Entry*> victims;
  for (auto& [number, entry] : history_.resident()) {
    if (entry.kind() == format::Piece::SCREENSHOT && !entry.essential && !entry.sent)
      victims.push_back(&entry);
  }
  for (Entry* victim : victims) settle(*victim, kBufferFull);
}

void ClientPieces::lend_screenshot_buffer(bool lent) {
  if (!std::exchange(screenshot_buffer_lent_, lent) && lent) shed_routine_screenshots();
}

os::Task<> ClientPieces::run() {
  while (true) {
    std::vector<Entry*> batch = next_batch();
    const std::vector<os::Address> recorders = streams_.current();
    if (batch.empty() || recorders.empty()) {
      co_await streams_.changed().wait();
    } else {
      co_await send(recorders.front(), std::move(batch));
    }
  }
}

std::vector<Entry*> ClientPieces::next_batch() const {
  std::vector<Entry*> waiting;
  for (auto& [number, entry] : history_.resident()) {
    if (entry.from_client() && !streams_.is_safe(entry)) waiting.push_back(&entry);
  }
  std::ranges::stable_sort(waiting, {}, sending_rank);
  size_t count = 0;
  for (uint64_t bytes = 0; count < waiting.size() && bytes < kBatchBytes; ++count) {
    if (sending_rank(waiting[count]) != sending_rank(waiting[0])) break;
    bytes += waiting[count]->piece.bytes();
  }
  waiting.resize(count);
  return waiting;
}

os::Task<> ClientPieces::send(os::Address to, std::vector<Entry*> batch) {
  protocol::Store request;
  *request.mutable_session() = session_.info;
  request.set_ended(session_.is_known_to_have_ended());
  std::list<Pin> pins;
  std::vector<uint64_t> numbers;
  for (Entry* entry : batch) {
    *request.add_pieces() = entry->piece;
    pins.emplace_back(*entry);
    history_.note_sent(*entry);
    numbers.push_back(entry->number);
  }
  const auto urgency = sending_rank(batch.front()) < kRoutineScreenshot ? protocol::Urgency::kExtra
                                                                        : protocol::Urgency::kSpare;
  auto reply = co_await os::attempt(object_sender_.deliver(to, std::move(request), urgency));
  if (!reply) {
    streams_.suspect(to);
    co_await os::sleep(session_.loop(), std::chrono::milliseconds(200));
    co_return;
  }
  if (Stream* stream = streams_.find(to)) stream->note_stored(*reply, numbers);
  pins.clear();
  // What is still missing cannot be sent, and must not hold up the rest, which goes again.
  for (Entry* entry : batch) {
    const auto& objects = entry->piece.objects();
    if (std::ranges::find_first_of(objects, reply->missing()) != objects.end()) {
      settle(*entry, "invalid");
    } else if (reply->missing().empty() && !entry->stored) {
      settle(*entry, "");
    }
  }
}

}  // namespace tickrec::uplink
