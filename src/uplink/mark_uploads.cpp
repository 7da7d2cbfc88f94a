#include "uplink/mark_uploads.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "uplink/follow_ups.hpp"
#include "uplink/recall.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Hold;
using format::Piece;

// A client's 16 MiB of screenshots take this long at 140 kB/s. The uplink remembers those that came
// meanwhile for longer.
constexpr os::Duration kLateScreenshotWait = 2min;
// As long as repair takes to replace a recorder that does not come back.
constexpr os::Duration kRecorderRestartWait = 60s;
// A client that catches up sends many at once, and they should share a hold. But a full recorder
// keeps an upload for only 40 s.
constexpr os::Duration kQuietBeforeLateHold = 2s;
constexpr os::Duration kLongestBeforeLateHold = 20s;
// As many as a room can have presses pending.
constexpr size_t kMaxQueuedHolds = 1024;

// Several screenshots may have the same bytes.
std::string name_of(const Piece& piece) {
  return fmt::format("{} {} {}", piece.client(), piece.steps().first(), piece.objects(0));
}

}  // namespace

std::optional<Piece> MarkUploads::own_screenshot() const {
  const StepRange steps = with_aftermath(session_, record_);
  const Entry* nearest = nullptr;
  const auto distance = [&](const Entry& entry) {
    return std::max(entry.steps().first - step(), step() - entry.steps().first);
  };
  for (const auto& [number, entry] : context_.history.resident()) {
    if (entry.kind() != Piece::SCREENSHOT || !entry.essential ||
        entry.piece.client() != record_.mark().client() || !steps.contains(entry.steps().first) ||
        distance(entry) > session_.steps_in(1))
      continue;
    if (nearest == nullptr || distance(entry) < distance(*nearest)) nearest = &entry;
  }
  if (nearest == nullptr || attempts_.is_gone(nearest->piece)) return std::nullopt;
  return nearest->piece;
}

// Only this uplink can hold it, and its machine may not outlast the aftermath.
os::Task<> MarkUploads::hold_own_screenshot(std::function<bool()> is_too_late) {
  while (!record_.has_attempt() && !is_too_late() && !own_screenshot())
    co_await context_.history.grew().wait_for(1s);
  if (record_.has_attempt() ? record_.attempt().purpose() != Hold::CLIENTS : is_too_late())
    co_return;
  const Attempts::Draft draft = [this]() -> std::optional<Hold> {
    const std::optional<Piece> screenshot = own_screenshot();
    if (!screenshot) return std::nullopt;
    return draft_follow_up(Hold::CLIENTS, session_, record_, {*screenshot});
  };
  co_await context_.holds.pass(Hold::CLIENTS, attempts_.settle(Hold::CLIENTS, draft));
  record_.clear_attempt();
  attempts_.save();
}

os::Task<> MarkUploads::hold_all_so_far() {
  co_await recall_old_ones();
  if (record_.late_from() == 0 && may_get_more())
    record_.set_late_from(context_.history.next_number());
  const auto uploads = [this] { return all_known(); };
  co_await hold(uploads, Piece::FRAMES);
  note_those_out_of_reach();
  recalled_.clear();
}

os::Task<> MarkUploads::hold_late_ones() {
  const os::Time give_up = session_.now() + kLateScreenshotWait;
  const os::Time recorder_is_back = session_.now() + kRecorderRestartWait;
  Latecomers late{.next_number = record_.late_from()};
  const auto uploads = [&] { return late.pieces; };
  if (record_.has_attempt()) co_await hold(uploads, Piece::KIND_UNKNOWN);

  while (!record_.holders().empty() &&
         (record_.late_from() != 0 || !record_.late_screenshots().empty())) {
    const bool is_last = session_.closing || session_.now() >= give_up;
    const bool tries_again =
        !record_.late_screenshots().empty() && (is_last || session_.now() >= recorder_is_back);
    if (record_.late_from() != 0) gather(late);
    if (tries_again) {
      attempts_.forget_what_was_gone();
      std::ranges::move(those_out_of_reach(), std::back_inserter(late.pieces));
    }
    if (tries_again || (late.first_came != os::kNever && (is_last || are_due(late)))) {
      co_await hold(uploads, tries_again ? Piece::SCREENSHOT : Piece::KIND_UNKNOWN);
      if (tries_again) record_.clear_late_screenshots();
      record_.set_late_from(late.next_number);
      attempts_.save();
      late = {.next_number = late.next_number};
    }
    if (is_last) co_return;
    co_await context_.polled.wait();
  }
}

// Each is on one recorder, so all are heard out.
os::Task<> MarkUploads::recall_old_ones() {
  if (!context_.history.has_forgotten_uploads_from(Step(record_.asked().first()))) co_return;
  const TakeRecalled take = [this](const protocol::ListPieces::Reply& listed) {
    for (const Piece& piece : listed.pieces()) {
      if (piece.kind() == Piece::FRAMES || piece.kind() == Piece::SCREENSHOT)
        recalled_.emplace(name_of(piece), piece);
    }
    return false;
  };
  co_await recall(context_, record_, take);
}

