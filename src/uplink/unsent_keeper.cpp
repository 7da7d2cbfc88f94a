#include "uplink/unsent_keeper.hpp"

#include <algorithm>

#include "base/log.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// While recorders answer, an ended session is given this long before it is copied to the disk. Most
// are saved by then, and a machine whose rooms all end at once is spared the writes.
constexpr os::Duration kGraceWithMarks = 250ms;
constexpr os::Duration kGraceWithoutMarks = 2s;
// After each copy of a live session it rests this many times as long, so that a flood of presses
// in an outage leaves the disk to others.
constexpr int kRestPerCopyTime = 4;
constexpr os::Duration kRetryInterval = 10s;
// When a new build starts in every room, recorders take seconds over an ended room's last words. A
// copy of each spool would make them slower still (rule 39).
constexpr os::Duration kGraceWithoutBacklog = 8s;
constexpr uint64_t kLastSeconds = 3;

// Whether the recorders keep up, and have all but what a live room may have left unsent.
bool is_only_slow(MarkContext& context) {
  const Entry* last = context.history.latest(format::Piece::LOG);
  if (last == nullptr || !context.streams.established() || !context.streams.flowing()) return false;
  const Step earlier = last->steps().last - context.session.steps_in(kLastSeconds);
  const Entry* run = context.history.latest(format::Piece::LOG, earlier);
  return run != nullptr && context.streams.is_safe(*run);
}

}  // namespace

UnsentKeeper::UnsentKeeper(MarkContext& context, Marker& marker, const ClientPieces& clients,
                           RescueKeeper& rescue)
    : context_(context),
      session_(context.session),
      marker_(marker),
      clients_(clients),
      rescue_(rescue),
      folder_(session_.host.disk, session_.options),
      has_copy_of_end_(session_.options.is_from_unsent_file),
      task_(session_.loop()) {
  if (is_enabled() && !has_copy_of_end_) task_.spawn(run());
}

bool UnsentKeeper::has_only_copy() const {
  return is_enabled() && !has_copy_of_end_ && has_unsaved_marks();
}

bool UnsentKeeper::is_needed() const {
  if (!session_.ended) return has_unsaved_marks();
  if (session_.is_copy_of_live_room()) return false;  // It would replace its room's later copies.
  // Each later try would save the completed marks again.
  if (!marker_.put_off().empty())
    return !has_copy_of_end_ || marker_.completed() != marks_completed_at_copy_;
  return !has_copy_of_end_ && !(marker_.all_answered() && context_.streams.drained());
}

os::Task<> UnsentKeeper::keep() {
  if (!is_enabled() || !is_needed()) co_return;
  // An ended room's copy takes the place of the rescue files, which have its first world.
  if (session_.ended) session_.need_first_base();
  while (session_.ended && context_.checkpoints.restarting_log())
    co_await context_.history.grew().wait();
  if (is_needed()) co_await copy();
}

os::Task<bool> UnsentKeeper::copy() {
  give_away_copy_of_lost_steps();
  using enum UnsentFolder::Content;
  const UnsentFolder::Content content = has_unsaved_marks() ? kMarks : kHistory;
  const bool had_ended = session_.ended;
  const uint64_t completed = marker_.completed();
  const uint64_t outlasted_steps = marker_.outlasted_steps();
  const Marker::Windows windows = marker_.windows_in_spool();
  auto kept = co_await os::attempt(folder_.keep(session_, content));
  if (!kept) {
    log::error("what is unsent is in memory alone", "session", session_.id(), "why",
               kept.error().what());
    co_return false;
  }
  copy_ = kept->file;
  outlasted_steps_at_copy_ = outlasted_steps;
  marker_.note_copied(windows);
  has_copy_of_end_ = had_ended;
  if (had_ended) rescue_.remove();
  marks_completed_at_copy_ = completed;
  log::info(had_ended ? "what is unsent is on the disk too" : "a waiting mark was copied to disk",
            "session", session_.id(), "folder", kept->path.parent_path().string());
  co_return true;
}

