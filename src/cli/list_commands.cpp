#include <nlohmann/json.hpp>
#include <ranges>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/table.hpp"
#include "gateway/api/json.hpp"
#include "gateway/api/mark_groups.hpp"

namespace tickrec::cli {
namespace {

using protocol::MarkSummary;
using protocol::SearchMarks;

// Trouble with its copies is what matters most, and then its proof.
std::string condition_of(const MarkSummary& mark) {
  if (mark.has_release()) return "released by " + mark.release().by();
  if (mark.state() != MarkSummary::HELD) return std::string(api::name_of(mark.state()));
  const std::string proof = api::proof_of(mark);
  return proof == "saved" ? "not yet verified" : proof;
}

std::string lines_of(const api::MarkGroup& group) {
  constexpr size_t kCallersShown = 3, kMarksShown = 5;
  std::string text = fmt::format("{}: {}\n", count_of(group.marks.size()), printable(group.title));
  for (const auto& caller : group.stack | std::views::drop(1) | std::views::take(kCallersShown))
    text += fmt::format("  from {}\n", printable(to_text(caller)));
  text += ' ';
  for (const MarkSummary* summary : group.marks | std::views::take(kMarksShown))
    text += ' ' + short_id(summary->mark().id());
  if (group.marks.size() > kMarksShown)
    text += fmt::format(" and {} older", group.marks.size() - kMarksShown);
  return text + '\n';
}

struct Marks {
  std::vector<std::string> words;
  MarkChoice choice;
  uint64_t limit = 50;
  bool usage = false;
  bool group = false;

  void declare(Arguments& arguments) {
    arguments.optional("WORDS", words, "The same as --text");
    choice.declare(arguments);
    arguments.optional("--limit", limit, "How many to list, newest first; 0 for all (default: 50)");
    arguments.flag("--usage", usage, "Add them up by owner or tester instead of listing them");
    arguments.flag(
        "--group", group,
        "List bugs: crashes by their stack, and other marks by the check that they fail");
  }

  Exit run(Context& context) const {
    SearchMarks request;
    *request.mutable_filter() = choice.filter();
    std::string& text = *request.mutable_filter()->mutable_text();
    for (const std::string& word : words) text += text.empty() ? word : " " + word;
    check_text("the search", text, limits::kNoteBytes);
    if (group && usage) fail(Cause::kInvalid, "give either --group or --usage");
    request.set_usage(usage);
    const SearchMarks::Reply found =
        usage ? context.ask(request) : search_marks(context, request.filter(), group ? 0 : limit);
    if (context.json()) {
      group ? Context::print(api::groups_json(found, most_groups()))
            : fmt::print("{}\n", api::as_line(found));
      return Exit::kOk;
    }
    // It may be mistyped, and "no marks" would then let someone switch the wrong machine off.
    if (!found.unknown_recorders().empty()) {
      fail(Cause::kInvalid, "--short-without: no recorder is called '{}'; see 'tickrec status'",
           printable(found.unknown_recorders(0)));
    }
    if (found.total() == 0) {
      fmt::print("No marks{}.\n", choice.empty() && words.empty() ? "" : " match");
    } else if (group) {
      print_groups(found);
    } else if (usage) {
      print_usage(found);
    } else {
      print_marks(found, context.host().loop.unix_ms());
    }
    warn_of_silence(found.silent_recorders());
    warn_unless_confirmed(found.as_of());
    return Exit::kOk;
  }

