#include "uplink/reporter.hpp"

#include "base/log.hpp"
#include "format/drops.hpp"
#include "format/missing_log.hpp"
#include "format/press_counts.hpp"

namespace tickrec::uplink {
namespace {

constexpr std::string_view kKey = "report";
constexpr os::Duration kInterval = std::chrono::seconds(10);
// Past this many in one report, drops are still counted but no longer told apart.
constexpr int kMaxDrops = 512;
// A report is never shed, or its drops would go uncounted. While many wait, the next grows instead.
constexpr uint64_t kMaxWaitingBytes = limits::kMiB;
// As many as `show` prints. Every report carries them, to three recorders and each gateway.
constexpr int kEarlierDrops = 20;

void copy_stats(const shared_memory::RoomStats& stats, format::Report& report) {
  report.set_steps(stats.steps);
  report.set_unhashed_steps(stats.unhashed_steps);
  report.set_unlogged_steps(stats.unlogged_steps);
  report.set_steps_over_2ms(stats.steps_over_2ms);
  report.set_added_p50_us(stats.added_p50_us);
  report.set_added_p99_us(stats.added_p99_us);
  report.set_added_p999_us(stats.added_p999_us);
  report.set_added_max_us(stats.added_max_us);
  report.set_tracks_writes(stats.tracks_writes);
  report.set_uplink_restarts(stats.uplink_restarts);
}

void add_earlier_drops(const google::protobuf::RepeatedPtrField<format::Drop>& drops,
                       format::EarlierDrops& earlier) {
  earlier.set_count(earlier.count() + drops.size());
  earlier.mutable_latest()->MergeFrom(drops);
  earlier.mutable_latest()->DeleteSubrange(0, std::max(earlier.latest_size() - kEarlierDrops, 0));
}

}  // namespace

Reporter::Reporter(LiveSession& session, History& history)
    : session_(session), history_(history), due_(session.now() + kInterval) {
  if (const std::optional<Bytes> saved = session_.spool.get(kKey)) {
    report_ = format::parse<format::Report>(*saved, "the spooled report");
  } else {
    report_.set_session(session_.id().bytes());
    report_.set_number(1);
    report_.mutable_earlier();
    *report_.mutable_log() = format::account_from(session_.first_step());
  }
}

void Reporter::count_drop(Kind kind, uint32_t client, StepRange steps, uint64_t count,
                          std::string_view cause) {
  format::Drop& drop = drop_for(kind, client, steps, cause);
  drop.set_count(drop.count() + count);
  const StepRange before = format::to_range(drop.steps());
  *drop.mutable_steps() = format::to_steps(before.spanning(steps));

  if (kind == format::Piece::SCREENSHOT)
    report_.set_screenshots_dropped(report_.screenshots_dropped() + count);
  if (kind == format::Piece::FRAMES) report_.set_frames_dropped(report_.frames_dropped() + count);
  if (kind == format::Piece::BASE) report_.set_bases_dropped(report_.bases_dropped() + count);
  if (kind == format::Piece::SHORTCUT)
    report_.set_shortcuts_dropped(report_.shortcuts_dropped() + count);
  if (kind == format::Piece::LOG) {
    log::warning("gap in the log", "session", session_.id(), "steps", steps, "cause", cause);
    format::add_gap(*report_.mutable_log(), steps);
    due_ = session_.now();  // Until they hear of it, gateways may take it for an eviction.
  }
  save();
}

format::LogAccount Reporter::log_account() const {
  format::LogAccount account = report_.log();
  if (const std::optional<StepRange> log = history_.unbroken_log())
    account.set_until((log->last + 1).number());
  return account;
}

format::Drop& Reporter::drop_for(Kind kind, uint32_t client, StepRange steps,
                                 std::string_view cause) {
  const bool crowded = report_.drops_size() >= kMaxDrops;
  if (crowded) {
    client = 0;
    cause = "several";
  }
  for (format::Drop& drop : *report_.mutable_drops()) {
    // Gaps stay apart, so that each names only steps that are really lost.
    const bool joins =
        crowded || kind != format::Piece::LOG || Step(drop.steps().last()) + 1 == steps.first;
    if (joins && drop.kind() == kind && drop.client() == client && drop.cause() == cause)
      return drop;
  }
  format::Drop& drop = *report_.add_drops();
  drop.set_kind(kind);
  drop.set_client(client);
  drop.set_cause(std::string(cause));
  *drop.mutable_steps() = format::to_steps(steps);
  return drop;
}

void Reporter::count_press(shared_memory::Answer::Outcome outcome, os::Duration wait) {
  using Outcome = shared_memory::Answer::Outcome;
  format::PressCounts& presses = *report_.mutable_presses();
  if (outcome == Outcome::kSaved) presses.set_saved(presses.saved() + 1);
  if (outcome == Outcome::kShortened) presses.set_shortened(presses.shortened() + 1);
  if (outcome == Outcome::kRefused) presses.set_refused(presses.refused() + 1);
  format::add_wait(presses, std::chrono::ceil<std::chrono::microseconds>(wait));
  save();
}

void Reporter::count_stored_screenshot() {
  report_.set_screenshots_stored(report_.screenshots_stored() + 1);
  save();
}

void Reporter::count_uploads(const Entry& entry, std::string_view cause) {
  std::map<uint32_t, uint64_t> by_client;
  for (const UploadId& upload : entry.uploads) ++by_client[upload.client];
  // An older uplink forgot them once they were stored.
  if (by_client.empty()) by_client[entry.piece.client()] = 1;
  for (const auto& [client, count] : by_client)
    count_drop(entry.kind(), client, entry.steps(), count, cause);
}

void Reporter::count_out_of_reach(const Entry& entry) {
  if (entry.kind() == format::Piece::SCREENSHOT)
    report_.set_screenshots_stored(report_.screenshots_stored() - 1);
  count_uploads(entry, "out_of_reach");
}

bool Reporter::has_unreported_uploads(StepRange steps) const {
  return std::ranges::any_of(report_.drops(), [&](const format::Drop& drop) {
    return format::is_of_uploads(drop) && format::to_range(drop.steps()).overlaps(steps);
  });
}

void Reporter::save() {
  has_news_ = true;
  session_.spool.put(kKey, report_.SerializeAsString());
}

void Reporter::poll() {
  if (session_.now() >= due_ && history_.resident_bytes(format::Piece::REPORT) < kMaxWaitingBytes)
    flush();
}

void Reporter::flush() {
  due_ = session_.now() + kInterval;
  const shared_memory::RoomStats stats = session_.room.stats();
  if (session_.is_copy_of_live_room()) return;
  if (!has_news_ && stats.steps == report_.steps() && report_.is_running() != session_.ended)
    return;
  report_.set_is_running(!session_.ended);

  StepRange steps{session_.first_step() + report_.steps(), session_.first_step() + stats.steps};
  steps.first = std::min(steps.first, steps.last);
  if (stats.dropped_shortcuts > report_.shortcuts_dropped_in_room()) {
    const uint64_t count = stats.dropped_shortcuts - report_.shortcuts_dropped_in_room();
    report_.set_shortcuts_dropped_in_room(stats.dropped_shortcuts);
    count_drop(format::Piece::SHORTCUT, 0, steps, count, "room_busy");
  }
  copy_stats(stats, report_);
  report_.set_quota_stalls(std::max(report_.quota_stalls(), session_.room.quota_stalls()));
  *report_.mutable_log() = log_account();
  // A hold finds the reports about its window by their steps.
  for (const format::Drop& drop : report_.drops())
    steps.first = std::min(steps.first, Step(drop.steps().first()));
  history_.add(
      format::pack(format::Piece::REPORT, steps, {format::Object(report_.SerializeAsString())}),
      has_unreported_uploads(steps));

  if (report_.has_earlier()) add_earlier_drops(report_.drops(), *report_.mutable_earlier());
  report_.clear_drops();
  report_.set_number(report_.number() + 1);
  save();
  has_news_ = false;
}

}  // namespace tickrec::uplink