// No later copy could stand in for it, so it is left to the machine's sender.
void UnsentKeeper::give_away_copy_of_lost_steps() {
  const uint64_t outlasted_steps = marker_.outlasted_steps();
  if (std::exchange(outlasted_steps_at_copy_, outlasted_steps) == outlasted_steps) return;
  const std::shared_ptr<os::File> locked = std::exchange(copy_, nullptr);
  folder_.disown(session_.id(), session_.host.random);
}

// A copy that stays is only sent again.
void UnsentKeeper::remove() try {
  give_away_copy_of_lost_steps();
  if (is_enabled() && !session_.options.is_from_unsent_file) folder_.remove(session_);
  copy_.reset();
} catch (const Error& error) {
  log::debug("unsent copy not removed", "error", error.what());
}

os::Task<> UnsentKeeper::run() {
  co_await keep_while_marks_wait();
  // No room is left to start another uplink, or to keep the spool if this one is killed.
  while (context_.checkpoints.restarting_log()) co_await context_.history.grew().wait();
  // A recipe that waits for its trial goes no sooner because its base happens to be packed.
  while (!session_.recipe.is_base_needed && !has_unsaved_marks()) co_await context_.polled.wait();
  if (context_.streams.flowing() || !context_.streams.established()) {
    const os::Duration grace = has_unsaved_marks() ? kGraceWithMarks : kGraceWithoutMarks;
    const os::Time latest = session_.now() + kGraceWithoutBacklog;
    co_await os::sleep(session_.loop(), grace);
    while (!has_unsaved_marks() && is_only_slow(context_) && session_.now() < latest)
      co_await os::sleep(session_.loop(), kGraceWithMarks);
  }
  const bool lacks_last_uploads = !session_.closing;
  co_await keep();
  while (!session_.closing) co_await context_.history.grew().wait();
  if (lacks_last_uploads && !clients_.drained()) has_copy_of_end_ = false;
  while (true) {
    co_await keep();
    co_await os::sleep(session_.loop(), kRetryInterval);
  }
}

bool UnsentKeeper::note_refusal() {
  const std::vector<shared_memory::Answer> refusals = marker_.put_off();
  session_.spool.erase(LiveSession::kRefusalKey);
  if (!refusals.empty()) session_.spool.put(LiveSession::kRefusalKey, refusals.front().text);
  return !refusals.empty();
}

// Until the room ends.
os::Task<> UnsentKeeper::keep_while_marks_wait() {
  std::set<MarkId> copied;
  std::set<Step> copied_ends;
  bool copied_refusal = false;
  bool may_have_copy = session_.room.stats().uplink_restarts > 0;
  if (may_have_copy) marker_.note_copied(marker_.windows_in_spool());
  for (os::Time rested = session_.now(); !session_.ended;) {
    give_away_copy_of_lost_steps();
    if (!has_unsaved_marks() && std::exchange(may_have_copy, false)) remove();
    const os::Time now = session_.now();
    // A copy that stays for a mark that is put off must not keep a press that has had its answer,
    // nor lack what has since been logged of that mark.
    std::set<Step> ends = marker_.logged_ends_of_put_off();
    const bool is_stale =
        !marker_.put_off().empty() &&
        (!copied_refusal || !std::ranges::includes(marker_.waiting_for(0s), copied) ||
         !std::ranges::includes(copied_ends, ends));
    const bool are_only_slow = context_.streams.was_answered() && !context_.streams.in_trouble();
    const os::Duration grace = are_only_slow ? kGraceOfSlowPress : kGraceOfPress;
    if (now >= rested && (is_stale || !std::ranges::includes(copied, marker_.waiting_for(grace)))) {
      std::set<MarkId> copying = marker_.waiting_for(0s);
      may_have_copy = true;
      const bool has_refusal = note_refusal();
      const bool is_copied = co_await copy();
      if (is_copied) {
        copied = std::move(copying);
        copied_refusal = has_refusal;
        copied_ends = std::move(ends);
      }
      rested =
          session_.now() + (is_copied ? kRestPerCopyTime * (session_.now() - now) : kRetryInterval);
    } else {
      co_await context_.polled.wait();
    }
  }
}

}  // namespace tickrec::uplink
