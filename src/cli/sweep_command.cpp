#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/text.hpp"
#include "cli/incident_marks.hpp"
#include "cli/session_choice.hpp"
#include "cli/table.hpp"
#include "cli/target.hpp"
#include "rerun/remote/search.hpp"
#include "rerun/sweep/searchers.hpp"

namespace tickrec::cli {
namespace {

using rerun::Incident;
using rerun::SweptRoom;
using Outcome = rerun::CheckResult::Outcome;
using Work = rerun::Searchers::Work;

std::string counted(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

struct Findings {
  std::vector<SweptRoom> rooms;
  unsigned silent_recorders = 0;
  IncidentMarks marks;

  template <typename Count>
  uint64_t sum(Count count) const {
    uint64_t total = 0;
    for (const SweptRoom& room : rooms) total += std::invoke(count, room);
    return total;
  }
  uint64_t steps(StepSet SweptRoom::* which) const {
    return sum([&](const SweptRoom& room) { return rerun::step_count(room.*which); });
  }
  uint64_t incidents() const {
    return sum([](const SweptRoom& room) { return room.incidents.size(); });
  }
  bool is_complete() const {
    return silent_recorders + sum([](const SweptRoom& room) { return room.uncovered.size(); }) == 0;
  }
  // Nothing if the steps that were not covered could change it.
  std::optional<Outcome> outcome() const {
    if (incidents() == 0 && !is_complete()) return std::nullopt;
    return rerun::CheckResult{.exercised = sum(&SweptRoom::exercised), .failures = incidents()}
        .outcome();
  }
};

Json json_of(const SweptRoom& room) {
  return {{"session", to_hex(room.session.id())}, {"room", room.session.room()}};
}

Json json_of(const Findings& findings, const Work& work) {
  Json incidents = Json::array(), uncovered = Json::array(), sessions = Json::array();
  for (const SweptRoom& room : findings.rooms) {
    for (const Incident& incident : room.incidents) {
      const auto mark = findings.marks.ids.find(&incident);
      incidents.emplace_back(json_of(room))
          .update(
              {{"first_step", incident.first_step()},
               {"last_step", incident.last_step()},
               {"failing_steps", incident.failing_steps()},
               {"message", incident.message()},
               {"mark", mark == findings.marks.ids.end() ? Json() : Json(to_hex(mark->second))}});
    }
    for (const auto& [steps, why, cause] : room.uncovered) {
      uncovered.emplace_back(json_of(room))
          .update({{"first_step", steps.first.number()},
                   {"last_step", steps.last.number()},
                   {"why", why}});
    }
    sessions.emplace_back(json_of(room))
        .update({{"build", to_hex(room.session.build())},
                 {"covered", rerun::to_json(room.covered)},
                 {"unverified", rerun::to_json(room.unverified)},
                 {"not_kept", rerun::to_json(room.not_kept)},
                 {"exercised", room.exercised}});
  }
  const std::optional<Outcome> outcome = findings.outcome();
  return {{"verdict", outcome ? rerun::verdict_of_search(*outcome) : "inconclusive"},
          {"complete", findings.is_complete()},
          {"incidents", std::move(incidents)},
          {"uncovered", std::move(uncovered)},
          {"sessions", std::move(sessions)},
          {"silent_recorders", findings.silent_recorders},
          {"marks_made", findings.marks.made},
          {"work",
           {{"pieces", work.pieces},
            {"played_here", work.here},
            {"retries", work.retries},
            {"worker_cpu_ms", work.worker_cpu_us / 1000}}}};
}

void print_incidents(const Findings& findings) {
  const auto& marks = findings.marks.ids;
  Table table;
  const auto add = [&](std::vector<std::string> cells, std::string mark) {
    if (!marks.empty()) cells.insert(cells.begin(), std::move(mark));
    table.add(std::move(cells));
  };
  add({"SESSION", "ROOM", "STEPS", "FAILING", "FIRST FAILURE"}, "MARK");
  for (const SweptRoom& room : findings.rooms) {
    for (const Incident& incident : room.incidents) {
      add({short_id(room.session.id()), room.session.room(),
           fmt::format("{}-{}", incident.first_step(), incident.last_step()),
           std::to_string(incident.failing_steps()), incident.message()},
          marks.contains(&incident) ? short_id(marks.at(&incident)) : "");
    }
  }
  table.print();
}

void print_findings(const Findings& findings) {
  if (findings.incidents() > 0) print_incidents(findings);
  fmt::print("{} in {} of {}. The check saw {}{}.\n", counted(findings.incidents(), "incident"),
             findings.sum([](const SweptRoom& room) { return room.incidents.empty() ? 0 : 1; }),
             counted(findings.rooms.size(), "session"),
             counted(findings.steps(&SweptRoom::covered), "step"),
             findings.sum(&SweptRoom::exercised) == 0 ? ", and was never exercised" : "");
  for (const SweptRoom& room : findings.rooms) {
    for (const auto& [steps, why, cause] : room.uncovered) {
      fmt::print("Not covered: {} of session {} ({}): {}\n", steps, short_id(room.session.id()),
                 printable(room.session.room()), printable(why));
    }
  }
  if (const uint64_t count = findings.steps(&SweptRoom::not_kept))
    fmt::print("Not kept: {}. --json lists them.\n", counted(count, "other step"));
  if (const uint64_t count = findings.steps(&SweptRoom::unverified))
    fmt::print("Unverified: {} had no live hash. --json lists them.\n", counted(count, "step"));
  if (!findings.marks.ids.empty()) {
    fmt::print("Made {}. `tickrec marks --tag {}` lists this check's.\n",
               counted(findings.marks.made, "new mark"), findings.marks.tag);
  }
}

void show_progress(const Work& work) {
  Context::progress(fmt::format("Sweeping: {} of {} pieces, about {} so far",
                                work.on_workers + work.here, work.pieces,
                                counted(work.incidents, "incident")));
}

struct Sweep {
  std::string check;
  SessionChoice choice;
  bool marks = false;
  std::optional<uint64_t> most_marks;
  bool here = false;
  std::optional<uint64_t> jobs;
  std::string step_timeout = "10s";

  void declare(Arguments& arguments) {
    arguments.required("--check", check, "A Lua file with the condition");
    choice.declare(arguments);
    arguments.flag("--mark", marks, "Mark the first step of each incident");
    arguments.optional("--most-marks", most_marks, "The most new marks to make (default: 100)");
    arguments.flag("--here", here, "Play on this machine, and not on the cluster's workers");
    arguments.optional("--jobs", jobs,
                       "Plays at once (default: one for each core or worker's slot)");
    arguments.optional("--step-timeout", step_timeout, "When a step counts as hung (default: 10s)");
  }

  Exit run(Context& context) const {
    constexpr uint64_t kUsualMostMarks = 100;
    if (most_marks && !marks) fail(Cause::kInvalid, "--most-marks is only for --mark");
    const rerun::CheckSource source = rerun::CheckSource::read(check);
    const rerun::Check compiles(source);
    rerun::Searchers::Options options{
        .trial = {.check = source,
                  .player = {.step_timeout = parse_duration(step_timeout)},
                  .announce = announce},
        .most_on_workers = here ? 0 : jobs.value_or(SIZE_MAX),
        .most_here = job_count(jobs),
        .progress = show_progress};
    const protocol::SearchSessions::Reply found = choice.search(context);
    warn_of_silence(found.silent_recorders());
    if (found.sessions().empty())
      fail(Cause::kNotFound, "no session matches, so nothing was swept");
    allow_many_files();
    rerun::Searchers searchers(context.real(), context.settings(), std::move(options));
    Findings findings{
        rerun::sweep({found.sessions().begin(), found.sessions().end()}, searchers.slots(),
                     std::bind_front(&rerun::Searchers::search, &searchers)),
        found.silent_recorders()};
    if (marks && findings.incidents() > 0) {
      findings.marks =
          mark_incidents(context, findings.rooms, source, most_marks.value_or(kUsualMostMarks));
    }
    Context::progress("");
    context.json() ? Context::print(json_of(findings, searchers.work())) : print_findings(findings);
    for (const std::string& trouble : findings.marks.troubles) announce(printable(trouble));
    if (const uint64_t count = findings.marks.over_the_limit)
      announce(fmt::format("--most-marks left {} unmarked.", counted(count, "incident")));
    const std::optional<Outcome> outcome = findings.outcome();
    if (!outcome) return Exit::kInconclusive;
    return outcome == Outcome::kPassed ? Exit::kOk : Exit::kCheckFailed;
  }
};

const Registered<Sweep> kSweep(Topic::kReruns, "sweep",
                               "Find every time that a check fails, in all rooms' kept history",
                               "tickrec sweep --check damage.lua --game ashfall --mark");

}  // namespace
}  // namespace tickrec::cli