  static void print_marks(const SearchMarks::Reply& found, int64_t now_unix_ms) {
    Table table;
    const bool has_released = std::ranges::any_of(found.marks(), &MarkSummary::has_release);
    const auto add = [&](std::vector<std::string> cells, std::string if_released,
                         std::string note) {
      if (has_released) cells.push_back(std::move(if_released));
      cells.push_back(std::move(note));
      table.add(std::move(cells));
    };
    add({"MARK", "MADE", "ROOM", "STEP", "TESTER", "STATE"}, "RESTORABLE", "NOTE");
    for (const MarkSummary& summary : found.marks()) {
      const format::MarkInfo& mark = summary.mark();
      const bool seen = !mark.session().empty();
      add({short_id(mark.id()), seen ? ago(mark.made_unix_ms(), now_unix_ms) : "",
           summary.session().room(), seen ? std::to_string(mark.step()) : "", mark.tester(),
           condition_of(summary)},
          summary.has_release() ? restorable(summary) : "", mark.note());
    }
    table.print();
    if (!found.next().empty()) {
      fmt::print("The newest {} of {}. --limit 0 lists all.\n", found.marks_size(), found.total());
    }
  }

  size_t most_groups() const {
    return limit == 0 ? INT64_MAX : std::min<uint64_t>(limit, INT64_MAX);
  }

  void print_groups(const SearchMarks::Reply& found) const {
    const std::vector<api::MarkGroup> groups = api::group_marks(found);
    for (const api::MarkGroup& one : groups | std::views::take(most_groups()))
      fmt::print("{}", lines_of(one));
    if (groups.size() > most_groups())
      fmt::print("The largest {} of {} groups. --limit 0 lists all.\n", limit, groups.size());
  }

  static void print_usage(const SearchMarks::Reply& found) {
    Table table;
    table.add({"OWNER OR TESTER", "MARKS", "SIZE"});
    for (const SearchMarks::Usage& owner : found.usage()) {
      table.add({owner.owner(), std::to_string(owner.marks()), format_size(owner.bytes())});
    }
    table.print();
    fmt::print(
        "A mark with no owner counts under its tester; choose those with --owner none --tester "
        "NAME.\n"
        "Marks share bytes, so see what a release would free with 'tickrec release --dry-run'.\n");
  }
};

struct Sessions {
  std::string text;
  bool live = false;
  uint64_t limit = 50;

  void declare(Arguments& arguments) {
    arguments.optional("TEXT", text, "Part of the name of its room, game, map or machine");
    arguments.flag("--live", live, "Only rooms that are running");
    arguments.optional("--limit", limit, "How many to list, newest first; 0 for all (default: 50)");
  }

  Exit run(Context& context) const {
    protocol::SearchSessions request;
    check_text("the search", text, limits::kNoteBytes);
    request.set_text(text);
    request.set_live(live);
    const auto found =
        read_pages(context, request, limit, [](auto& reply) { return reply.mutable_sessions(); });
    if (context.json()) {
      Context::print(api::to_json(found));
      return Exit::kOk;
    }
    Table table;
    table.add({"SESSION", "STARTED", "ROOM", "MAP", "STATE", "STEPS KEPT"});
    for (const protocol::SessionSummary& summary : found.sessions()) {
      const format::SessionInfo& session = summary.session();
      const char* ended = summary.recorders().empty() ? "unreachable" : "ended";
      if (api::has_stopped_with_no_end(summary)) ended = "no end";
      table.add({short_id(session.id()),
                 ago(session.started_unix_ms(), context.host().loop.unix_ms()), session.room(),
                 session.map(), summary.streaming().empty() ? ended : "live",
                 step_list(summary.kept())});
    }
    found.total() == 0 ? fmt::print("No sessions.\n") : table.print();
    if (!found.next().empty()) {
      fmt::print("The newest {} of {}. --limit 0 lists all.\n", found.sessions_size(),
                 found.total());
    }
    warn_of_silence(found.silent_recorders());
    return Exit::kOk;
  }
};

const Registered<Marks> kMarks(Topic::kMarks, "marks", "List and search marks",
                               "tickrec marks damage --tester ana --newer-than 2d");
const Registered<Sessions> kSessions(Topic::kMarks, "sessions",
                                     "List sessions, and the steps of each that remain",
                                     "tickrec sessions --live");

}  // namespace
}  // namespace tickrec::cli
