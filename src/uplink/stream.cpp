#include "uplink/stream.hpp"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/log.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// The order of sending. A recorder can use a log only when it has the build and a base.
constexpr std::array kStreamed{format::Piece::BUILD, format::Piece::RECIPE, format::Piece::BASE,
                               format::Piece::LOG, format::Piece::REPORT};
// A batch that fails is sent again whole, and a new run of the log waits behind it.
constexpr uint64_t kBatchBytes = 512 * limits::kKiB;
constexpr uint64_t kAttachedBytes = 64 * limits::kKiB;
constexpr size_t kBatchPieces = 256;
// A paused room still tells its recorders that it is live, before they count it as silent.
constexpr os::Duration kHeartbeat = 20s;
// A recorder that takes longer over a batch is lagging.
constexpr os::Duration kAllowedLag = 2s;
constexpr os::Duration kAllowedLagPerByte = 200ns;  // 5 MB/s.
// To a recorder that had no room for a base. An offer that it passes over costs one small call.
constexpr os::Duration kBaseOfferInterval = 20s;
// After an ended room's backlog found no room. The recorder meanwhile takes the session for silent,
// and so lets live rooms' bases have its space.
constexpr os::Duration kBacklogRest = 1min;
// A recorder syncs every second by itself, so it is usually asked just once. One of
// release 0.2.0 does not answer, and this time is all that speaks for its copy.
constexpr os::Duration kSyncedAfter = 3s;
constexpr os::Duration kSyncPollInterval = 500ms;
// The log's buffer must not fill with what only waits for a sync.
constexpr uint64_t kUnsyncedPartOfBuffer = 8;
constexpr size_t kSyncPieces = 4 * kBatchPieces;

}  // namespace

Stream::Stream(LiveSession& session, History& history, protocol::ObjectSender& object_sender,
               RecorderInfo recorder, bool replacement, os::Signal& changed)
    : session_(session),
      history_(history),
      object_sender_(object_sender),
      recorder_(std::move(recorder)),
      replacement_(replacement),
      changed_(changed),
      first_base_(session, history, object_sender),
      task_(session.loop()) {
  task_.spawn(run());
}

os::Task<> Stream::run() {
  while (true) {
    Batch batch = next_batch();
    ask_for_sync(batch);
    const bool tells_end = batch.request.ended();
    const bool tells_recipe_works = batch.request.recipe_has_worked();
    const bool is_backlog = batch.request.backlog();
    const os::Time asked_at = sent_at_ = session_.now();
    sent_bytes_ = batch.bytes;
    auto delivery = object_sender_.deliver(recorder_.address(), std::move(batch.request),
                                           protocol::Urgency::kHistory);
    auto reply = co_await os::attempt(std::move(delivery));
    sent_at_ = os::kNever;
    refusal_.reset();
    if (!reply) {
      if (session_.now() < asked_at + kAllowedLag) refusal_ = reply.error();
      found_no_room_ = reply.error().cause() == Cause::kDiskFull;
      has_been_full_ = has_been_full_ || found_no_room_;
      co_await back_off(reply.error().what());
      if (found_no_room_ && is_backlog) co_await os::sleep(session_.loop(), kBacklogRest);
      continue;
    }
    failing_ = false;
    backoff_.reset();
    note_stored(*reply, batch.entries);
    note_synced(*reply, batch.to_sync, asked_at);
    told_end_ = told_end_ || tells_end;
    told_recipe_works_ = tells_recipe_works;
    // What was added meanwhile does not count, or a busy room's streams would never catch up.
    if (batch.complete && reply->missing().empty()) {
      caught_up_ = true;
      replacement_ = false;
      troubled_ = false;
    }
    changed_.notify();

    if (session_.ended && batch.complete && !reply->has_synced() && !drained())
      co_await history_.grew().wait_for(kSyncPollInterval);
    const os::Time heartbeat = session_.now() + kHeartbeat;
    while (is_idle() && caught_up_ && !troubled_ && session_.now() < heartbeat)
      co_await history_.grew().wait_until(heartbeat);
  }
}