std::vector<Piece> MarkUploads::all_known() const {
  std::vector<Piece> pieces = context_.history.pieces({Piece::FRAMES, Piece::SCREENSHOT});
  if (recalled_.empty()) return pieces;
  std::erase_if(pieces, [&](const Piece& piece) { return recalled_.contains(name_of(piece)); });
  for (const auto& [name, piece] : recalled_) pieces.push_back(piece);
  return pieces;
}

// Over a link that has stalled, not even the announcement of a screenshot has come.
bool MarkUploads::may_get_more() const {
  return session_.room.has_given_tickets() || !context_.clients.expected_screenshots().empty();
}

void MarkUploads::gather(Latecomers& late) const {
  const StepRange steps = with_aftermath(session_, record_);
  // The frames of the aftermath's last seconds are always late, and would cost every mark a hold.
  const Step last_frames = step() + session_.steps_in(session_.options.aftermath_s) / 2;
  for (const History::Entries* entries :
       {&context_.history.remembered(), &context_.history.resident()}) {
    for (auto at = entries->lower_bound(late.next_number); at != entries->end(); ++at) {
      const Entry& entry = at->second;
      if (!entry.steps().overlaps(steps)) continue;
      if (entry.from_client()) late.pieces.push_back(entry.piece);
      if (entry.kind() == Piece::FRAMES && entry.steps().first > last_frames) continue;
      if (!entry.from_client() && !(entry.kind() == Piece::REPORT && entry.essential)) continue;
      late.last_came = session_.now();
      late.first_came = std::min(late.first_came, late.last_came);
    }
  }
  // Word that an upload will never come is held as the upload would have been.
  if (late.first_came == os::kNever && context_.reporter.has_unreported_uploads(steps))
    late.first_came = late.last_came = session_.now();
  late.next_number = context_.history.next_number();
}

bool MarkUploads::are_due(const Latecomers& late) const {
  if (session_.now() >= late.first_came + kLongestBeforeLateHold) return true;
  const StepRange steps = with_aftermath(session_, record_);
  const auto is_in_mark = [&](const auto& expected) { return steps.contains(expected.second); };
  return session_.now() >= late.last_came + kQuietBeforeLateHold &&
         std::ranges::none_of(context_.clients.expected_screenshots(), is_in_mark);
}

os::Task<> MarkUploads::hold(std::function<std::vector<Piece>()> uploads, Kind last_try) {
  std::deque<MarkId>& queue = context_.clients_queue;
  if (queue.size() >= kMaxQueuedHolds) {
    log::warning("mark keeps no frames or screenshots", "mark", id(), "why",
                 "too many are waiting");
    co_return;
  }
  queue.push_back(id());
  while (queue.front() != id()) co_await context_.clients_queue_moved.wait();
  const Attempts::Draft draft = [&] {
    report_what_is_gone(last_try);
    if (context_.reporter.has_unreported_uploads(with_aftermath(session_, record_)))
      context_.reporter.flush();
    std::vector<Piece> pieces = uploads();
    std::ranges::move(context_.history.pieces({Piece::REPORT}), std::back_inserter(pieces));
    std::erase_if(pieces, [&](const Piece& piece) { return attempts_.is_gone(piece); });
    return draft_follow_up(Hold::CLIENTS, session_, record_, pieces);
  };
  co_await context_.holds.pass(Hold::CLIENTS, attempts_.settle(Hold::CLIENTS, draft));
  record_.clear_attempt();
  queue.pop_front();
  context_.clients_queue_moved.notify();
}

// A screenshot that has left the spool is on one recorder, which may be restarting.
void MarkUploads::note_those_out_of_reach() {
  if (!attempts_.anything_gone()) return;
  const StepRange steps = with_aftermath(session_, record_);
  for (const Piece& piece : context_.history.pieces({Piece::SCREENSHOT})) {
    if (!attempts_.is_gone(piece) || !steps.contains(Step(piece.steps().first()))) continue;
    SpooledMark::LateScreenshot& late = *record_.add_late_screenshots();
    late.set_client(piece.client());
    late.set_step(piece.steps().first());
  }
}

std::vector<Piece> MarkUploads::those_out_of_reach() const {
  std::vector<Piece> pieces = context_.history.pieces({Piece::SCREENSHOT});
  std::erase_if(pieces, [&](const Piece& piece) {
    return std::ranges::none_of(record_.late_screenshots(), [&](const auto& late) {
      return late.client() == piece.client() && late.step() == piece.steps().first();
    });
  });
  return pieces;
}

void MarkUploads::report_what_is_gone(Kind kind) {
  if (!attempts_.anything_gone()) return;
  size_t count = 0;
  for (auto& [number, entry] : context_.history.remembered()) {
    if (entry.kind() != kind || !entry.stored || !attempts_.is_gone(entry.piece)) continue;
    session_.spool.atomically([&] {
      context_.reporter.count_out_of_reach(entry);
      context_.history.note_lost(entry);
    });
    ++count;
  }
  if (count == 0) return;
  log::warning("mark lacks clients' uploads that are out of reach", "mark", id(), "count", count);
  context_.reporter.flush();
}

}  // namespace tickrec::uplink
