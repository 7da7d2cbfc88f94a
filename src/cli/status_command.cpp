#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/table.hpp"
#include "gateway/api/json.hpp"
#include "os/scope.hpp"
#include "protocol/recorder.pb.h"

namespace tickrec::cli {
namespace {

using protocol::GetStatus;
using protocol::MarkSummary;
using protocol::RecorderStatus;

constexpr size_t kRecordersShown = 20;

std::string part_of(uint64_t part, uint64_t whole) {
  if (whole == 0) return "";
  return fmt::format("{} of {} ({}%)", format_size(part), format_size(whole), 100 * part / whole);
}

std::string state_of(const RecorderStatus& recorder) {
  if (recorder.usage().awaits_admission()) return "not admitted";
  if (recorder.fenced()) return "fenced";
  if (recorder.usage().disk_failing()) return "disk failing";
  if (!recorder.up()) {
    return "silent for " + format_duration(std::chrono::seconds(recorder.silent_ms() / 1000));
  }
  if (recorder.draining()) return "draining";
  if (recorder.usage().used_bytes() > recorder.usage().budget_bytes()) return "over budget";
  if (!recorder.usage().trouble().empty()) return "in trouble";
  return recorder.usage().has_disk() ? "up, slow disk" : "up";
}

std::string marks_line(const GetStatus::Reply& status) {
  std::vector<std::string> counts;
  for (const auto& [value, count] : std::map(status.marks().begin(), status.marks().end())) {
    const auto state = static_cast<MarkSummary::State>(value);
    if (count > 0 || state == MarkSummary::HELD) {
      counts.push_back(fmt::format("{} {}", count, api::name_of(state)));
    }
  }
  return fmt::format("{}", fmt::join(counts, ", "));
}

// Recorders evict at their own pace, so history reaches further back on some than on others.
std::string history_line(const GetStatus::Reply& status, int64_t now_unix_ms) {
  std::vector<int64_t> oldest;
  for (const RecorderStatus& recorder : status.recorders()) {
    if (recorder.up() && recorder.usage().oldest_unix_ms() != 0) {
      oldest.push_back(recorder.usage().oldest_unix_ms());
    }
  }
  if (oldest.empty()) return "none yet";
  const std::string everywhere = ago(std::ranges::max(oldest), now_unix_ms);
  const std::string somewhere = ago(std::ranges::min(oldest), now_unix_ms);
  if (everywhere == somewhere) return "back to " + everywhere;
  return fmt::format("back to {}, and on some recorders to {}", everywhere, somewhere);
}

std::string cold_stores_line(const GetStatus::Reply& status) {
  std::set<std::string> stores;
  for (const RecorderStatus& recorder : status.recorders()) {
    for (const protocol::ColdStoreUsage& store : recorder.usage().cold_stores()) {
      if (!recorder.up()) continue;
      const std::string age = format_duration(std::chrono::milliseconds(store.after_ms()));
      stores.insert(
          fmt::format("{} (counts as {}; {})", store.name(), store.copies(),
                      store.after_ms() > 0 ? "for marks older than " + age : "no mark moves"));
    }
  }
  return fmt::format("{}", fmt::join(stores, ", "));
}

void print_summary(const GetStatus::Reply& status, int64_t now_unix_ms) {
  protocol::Usage sum;
  int up = 0;
  for (const RecorderStatus& recorder : status.recorders()) {
    if (!recorder.up()) continue;
    ++up;
    sum.set_budget_bytes(sum.budget_bytes() + recorder.usage().budget_bytes());
    sum.set_used_bytes(sum.used_bytes() + recorder.usage().used_bytes());
    sum.set_share_bytes(sum.share_bytes() + recorder.usage().share_bytes());
    sum.set_held_bytes(sum.held_bytes() + recorder.usage().held_bytes());
  }
  const GetStatus::Repair& repair = status.repair();
  const GetStatus::Ticks& ticks = status.ticks();
  const auto fenced = std::ranges::count_if(status.recorders(), &RecorderStatus::fenced);
  Table lines;
  lines.add_field("Servers", fmt::format("{} of {} recorders up; gateways: {}; workers: {}", up,
                                         status.recorders_size() - fenced, status.gateways_size(),
                                         status.workers_size()));
  lines.add_field("Ledger",
                  fmt::format("{} keepers; {}", status.keepers_size(),
                              status.as_of().confirmed() ? "takes changes" : "changes wait"));
  lines.add_field("Sessions",
                  fmt::format("{} kept, {} live", status.sessions(), status.live_sessions()));
  lines.add_field("Marks", marks_line(status));
  lines.add_field("Disk", part_of(sum.used_bytes(), sum.budget_bytes()));
  lines.add_field("Marks' share", part_of(sum.held_bytes(), sum.share_bytes()));
  lines.add_field("Cold stores", cold_stores_line(status));
  lines.add_field("History", history_line(status, now_unix_ms));
  lines.add_field("Repair",
                  fmt::format("{} waiting, {} running, {} done, {} failed", repair.waiting(),
                              repair.running(), repair.done(), repair.failed()));
  if (ticks.rooms() > 0) {
    lines.add_field("Added to ticks",
                    fmt::format("p99.9 {} us in the worst room; {} of {} steps over 2 ms",
                                ticks.added_p999_us(), ticks.steps_over_2ms(), ticks.steps()));
  }
  lines.print();
}

void print_recorders(const GetStatus::Reply& status, bool all, int64_t now_unix_ms) {
  std::vector<RecorderStatus> recorders(status.recorders().begin(), status.recorders().end());
  std::ranges::sort(recorders, {}, [](const RecorderStatus& recorder) {
    return std::pair(state_of(recorder) == "up", recorder.recorder().machine());
  });
  if (!all && recorders.size() > kRecordersShown) recorders.resize(kRecordersShown);
  Table table;
  table.add(
      {"RECORDER", "MACHINE", "ZONE", "ADDRESS", "STATE", "ROOMS", "DISK", "MARKS", "HISTORY TO"});
  for (const RecorderStatus& recorder : recorders) {
    const protocol::RecorderInfo& info = recorder.recorder();
    const protocol::Usage& usage = recorder.usage();
    table.add({short_id(info.id()), info.machine(), info.zone().empty() ? "-" : info.zone(),
               info.address(), state_of(recorder), std::to_string(recorder.live_sessions()),
               part_of(usage.used_bytes(), usage.budget_bytes()),
               part_of(usage.held_bytes(), usage.share_bytes()),
               usage.oldest_unix_ms() != 0 ? ago(usage.oldest_unix_ms(), now_unix_ms) : ""});
  }
  table.print();
  if (const size_t hidden = status.recorders_size() - recorders.size()) {
    fmt::print("And {} more. --all lists them.\n", hidden);
  }
}

// Only the settings' owner can tell, and only by asking, since an address has many spellings.
os::Task<bool> has_only_silent_recorders(Context& context) {
  constexpr auto kPatience = std::chrono::seconds(2);
  if (context.settings().recorders.empty()) co_return false;
  protocol::Gateways any(context.host(), context.settings().recorders);
  const auto pong = co_await os::attempt(any.call(protocol::Ping(), kPatience));
  co_return !pong && pong.error().cause() == Cause::kUnavailable;
}

struct Status {
  bool all = false;

