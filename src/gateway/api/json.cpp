#include "gateway/api/json.hpp"

#include <nlohmann/json.hpp>

#include "base/step_set.hpp"
#include "gateway/api/mark_groups.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/mark_tags.hpp"

namespace tickrec::api {
namespace {

using namespace protocol;

// A newer peer may send a value that has no name here.
std::string_view name_in(std::initializer_list<std::string_view> names, int value) {
  return static_cast<size_t>(value) < names.size() ? names.begin()[value] : "unknown";
}

template <typename Range, typename Convert>
Json array_of(const Range& items, Convert convert) {
  Json array = Json::array();
  for (const auto& item : items) array.push_back(convert(item));
  return array;
}

template <typename Range>
Json array_of(const Range& items) {
  return array_of(items, [](const auto& item) { return to_json(item); });
}

template <typename Range>
Json strings(const Range& items) {
  return array_of(items, std::identity());
}

// Protobuf's maps have no order.
template <typename Map>
Json sorted(const Map& map) {
  return std::map<std::string, typename Map::mapped_type>(map.begin(), map.end());
}

Json recorder_json(const RecorderInfo& recorder) {
  return {{"recorder", to_hex(recorder.id())},
          {"machine", recorder.machine()},
          {"address", recorder.address()},
          {"zone", recorder.zone()}};
}

Json as_of_json(const AsOf& as_of) {
  return {
      {"version", as_of.version()},
      {"confirmed", as_of.confirmed()},
      {"stale_ms", as_of.confirmed() || as_of.has_stale_ms() ? Json(as_of.stale_ms()) : Json()}};
}

Json room_json(const format::SessionInfo& session) {
  return {{"room", session.room()},         {"game", session.game()},
          {"map", session.map()},           {"build", to_hex(session.build())},
          {"revision", session.revision()}, {"steps_per_second", session.steps_per_second()}};
}

Json report_json(const format::Report& report) {
  return {{"steps", report.steps()},
          {"steps_over_2ms", report.steps_over_2ms()},
          {"unhashed_steps", report.unhashed_steps()},
          {"unlogged_steps", report.unlogged_steps()},
          {"added_p50_us", report.added_p50_us()},
          {"added_p99_us", report.added_p99_us()},
          {"added_p999_us", report.added_p999_us()},
          {"added_max_us", report.added_max_us()},
          {"tracks_writes", report.tracks_writes()},
          {"quota_stalls", report.quota_stalls()},
          {"uplink_restarts", report.uplink_restarts()},
          {"screenshots_stored", report.screenshots_stored()},
          {"screenshots_dropped", report.screenshots_dropped()},
          {"frames_dropped", report.frames_dropped()},
          {"shortcuts_dropped", report.shortcuts_dropped()},
          {"bases_dropped", report.bases_dropped()}};
}

Json recorder_status_json(const RecorderStatus& status) {
  const Usage& usage = status.usage();
  Json json = recorder_json(status.recorder());
  json.update({{"up", status.up()},
               {"silent_ms", status.silent_ms()},
               {"draining", status.draining()},
               {"fenced", status.fenced()},
               {"awaits_admission", usage.awaits_admission()},
               {"trouble", usage.trouble()},
               {"slow_disk", usage.has_disk()},
               {"live_sessions", status.live_sessions()},
               {"budget_bytes", usage.budget_bytes()},
               {"used_bytes", usage.used_bytes()},
               {"share_bytes", usage.share_bytes()},
               {"held_bytes", usage.held_bytes()},
               {"oldest_unix_ms", usage.oldest_unix_ms()},
               {"counters", sorted(usage.counters())}});
  return json;
}

}  // namespace

std::string_view name_of(MarkSummary::State state) {
  return name_in({"held", "short", "unreachable", "lost", "released"}, state);
}

std::string_view name_of(format::Hold::Purpose purpose) {
  return name_in({"window", "widened", "shortcut", "aftermath", "lead-up", "clients", "splits"},
                 purpose);
}

std::string_view name_of(format::Piece::Kind kind) {
  return name_in({"unknown", "build", "log", "base", "shortcut", "frames", "screenshot", "report"},
                 kind);
}

std::string proof_of(const MarkSummary& mark) {
  const auto proof = mark.facts().find("proof");
  if (proof == mark.facts().end() || proof->second.empty()) return "saved";
  return proof->second.substr(0, proof->second.find(':'));
}

std::vector<std::string> tags_of(const MarkSummary& mark) {
  return protocol::tags_of(mark.mark(), protocol::value_of(mark.facts(), protocol::kTagEditsKey));
}

protocol::Stack stack_of(const MarkSummary& mark) {
  return protocol::stack_of(mark.mark(), protocol::value_of(mark.facts(), protocol::kStackKey));
}

std::vector<format::Steps> gaps_of(const SessionSummary& session) {
  StepSet known;
  for (const format::Steps& steps : session.kept()) known.add(format::to_range(steps));
  for (const format::Steps& steps : session.unreachable()) known.add(format::to_range(steps));
  std::vector<format::Steps> gaps;
  const std::vector<StepRange>& ranges = known.ranges();
  for (size_t i = 1; i < ranges.size(); ++i) {
    gaps.push_back(format::to_steps({ranges[i - 1].last + 1, ranges[i].first - 1}));
  }
  return gaps;
}

// A room's first report comes after ten seconds, or with its end. Marks alone bring no bytes.
bool has_stopped_with_no_end(const SessionSummary& session) {
  if (!session.streaming().empty() || session.recorders().empty()) return false;
  return session.has_report() ? session.report().is_running() : session.bytes() > 0;
}

std::optional<uint64_t> last_stored_step(const SessionSummary& session) {
  std::optional<uint64_t> last;
  for (const auto* const ranges : {&session.kept(), &session.unreachable()}) {
    for (const format::Steps& steps : *ranges) last = std::max(last.value_or(0), steps.last());
  }
  return last;
}

Json to_json(const format::Steps& steps) {
  return {{"first", steps.first()}, {"last", steps.last()}};
}

Json to_json(const protocol::Stack& stack) {
  return array_of(stack, [](const protocol::StackFrame& frame) {
    return Json{{"function", frame.function}, {"file", frame.file}, {"line", frame.line}};
  });
}

Json to_json(const MarkSummary& summary) {
  const format::MarkInfo& mark = summary.mark();
  Json json{{"id", to_hex(mark.id())},
            {"session", to_hex(mark.session())},
            {"step", mark.step()},
            {"first_step", summary.steps().first()},
            {"last_step", summary.steps().last()},
            {"window", to_json(summary.has_window() ? summary.window() : summary.steps())},
            {"asked", to_json(summary.asked())},
            {"shortened", summary.shortened()},
            {"state", name_of(summary.state())},
            {"proof", proof_of(summary)},
            {"origin", name_of(mark.origin())},
            {"note", mark.note()},
            {"tester", mark.tester()},
            {"client", mark.client()},
            {"tags", tags_of(summary)},
            {"made_unix_ms", mark.made_unix_ms()},
            {"facts", sorted(summary.facts())},
            {"version", summary.version()},
            {"bytes", summary.bytes()},
            {"holders", array_of(summary.holders(), recorder_json)},
            {"cold_stores", strings(summary.cold_stores())}};
  json.update(room_json(summary.session()));
  if (mark.signal() != 0) json["signal"] = mark.signal();
  if (!mark.backtrace().empty())
    json.update({{"backtrace", mark.backtrace()}, {"stack", to_json(stack_of(summary))}});
  if (summary.has_release()) {
    const int64_t until = summary.restorable_until_unix_ms();
    json["released"] = {{"by", summary.release().by()},
                        {"unix_ms", summary.release().unix_ms()},
                        {"until_unix_ms", until != 0 ? Json(until) : Json()}};
  }
  return json;
}

std::string as_line(const SearchMarks::Reply& reply) {
  const auto usage_json = [](const SearchMarks::Usage& usage) {
    return Json{{"owner", usage.owner()}, {"marks", usage.marks()}, {"bytes", usage.bytes()}};
  };
  std::string line =
      to_line({{"total", reply.total()},
               {"next", reply.next()},
               {"silent_recorders", reply.silent_recorders()},
               {"ledger", as_of_json(reply.as_of())},
               {"unknown_recorders", array_of(reply.unknown_recorders(), std::identity())},
               {"usage", array_of(reply.usage(), usage_json)}});
  line.back() = ',';
  line += R"("marks":[)";
  for (const MarkSummary& mark : reply.marks()) {
    if (line.back() != '[') line += ',';
    line += to_line(to_json(mark));
  }
  return std::move(line) + "]}";
}

Json groups_json(const SearchMarks::Reply& reply, size_t most_groups) {
  const auto group_json = [](const MarkGroup& group) {
    const auto id_of = [](const MarkSummary* summary) { return to_hex(summary->mark().id()); };
    return Json{{"kind", group.kind},
                {"title", group.title},
                {"stack", to_json(group.stack)},
                {"marks", array_of(group.marks, id_of)}};
  };
  std::vector<MarkGroup> groups = group_marks(reply);
  const size_t total_groups = groups.size();
  groups.resize(std::min(total_groups, most_groups));
  return {{"total", reply.total()},
          {"grouped", reply.marks_size()},
          {"total_groups", total_groups},
          {"silent_recorders", reply.silent_recorders()},
          {"ledger", as_of_json(reply.as_of())},
          {"unknown_recorders", array_of(reply.unknown_recorders(), std::identity())},
          {"groups", array_of(groups, group_json)}};
}

Json to_json(const DescribeMark::Reply& reply) {
  Json json = to_json(reply.summary());
  json["ledger"] = as_of_json(reply.as_of());
  json["holds"] = array_of(reply.holds(), [](const DescribeMark::Hold& hold) {
    return Json{{"id", to_hex(hold.id())},
                {"purpose", name_of(hold.purpose())},
                {"steps", to_json(hold.steps())},
                {"bytes", hold.bytes()},
                {"holders", array_of(hold.holders(), recorder_json)},
                {"cold_stores", strings(hold.cold_stores())}};
  });
  json["edits"] = array_of(reply.edits(), [](const format::Fact& fact) {
    return Json{{"key", fact.key()},
                {"value", fact.value()},
                {"by", fact.by()},
                {"unix_ms", fact.unix_ms()}};
  });
  return json;
}

Json to_json(const SessionSummary& summary) {
  const format::SessionInfo& session = summary.session();
  Json json{{"id", to_hex(session.id())}};
  json.update(room_json(session));
  json.update({{"machine", session.machine()},
               {"started_unix_ms", session.started_unix_ms()},
               {"world_bytes", session.world_bytes()},
               {"parent_session", to_hex(session.parent_session())},
               {"live", !summary.streaming().empty()},
               {"stopped_with_no_end", has_stopped_with_no_end(summary)},
               {"kept", array_of(summary.kept())},
               {"gaps", array_of(gaps_of(summary))},
               {"unreachable", array_of(summary.unreachable())},
               {"bytes", summary.bytes()},
               {"recorders", array_of(summary.recorders(), recorder_json)},
               {"streaming", array_of(summary.streaming(), recorder_json)},
               {"report", summary.has_report() ? report_json(summary.report()) : Json()}});
  return json;
}

Json to_json(const SearchSessions::Reply& reply) {
  return {{"total", reply.total()},
          {"next", reply.next()},
          {"silent_recorders", reply.silent_recorders()},
          {"sessions", array_of(reply.sessions())}};
}

Json to_json(const ReleaseMarks::Reply& reply, bool dry_run) {
  Json json{{dry_run ? "would_release" : "released", array_of(reply.marks(), to_hex)}};
  if (dry_run) {
    json.update(
        {{"freed_bytes", reply.freed_bytes()}, {"silent_recorders", reply.silent_recorders()}});
  } else {
    json["changed"] = array_of(reply.changed(), to_hex);
  }
  return json;
}

Json to_json(const protocol::ReleaseMatching::Reply& reply) {
  return {{"released", array_of(reply.released(), to_hex)},
          {"changed", array_of(reply.changed(), to_hex)},
          {"unconfirmed", array_of(reply.unconfirmed(), to_hex)}};
}

Json to_json(const RestoreMarks::Reply& reply) {
  return {{"restored", array_of(reply.restored(), to_hex)},
          {"changed", array_of(reply.changed(), to_hex)},
          {"purged", array_of(reply.purged(), to_hex)}};
}

Json to_json(const GetStatus::Reply& status) {
  Json ledger = as_of_json(status.as_of());
  ledger["keepers"] = strings(status.keepers());
  ledger["awaiting_admission"] = strings(status.awaiting_admission());
  Json marks = Json::object();
  for (const auto& [state, count] : std::map(status.marks().begin(), status.marks().end())) {
    marks[std::string(name_of(static_cast<MarkSummary::State>(state)))] = count;
  }
  const GetStatus::Repair& repair = status.repair();
  const GetStatus::Ticks& ticks = status.ticks();
  const auto silent = [](const RecorderStatus& recorder) { return !recorder.up(); };
  return {{"warnings", strings(status.warnings())},
          {"copies", status.copies()},
          {"marks", marks},
          {"sessions", status.sessions()},
          {"live_sessions", status.live_sessions()},
          {"repair",
           {{"waiting", repair.waiting()},
            {"running", repair.running()},
            {"done", repair.done()},
            {"failed", repair.failed()},
            {"spares_dropped", repair.spares_dropped()}}},
          {"ticks",
           {{"rooms", ticks.rooms()},
            {"steps", ticks.steps()},
            {"steps_over_2ms", ticks.steps_over_2ms()},
            {"unhashed_steps", ticks.unhashed_steps()},
            {"unlogged_steps", ticks.unlogged_steps()},
            {"screenshots_dropped", ticks.screenshots_dropped()},
            {"added_p999_us", ticks.added_p999_us()},
            {"added_max_us", ticks.added_max_us()}}},
          {"ledger", ledger},
          {"gateways", strings(status.gateways())},
          {"workers", strings(status.workers())},
          {"silent_recorders", std::ranges::count_if(status.recorders(), silent)},
          {"recorders", array_of(status.recorders(), recorder_status_json)}};
}

Json to_json(const Drain::Reply& reply) {
  Json json = recorder_json(reply.recorder());
  json.update({{"draining", reply.draining()},
               {"marks_left", reply.marks_left()},
               {"marks_without_room", reply.marks_without_room()},
               {"sessions_left", reply.sessions_left()},
               {"safe_to_stop", reply.safe_to_stop()},
               {"unheard", reply.unheard()},
               {"lost", reply.lost()},
               {"version", reply.version()},
               {"ledger", as_of_json(reply.as_of())}});
  return json;
}

Json to_json(const protocol::RevokeToken::Reply& reply, const std::string& token_id) {
  return {{"revoked", token_id},
          {"unconfirmed", array_of(reply.unconfirmed(), recorder_json)},
          {"unconfirmed_gateways", array_of(reply.unconfirmed_gateways(), std::identity())},
          {"may_still_release", false}};
}

Json to_json(const protocol::Marked& marked) {
  const format::Hold& hold = marked.hold;
  return {{"id", to_hex(hold.mark().id())},
          {"session", to_hex(hold.mark().session())},
          {"step", hold.mark().step()},
          {"first_step", hold.steps().first()},
          {"last_step", hold.steps().last()},
          {"asked", to_json(hold.asked())},
          {"silent_recorders", marked.silent_recorders},
          {"ledger_confirmed", !marked.is_unconfirmed},
          {"window", to_json(hold.window())},
          {"shortened", hold.shortened()},
          {"holders", array_of(marked.holders, recorder_json)}};
}

}  // namespace tickrec::api
