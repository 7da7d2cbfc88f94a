#include <cstring>
#include <nlohmann/json.hpp>
#include <span>
#include <sstream>

#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/table.hpp"
#include "cli/target.hpp"
#include "gateway/api/json.hpp"
#include "protocol/edit_keys.hpp"
#include "rerun/client_views/wording.hpp"

namespace tickrec::cli {
namespace {

using protocol::DescribeMark;
using protocol::SessionSummary;

void add_room(Table& fields, const format::SessionInfo& session) {
  fields.add_field("room", session.room());
  fields.add_field("game", session.game());
  fields.add_field("map", session.map());
  fields.add_field("build", short_id(session.build()));
  fields.add_field("revision", session.revision());
}

void add_lines(Table& fields, std::string label, const std::string& text) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) fields.add({std::exchange(label, ""), line});
}

void print_holds(const DescribeMark::Reply& reply) {
  if (reply.holds().empty()) return;
  Table holds;
  holds.add({"HOLD", "STEPS", "SIZE", "HELD BY"});
  for (const DescribeMark::Hold& hold : reply.holds()) {
    std::string places = machine_list(hold.holders());
    for (const std::string& store : hold.cold_stores()) places += ", " + store;
    holds.add({std::string(api::name_of(hold.purpose())), step_list(std::array{hold.steps()}),
               format_size(hold.bytes()), places});
  }
  fmt::print("\n");
  holds.print("  ");
}

void print_mark(const DescribeMark::Reply& reply, int64_t now_unix_ms) {
  const protocol::MarkSummary& summary = reply.summary();
  const format::MarkInfo& mark = summary.mark();
  fmt::print("Mark {} ({})\n", to_hex(mark.id()), api::name_of(summary.state()));
  Table fields;
  if (summary.has_release()) {
    fields.add_field("released",
                     fmt::format("{} by {}", ago(summary.release().unix_ms(), now_unix_ms),
                                 summary.release().by()));
    fields.add_field("restorable", restorable(summary));
  }
  if (!mark.session().empty()) {
    fields.add_field("note", mark.note());
    fields.add_field("tester", mark.tester());
    fields.add_field("made", fmt::format("{} ({})", ago(mark.made_unix_ms(), now_unix_ms),
                                         api::name_of(mark.origin())));
    fields.add_field("tags", fmt::format("{}", fmt::join(api::tags_of(summary), ", ")));
    fields.add_field("session", to_hex(mark.session()));
    fields.add_field("step", std::to_string(mark.step()));
    add_room(fields, summary.session());
  }
  if (summary.has_steps()) {
    const StepRange guaranteed = format::to_range(summary.steps());
    if (summary.has_window() && format::to_range(summary.window()) != guaranteed)
      fields.add_field("window", fmt::format("{}", format::to_range(summary.window())));
    fields.add_field("guaranteed", guaranteed.empty() ? "no step" : fmt::format("{}", guaranteed));
    fields.add_field("shortened", summary.shortened());
  }
  for (const auto& [key, value] : std::map(summary.facts().begin(), summary.facts().end())) {
    if (key != protocol::kTagEditsKey && key != protocol::kStackKey && key != protocol::kCheckKey &&
        key != protocol::kRebasedChecksKey)
      fields.add_field(key, value);
  }
  add_lines(fields, "check", protocol::value_of(summary.facts(), protocol::kCheckKey));
  if (mark.signal() != 0) fields.add_field("signal", ::strsignal(mark.signal()));
  for (std::string label = "stack"; const protocol::StackFrame& frame : api::stack_of(summary)) {
    if (!frame.file.empty()) fields.add({std::exchange(label, ""), to_text(frame)});
  }
  add_lines(fields, "backtrace", mark.backtrace());
  fields.print("  ");
  print_holds(reply);
  if (!summary.has_release()) fmt::print("\nTo re-run it: tickrec rerun {}\n", short_id(mark.id()));
  if (summary.restorable_until_unix_ms() != 0)
    fmt::print("\nTo bring it back: tickrec release --undo {}\n", short_id(mark.id()));
}

void add_report(Table& fields, const format::Report& report) {
  fields.add_field("added to a step",
                   fmt::format("median {} us, p99.9 {} us, worst {} us; {} of {} steps over 2 ms",
                               report.added_p50_us(), report.added_p999_us(), report.added_max_us(),
                               report.steps_over_2ms(), report.steps()));
  if (report.quota_stalls() > 0) {
    fields.add_field("held up", fmt::format("{} times, as its container had used up its CPU quota",
                                            report.quota_stalls()));
  }
  const std::pair<const char*, uint64_t> losses[] = {
      {"screenshots dropped", report.screenshots_dropped()},
      {"client frames dropped", report.frames_dropped()},
      {"shortcuts dropped", report.shortcuts_dropped()},
      {"bases dropped", report.bases_dropped()},
      {"unhashed steps", report.unhashed_steps()},
      {"unlogged steps", report.unlogged_steps()},
      {"uplink restarts", report.uplink_restarts()}};
  for (const auto& [label, count] : losses) {
    if (count > 0) fields.add_field(label, std::to_string(count));
  }
}