  void declare(Arguments& arguments) {
    arguments.flag("--all", all, "List every recorder, however many there are");
  }

  Exit run(Context& context) const {
    os::Group<bool, bool> beside(context.host().loop);
    beside.add(true, has_only_silent_recorders(context));
    GetStatus::Reply status = context.ask(GetStatus());
    if (std::ranges::any_of(status.recorders(), &RecorderStatus::up) &&
        *context.run(beside.next()).value().outcome) {
      status.add_warnings(
          "none of the recorders that your setting 'recorders' names answers, so re-runs and new "
          "rooms start late, and need a gateway. If they are retired, name others in every "
          "settings file");
    }
    if (context.json()) {
      Context::print(api::to_json(status));
      return Exit::kOk;
    }
    const int64_t now_unix_ms = context.host().loop.unix_ms();
    print_summary(status, now_unix_ms);
    fmt::print("\n");
    print_recorders(status, all, now_unix_ms);
    if (!status.warnings().empty()) fmt::print("\n");
    for (const std::string& warning : status.warnings()) {
      fmt::print("Warning: {}\n", printable(warning));
    }
    return Exit::kOk;
  }
};

const Registered<Status> kStatus(Topic::kCluster, "status",
                                 "Show recorders, space, missing copies and repair",
                                 "tickrec status");

}  // namespace
}  // namespace tickrec::cli