Stream::Batch Stream::next_batch() {
  History::Entries& resident = history_.resident();
  std::erase_if(taken_, [&](uint64_t number) { return !resident.contains(number); });
  std::erase_if(passed_over_, [&](uint64_t number) { return !resident.contains(number); });
  std::erase_if(unsynced_, [&](const auto& taken) { return !taken_.contains(taken.first); });

  Batch batch;
  *batch.request.mutable_session() = session_.info;
  batch.request.set_borrow(replacement_);
  batch.request.set_recipe_has_worked(session_.recipe.has_worked);
  batch.request.set_backlog(session_.ended &&
                            (has_been_full_ || session_.options.is_from_unsent_file));
  if (const std::optional<StepRange> log = history_.unbroken_log())
    batch.request.set_press_base(history_.start_for(session_.window_start(log->last)).number());
  for (const Kind kind : kStreamed) {
    if (kind != format::Piece::BUILD && first_base_.awaits_first_reply()) return batch;
    for (const auto& [number, entry] : resident) {
      if (entry.kind() != kind || !lacks(entry)) continue;
      if (batch.bytes >= kBatchBytes || batch.entries.size() >= kBatchPieces) return batch;
      *batch.request.add_pieces() = entry.piece;
      batch.entries.push_back(number);
      batch.bytes += entry.piece.bytes();
      // No recorder has a new run yet, so bringing it along saves a round trip.
      if (entry.piece.objects_size() == 1 && batch.bytes <= kAttachedBytes)
        batch.request.add_objects(history_.read(ObjectId(entry.piece.objects(0))).value());
    }
  }
  batch.complete = true;
  batch.request.clear_backlog();
  batch.request.set_ended(session_.is_known_to_have_ended());
  return batch;
}

void Stream::ask_for_sync(Batch& batch) const {
  const History::Entries& resident = history_.resident();
  uint64_t log_bytes = 0;
  for (const auto& [number, taken_at] : unsynced_) {
    const Entry& entry = resident.at(number);
    if (entry.kind() == format::Piece::LOG) log_bytes += entry.charged_bytes();
  }
  const bool is_urgent = (session_.ended && batch.complete) ||
                         log_bytes > session_.options.log_buffer_bytes / kUnsyncedPartOfBuffer;
  for (const auto& [number, taken_at] : unsynced_) {
    if (batch.to_sync.size() == kSyncPieces) break;
    if (is_urgent || session_.now() >= taken_at + kSyncedAfter) batch.to_sync.push_back(number);
  }
  batch.request.set_awaits_sync(is_urgent);
  if (is_urgent) std::ranges::copy(batch.entries, std::back_inserter(batch.to_sync));
  for (const uint64_t number : batch.to_sync) {
    format::Piece& named = *batch.request.add_to_sync() = resident.at(number).piece;
    named.mutable_objects()->DeleteSubrange(1, named.objects_size() - 1);
  }
}

void Stream::note_synced(const protocol::Store::Reply& reply, const std::vector<uint64_t>& entries,
                         os::Time asked_at) {
  for (size_t i = 0; i < entries.size() && reply.missing().empty(); ++i) {
    const auto taken = unsynced_.find(entries[i]);
    if (taken == unsynced_.end()) continue;
    if (reply.has_synced() ? i < reply.synced() : asked_at >= taken->second + kSyncedAfter)
      unsynced_.erase(taken);
  }
}

void Stream::forget_taken() {
  taken_.clear();
  unsynced_.clear();
  told_end_ = false;
}

