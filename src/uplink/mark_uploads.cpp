#include "uplink/mark_uploads.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "uplink/follow_ups.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Piece;

// A client's 16 MiB of screenshots take this long at 140 kB/s. The uplink remembers those that came
// meanwhile for longer.
constexpr os::Duration kLateScreenshotWait = 2min;
// As long as repair takes to replace a recorder that does not come back.
constexpr os::Duration kRecorderRestartWait = 60s;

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

void MarkUploads::note_late(uint32_t client, Step shown) {
  if (!with_aftermath(session_, record_).contains(shown)) return;
  SpooledMark::LateScreenshot& late = *record_.add_late_screenshots();
  late.set_client(client);
  late.set_step(shown.number());
}

void MarkUploads::note_those_to_come() {
  for (const auto& [upload, shown] : context_.clients.expected_screenshots())
    note_late(upload.client, shown);
  if (is_tester_behind()) record_.set_tester_late_from(context_.history.next_number());
}

// Over a link that has stalled, not even the announcement of the F8's own screenshot has come.
bool MarkUploads::is_tester_behind() const {
  const uint32_t tester = record_.mark().client();
  if (tester == 0 || !session_.room.client_key(tester)) return false;
  const Step surely_after = step() + session_.steps_in(session_.options.aftermath_s) / 2;
  return std::ranges::none_of(context_.history.resident(), [&](const auto& numbered) {
    const Entry& entry = numbered.second;
    return entry.from_client() && entry.piece.client() == tester &&
           entry.steps().last >= surely_after;
  });
}

void MarkUploads::note_testers_late_uploads() {
  if (record_.tester_late_from() == 0) return;
  for (const History::Entries* entries :
       {&context_.history.remembered(), &context_.history.resident()}) {
    for (auto at = entries->lower_bound(record_.tester_late_from()); at != entries->end(); ++at) {
      const Entry& entry = at->second;
      if (entry.from_client() && entry.piece.client() == record_.mark().client())
        note_late(entry.piece.client(), entry.steps().first);
    }
  }
}

// A screenshot that has left the spool is on one recorder, which may be restarting.
void MarkUploads::note_those_out_of_reach() {
  if (!attempts_.anything_gone()) return;
  for (const Piece& piece : context_.history.pieces({Piece::SCREENSHOT})) {
    if (attempts_.is_gone(piece)) note_late(piece.client(), Step(piece.steps().first()));
  }
}

void MarkUploads::report_what_is_out_of_reach() {
  if (!attempts_.anything_gone()) return;
  const Kind kind = is_at_late_screenshots(record_) ? Piece::SCREENSHOT : Piece::FRAMES;
  size_t count = 0;
  for (auto& [number, entry] : context_.history.remembered()) {
    if (entry.kind() != kind || !entry.stored || !attempts_.is_gone(entry.piece)) continue;
    session_.spool.atomically([&] {
      context_.reporter.count_out_of_reach(entry.piece);
      context_.history.note_lost(entry);
    });
    ++count;
  }
  if (count == 0) return;
  log::warning("mark lacks clients' uploads that are out of reach", "mark",
               MarkId(record_.mark().id()), "count", count);
  context_.reporter.flush();
}

os::Task<> MarkUploads::wait_for_late_ones() {
  const os::Time give_up = session_.now() + kLateScreenshotWait;
  const os::Time recorder_is_back =
      session_.now() + (attempts_.anything_gone() ? kRecorderRestartWait : 0s);
  const StepRange steps = with_aftermath(session_, record_);
  const auto is_in_mark = [&](const auto& expected) { return steps.contains(expected.second); };
  while (!session_.closing && session_.now() < give_up &&
         (session_.now() < recorder_is_back ||
          (record_.tester_late_from() != 0 && is_tester_behind()) ||
          std::ranges::any_of(context_.clients.expected_screenshots(), is_in_mark)))
    co_await context_.history.grew().wait_for(1s);
  attempts_.forget_what_was_gone();
  note_testers_late_uploads();
}

}  // namespace tickrec::uplink
