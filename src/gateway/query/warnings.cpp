#include "gateway/query/warnings.hpp"

#include <algorithm>
#include <ranges>

#include "base/text.hpp"
#include "gateway/index/timing.hpp"
#include "gateway/query/cold_warnings.hpp"
#include "ledger/rows.hpp"

namespace tickrec::gateway {
namespace {

using protocol::GetStatus;
using protocol::MarkSummary;

constexpr double kWarningShare = 0.8;
constexpr uint32_t kSlowDiskWarningMs = 10'000;  // A shorter spell needs no operator.
constexpr const char* kEmptyBin =
    "purge the released marks with 'tickrec release --now --state released'";

uint64_t counter(const Recorder& recorder, const char* name) {
  const auto& counters = recorder.usage.counters();
  return counters.contains(name) ? counters.at(name) : 0;
}

// A smaller excess leaves live rooms some of their slack.
bool has_bin_in_the_way(const protocol::Usage& usage) {
  constexpr uint64_t kSlackPercent = 4;
  return 100 * usage.excess_bin_bytes() > kSlackPercent * usage.capacity_bytes();
}

std::string roughly(int64_t ms) {
  constexpr int64_t kMinuteMs = 60'000;
  constexpr int64_t kDayMs = 24 * 60 * kMinuteMs;
  if (ms >= 2 * kDayMs) return fmt::format("{} days", (ms + kDayMs / 2) / kDayMs);
  return format_duration(std::chrono::minutes(std::max<int64_t>(ms / kMinuteMs, 1)));
}

void warn_of_recorder(GetStatus::Reply& status, const Recorder& recorder, os::Time now) {
  const std::string& address = recorder.info.address();
  const protocol::Usage& usage = recorder.usage;
  if (usage.awaits_admission()) return;  // One warning names them all.
  if (recorder.fenced) {
    status.add_warnings(fmt::format("the recorder at {} is fenced: {}", address, usage.trouble()));
  } else if (recorder.failing) {
    status.add_warnings(fmt::format(
        "the copies on the recorder at {} do not count, since {}; check or replace that disk",
        address, usage.trouble()));
  } else if (!recorder.up()) {
    if (recorder.retired || now - recorder.last_heard < kForget) return;
    status.add_warnings(
        fmt::format("the recorder at {} has long been silent, and may hold the last copy of some "
                    "marks; start it, or give it up with 'tickrec drain {} --lost'",
                    address, recorder.id));
  } else if (has_bin_in_the_way(usage)) {
    status.add_warnings(fmt::format(
        "the recorder at {} {} {} of released marks too many, so it may refuse rooms and F8 until "
        "they have moved; if no other has room, raise its budget, add recorders, or {}",
        address, usage.used_bytes() > usage.budget_bytes() ? "is over its budget, with" : "has",
        format_size(usage.excess_bin_bytes()), kEmptyBin));
  } else if (usage.used_bytes() > usage.budget_bytes()) {
    status.add_warnings(fmt::format(
        "the recorder at {} is over its budget, with {} of {}, until its marks have moved to "
        "recorders with room; if none has any, add one, or purge marks with 'tickrec release "
        "--now'",
        address, format_size(usage.used_bytes()), format_size(usage.budget_bytes())));
  } else if (!usage.trouble().empty()) {
    status.add_warnings(
        fmt::format("the recorder at {} takes no new data: {}", address, usage.trouble()));
  }
}

// A mark needs room on several machines, in two zones if there are two. Room elsewhere is no help.
void warn_of_room(GetStatus::Reply& status, const Index& index) {
  const size_t zones_needed = std::min<size_t>({index.fleet().named_zones(), index.copies(), 2});
  uint64_t held = 0;
  uint64_t share = 0;
  protocol::Spread spread;
  std::set<std::string_view> roomy_machines;
  std::set<std::string_view> roomy_zones;
  for (const Recorder* recorder : index.fleet().ring()) {
    held += recorder->usage.held_bytes();
    share += recorder->usage.share_bytes();
    spread.add(recorder->info);
    if (!recorder->roomy()) continue;
    roomy_machines.insert(recorder->info.machine());
    if (!recorder->info.zone().empty()) roomy_zones.insert(recorder->info.zone());
  }
  const char* const advice = "see 'tickrec marks --usage' and 'tickrec release'";
  const bool too_few = spread.machines() < index.copies() || index.fleet().zones() < zones_needed;
  if (spread.machines() < index.copies()) {
    status.add_warnings(
        fmt::format("new marks cannot be saved: they need {} machines, and {} can take them",
                    index.copies(), spread.machines()));
  } else if (too_few) {
    status.add_warnings(fmt::format(
        "new marks cannot be saved: they need {} zones, and {} can take them; start the other "
        "zone's recorders, or give each up with 'tickrec drain --lost'",
        zones_needed, index.fleet().zones()));
  }
  if (share > 0 && held >= kWarningShare * share) {
    status.add_warnings(fmt::format("marks fill {}% of their share ({} of {}); {}",
                                    100 * held / share, format_size(held), format_size(share),
                                    advice));
  } else if (!too_few && roomy_machines.size() < index.copies()) {
    status.add_warnings(
        fmt::format("marks fill over {}% of their share on all but {} machines, and a new one "
                    "needs room on {}; "
                    "add a recorder, or {}",
                    kRoomyPercent, roomy_machines.size(), index.copies(), advice));
  } else if (!too_few && roomy_zones.size() < zones_needed) {
    status.add_warnings(
        fmt::format("marks fill over {}% of their share in every zone but '{}', and a new one "
                    "needs room in two; "
                    "add a recorder to another zone, or {}",
                    kRoomyPercent, printable(fmt::to_string(fmt::join(roomy_zones, ""))), advice));
  }
}

void warn_of_silence(GetStatus::Reply& status, const Index& index) {
  const auto failing = std::ranges::count_if(
      index.fleet().all() | std::views::values,
      [](const Recorder& recorder) { return recorder.failing && !recorder.fenced; });
  if (const unsigned silent = index.fleet().silent() - failing) {
    status.add_warnings(
        fmt::format("{} of {} recorders cannot be heard", silent, index.fleet().size()));
  }
}

// One warning, since a whole fleet may have the same disks.
void warn_of_small_disks(GetStatus::Reply& status, const Fleet& fleet) {
  std::vector<const Recorder*> small;
  std::ranges::copy_if(fleet.ring(), std::back_inserter(small), [](const Recorder* recorder) {
    const protocol::Usage& usage = recorder->usage;
    return usage.has_capacity_bytes() && usage.capacity_bytes() < usage.budget_bytes();
  });
  if (small.empty()) return;
  const protocol::Usage& usage = small.front()->usage;
  status.add_warnings(fmt::format(
      "the disk of the recorder at {} has room for only {} of its budget of {}, so its share for "
      "marks is {}{}; free some, or lower the budget",
      small.front()->info.address(), format_size(usage.capacity_bytes()),
      format_size(usage.budget_bytes()), format_size(usage.share_bytes()),
      small.size() > 1 ? fmt::format(", and {} more disks are too small", small.size() - 1) : ""));
}

// If most are slow, that is the kind of disk that the cluster has.
void warn_of_slow_disks(GetStatus::Reply& status, const Fleet& fleet) {
  std::vector<const Recorder*> slow;
  std::ranges::copy_if(fleet.ring(), std::back_inserter(slow),
                       [](const Recorder* recorder) { return recorder->usage.has_disk(); });
  if (2 * slow.size() > fleet.ring().size()) return;
  std::erase_if(slow, [](const Recorder* recorder) {
    return recorder->usage.disk().slow_for_ms() < kSlowDiskWarningMs;
  });
  if (slow.empty()) return;
  status.add_warnings(fmt::format(
      "the disk of the recorder at {} takes {} ms to sync{}; F8 is slow in rooms that use it; "
      "check or replace it",
      slow.front()->info.address(), slow.front()->usage.disk().sync_ms(),
      slow.size() > 1 ? fmt::format(", and {} more are slow", slow.size() - 1) : ""));
}

void warn_of_tight_disks(GetStatus::Reply& status, const Fleet& fleet) {
  const auto is_tight = [](const Recorder* recorder) { return recorder->usage.tight(); };
  const auto first = std::ranges::find_if(fleet.ring(), is_tight);
  if (first == fleet.ring().end()) return;
  status.add_warnings(fmt::format(
      "the disks of {} of {} recorders are too small for their rooms, such as the one at {}, so "
      "rooms send fewer checkpoints, little unmarked history is kept, and F8 may be slow; raise "
      "the budget or add recorders",
      std::ranges::count_if(fleet.ring(), is_tight), fleet.ring().size(),
      (*first)->info.address()));
}

// A copy on one that names no zone adds none, as it may be in any.
void warn_of_unnamed_zones(GetStatus::Reply& status, const Fleet& fleet) {
  const auto names_none = [](const Recorder* recorder) { return recorder->info.zone().empty(); };
  const auto first = std::ranges::find_if(fleet.ring(), names_none);
  if (fleet.zones() == 0 || first == fleet.ring().end()) return;
  status.add_warnings(fmt::format(
      "{} of {} recorders name no zone, such as the one at {}, so their copies count towards none; "
      "set 'zone' on all or on none",
      std::ranges::count_if(fleet.ring(), names_none), fleet.ring().size(),
      (*first)->info.address()));
}

// For while the ledger takes no changes, since no recorder purges by itself (rule 28).
void warn_of_full_bins(GetStatus::Reply& status, const Fleet& fleet) {
  const auto full = std::ranges::count_if(fleet.ring(), [](const Recorder* recorder) {
    const protocol::Usage& usage = recorder->usage;
    return counter(*recorder, "binned_marks") > 0 &&
           usage.held_bytes() + counter(*recorder, "outside_share_bytes") >=
               kWarningShare * usage.share_bytes();
  });
  if (full == 0) return;
  status.add_warnings(
      fmt::format("released marks take up room on {} of {} recorders, and are not purged while "
                  "changes wait, so "
                  "F8 may be refused before the share is full",
                  full, fleet.ring().size()));
}

void warn_of_marks(GetStatus::Reply& status, const Marks& marks) {
  const std::tuple<MarkState, const char*, const char*> troubles[] = {
      {MarkSummary::SHORT, "short of copies", "short"},
      {MarkSummary::UNREACHABLE, "out of reach", "unreachable"},
      {MarkSummary::LOST, "lost", "lost"}};
  for (const auto& [state, text, name] : troubles) {
    if (marks.count(state) == 0) continue;
    status.add_warnings(fmt::format("marks {}: {}; see 'tickrec marks --state {}'", text,
                                    marks.count(state), name));
  }
}

}  // namespace

void warn_of_index(GetStatus::Reply& status, const Index& index, os::Time now) {
  warn_of_marks(status, index.marks());
  if (!index.disk_trouble().empty()) {
    status.add_warnings(
        fmt::format("this gateway cannot save its index, so it needs more memory and will restart "
                    "slowly: {}",
                    index.disk_trouble()));
  }
  warn_of_room(status, index);
  warn_of_silence(status, index);
  warn_of_small_disks(status, index.fleet());
  warn_of_tight_disks(status, index.fleet());
  warn_of_slow_disks(status, index.fleet());
  warn_of_unnamed_zones(status, index.fleet());
  warn_of_cold_stores(status, index.fleet());
  for (const auto& [id, recorder] : index.fleet().all()) warn_of_recorder(status, recorder, now);
}

void warn_of_refused_copies(GetStatus::Reply& status, const Index& index, size_t marks) {
  if (marks == 0) return;
  const bool has_bin = std::ranges::any_of(index.fleet().ring(), [](const Recorder* recorder) {
    return counter(*recorder, "binned_marks") > 0;
  });
  status.add_warnings(fmt::format(
      "marks that find no room for another copy: {}; their repair and drains wait, so add a "
      "recorder, or {}",
      marks, has_bin ? kEmptyBin : "purge marks with 'tickrec release --now'"));
}

// One warning for each role, since a whole fleet's tokens may end together.
void warn_of_tokens(GetStatus::Reply& status, const Index& index,
                    const protocol::Gatekeeper& gatekeeper, int64_t now_unix_ms) {
  std::vector<protocol::Caller> callers = gatekeeper.expiring_within(protocol::kExpiryNotice);
  for (const Recorder* recorder : index.fleet().ring()) {
    for (const protocol::ExpiringToken& token : recorder->usage.expiring()) {
      callers.push_back({.name = token.name(),
                         .role = static_cast<protocol::Role>(token.role()),
                         .expires_unix_ms = token.expires_unix_ms()});
    }
  }
  std::ranges::stable_sort(callers, {}, &protocol::Caller::expires_unix_ms);
  for (const protocol::Role role : {protocol::Role::kServer, protocol::Role::kRoom}) {
    const auto first = std::ranges::find(callers, role, &protocol::Caller::role);
    if (first == callers.end()) continue;
    const int64_t left_ms = first->expires_unix_ms - now_unix_ms;
    status.add_warnings(fmt::format(
        "the token '{0}' {1} the {2}s that use it are refused; make a new file with 'tickrec token "
        "{0} --role {2}', and restart them with it",
        printable(first->name),
        left_ms > 0 ? fmt::format("expires in {}, and then", roughly(left_ms)) : "has expired, so",
        protocol::role_name(role)));
  }
}

void warn_of_ledger(GetStatus::Reply& status, const Index& index, const LedgerFeed& feed) {
  if (const protocol::RecorderInfo* old = index.yet_to_be_upgraded()) {
    status.add_warnings("edits and releases wait, since " + ledger::why_awaited(*old));
  } else if (!feed.is_in_touch() && !feed.trouble().empty()) {
    status.add_warnings("edits, releases, drains and revocations wait: " + feed.trouble());
    warn_of_full_bins(status, index.fleet());
  }
  if (index.is_ledger_full()) {
    status.add_warnings(
        "the ledger is full, so edits are refused and new marks are not enrolled; purge some marks "
        "with 'tickrec release --now', or raise the recorders' budgets");
  }
}

void warn_of_calendars(GetStatus::Reply& status, const Index& index, const os::Loop& clock,
                       int64_t agreed_unix_ms) {
  const auto check = [&](std::string_view server, int64_t unix_ms) {
    const int64_t error_ms = std::abs(unix_ms - agreed_unix_ms);
    if (error_ms <= protocol::kCalendarToleranceMs) return;
    status.add_warnings(fmt::format("the clock of {} differs from other servers' by {}; set it",
                                    server, roughly(error_ms)));
  };
  check("this gateway", clock.unix_ms());
  for (const auto& [id, recorder] : index.fleet().all()) {
    if (recorder.up() && recorder.usage.unix_ms() > 0)
      check(recorder.info.address(),
            recorder.usage.unix_ms() + (clock.now() - recorder.last_up) / 1ms);
  }
}

}  // namespace tickrec::gateway