void Stream::note_stored(const protocol::Store::Reply& reply,
                         const std::vector<uint64_t>& entries) {
  const os::Address address = recorder_.address();
  recorder_ = reply.recorder();
  recorder_.set_address(address);
  const Entry* build = reply.lacks_build() ? history_.latest(format::Piece::BUILD) : nullptr;
  const bool was_evicted = build != nullptr && has_taken(*build);
  if (std::exchange(boot_, reply.boot()) != reply.boot() || was_evicted) {
    forget_taken();
    history_.grew().notify();
  }
  // Something is missing only if it was shed on the way, and the rest is then sent again.
  if (reply.missing().empty()) {
    taken_.insert(entries.begin(), entries.end());
    note_passed_over(reply, entries);
    for (const uint64_t number : entries) unsynced_[number] = session_.now();
    if (session_.ended && !entries.empty()) history_.grew().notify();
  }
  tight_ = reply.tight();
  crowd_ = reply.crowd();
  disk_ = reply.disk();
  offer_bases_if_due(reply.lacks_base());
  first_base_.hear(reply, address, std::bind_front(&Stream::has_taken, this));
}

void Stream::note_passed_over(const protocol::Store::Reply& reply,
                              const std::vector<uint64_t>& entries) {
  std::optional<Step> first_made_up;
  for (const uint64_t number : entries) {
    const auto base = history_.resident().find(number);
    if (base == history_.resident().end() || base->second.kind() != format::Piece::BASE) continue;
    const Step step = base->second.steps().first;
    if (std::ranges::count(reply.passed_over(), step.number()) > 0) {
      passed_over_.insert(number);
    } else if (passed_over_.erase(number) > 0) {
      first_made_up = std::min(step, first_made_up.value_or(step));
    }
  }
  if (!first_made_up) return;
  // It had no reason to keep the log while it lacked that base.
  for (const auto& [number, entry] : history_.resident()) {
    if (entry.kind() == format::Piece::LOG && entry.steps().last >= *first_made_up)
      taken_.erase(number);
  }
}

void Stream::offer_bases_if_due(bool lacks_base) {
  offer_bases_at_ = lacks_base || !passed_over_.empty()
                        ? std::min(offer_bases_at_, session_.now() + kBaseOfferInterval)
                        : os::kNever;
  if (session_.now() < offer_bases_at_) return;
  offer_bases_at_ = os::kNever;
  for (const auto& [number, entry] : history_.resident()) {
    if (entry.kind() == format::Piece::BASE && (lacks_base || passed_over_.contains(number)))
      taken_.erase(number);
  }
}

os::Task<> Stream::back_off(std::string problem) {
  if (!std::exchange(failing_, true))
    log::warning("recorder failed", "recorder", recorder_.address(), "error", problem);
  forget_taken();
  caught_up_ = false;
  troubled_ = true;
  changed_.notify();
  co_await backoff_.wait(session_.host);
}

bool Stream::lacks(const Entry& entry) const {
  return std::ranges::count(kStreamed, entry.kind()) > 0 && !has_taken(entry) &&
         !first_base_.withholds(entry);
}

bool Stream::is_idle() const {
  return told_end_ == session_.is_known_to_have_ended() &&
         (!session_.ended || told_recipe_works_ == session_.recipe.has_worked) &&
         std::ranges::none_of(history_.resident() | std::views::values,
                              std::bind_front(&Stream::lacks, this)) &&
         !first_base_.awaits_first_reply() && (!session_.ended || unsynced_.empty());
}

bool Stream::drained() const { return is_idle() && !first_base_.is_undecided(); }

os::Time Stream::due(int tolerance) const {
  if (sent_at_ == os::kNever) return os::kNever;
  return sent_at_ +
         tolerance * (kAllowedLag + kAllowedLagPerByte * static_cast<int64_t>(sent_bytes_));
}

void Stream::leave_until(os::Time time) {
  left_until_ = time;
  changed_.notify();
}

void Stream::suspect() {
  if (std::exchange(troubled_, true)) return;
  history_.grew().notify();
  changed_.notify();
}

}  // namespace tickrec::uplink