void print_session(const SessionSummary& summary, int64_t now_unix_ms) {
  const format::SessionInfo& session = summary.session();
  fmt::print("Session {}{}\n", to_hex(session.id()), summary.streaming().empty() ? "" : " (live)");
  Table fields;
  add_room(fields, session);
  fields.add_field("machine", session.machine());
  fields.add_field("started", ago(session.started_unix_ms(), now_unix_ms));
  fields.add_field("taken over from", to_hex(session.parent_session()));
  if (api::has_stopped_with_no_end(summary)) {
    const std::optional<uint64_t> last = api::last_stored_step(summary);
    fields.add_field(
        "no end",
        fmt::format("it stopped {}: it is paused, or its machine was lost, killed or cut off",
                    last ? fmt::format("after step {}", *last) : "before a step was stored"));
  }
  fields.add_field("world", format_size(session.world_bytes()));
  fields.add_field("steps kept", step_list(summary.kept()));
  if (const auto gaps = api::gaps_of(summary); !gaps.empty()) {
    fields.add_field("steps not kept", step_list(gaps));
  }
  if (!summary.unreachable().empty()) {
    fields.add_field("out of reach", step_list(summary.unreachable()));
  }
  fields.add_field("stored on", machine_list(summary.recorders()));
  fields.add_field("streaming to", machine_list(summary.streaming()));
  if (summary.has_report()) add_report(fields, summary.report());
  fields.print("  ");
  fmt::print("\nIts marks: tickrec marks --session {}\n", short_id(session.id()));
}

// The latest drops of a session or a mark's window, or all of them.
using Drops = format::LatestDrops;

// Each drop is in the room's reports, which are on recorders. Nothing, if they cannot be had: the
// rest is still worth showing.
std::optional<Drops> fetch_drops(Context& context, const std::string& id, bool is_session) try {
  const StepRange all{Step(0), format::kLastPossibleStep};
  const rerun::Cluster cluster = cluster_of(context);
  const auto recording = is_session ? rerun::ClusterRecording::of_session(cluster, id, all)
                                    : rerun::ClusterRecording::of_mark(cluster, id);
  Drops drops{client_views::drops_in(*recording, is_session ? all : recording->window())};
  if (recording->has_missed_objects()) return std::nullopt;
  return drops;
} catch (const Error&) {
  return std::nullopt;
}

void print_drops(const Drops& drops) {
  constexpr size_t kMostShown = 20;
  const auto shown = std::span(drops.listed).last(std::min(drops.listed.size(), kMostShown));
  if (!shown.empty()) fmt::print("\nDropped:\n");
  for (const format::Drop& drop : shown) fmt::print("  {}\n", client_views::to_text(drop));
  if (const uint64_t more = drops.earlier + drops.listed.size() - shown.size())
    fmt::print("  and {} before these, which --json lists\n", more);
}

struct Show {
  std::string id;

  void declare(Arguments& arguments) {
    arguments.required("ID", id, "A mark's or a session's id, or its first few digits");
  }

  Exit run(Context& context) const {
    if (!is_hex(id) && names_a_file(id))
      fail(Cause::kInvalid,
           "'show' takes an id; for a file, use 'tickrec inspect' or 'tickrec import'");
    const int64_t now_unix_ms = context.host().loop.unix_ms();
    const bool is_session = names_session(context, id);
    Json json;
    std::optional<Drops> drops;
    if (is_session) {
      protocol::DescribeSession request;
      request.set_session(id);
      const SessionSummary session = context.ask(request).summary();
      json = api::to_json(session);
      drops = format::latest_drops(session.report());
      if (!context.json()) print_session(session, now_unix_ms);
    } else {
      DescribeMark request;
      request.set_mark(id);
      const DescribeMark::Reply mark = context.ask(request);
      json = api::to_json(mark);
      if (!context.json()) print_mark(mark, now_unix_ms);
      if (!context.json()) warn_unless_confirmed(mark.as_of());
    }
    if (!drops || (context.json() && drops->earlier > 0))
      drops = fetch_drops(context, id, is_session);
    json["drops"] = drops ? format::drops_json(drops->listed) : Json();
    if (context.json()) Context::print(json);
    if (!context.json() && drops) print_drops(*drops);
    return Exit::kOk;
  }
};

const Registered<Show> kShow(Topic::kMarks, "show", "Describe a mark or a session",
                             "tickrec show 3fa9c2");

}  // namespace
}  // namespace tickrec::cli
