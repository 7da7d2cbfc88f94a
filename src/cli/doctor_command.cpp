#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/server_library.hpp"
#include "cli/target.hpp"
#include "format/build.hpp"
#include "game/loader/marks_header.hpp"
#include "game/server/config.hpp"
#include "rerun/doctor/examination.hpp"
#include "rerun/doctor/library_checks.hpp"
#include "rerun/doctor/server_checks.hpp"
#include "rerun/source/log_cursor.hpp"
#include "sdk/capture/capture.hpp"

namespace tickrec::cli {
namespace {

using doctor::Finding;

struct Conclusion {
  std::string_view verdict;
  Exit exit;
  fmt::string_view sentence;  // Of the game's name, the number of steps and the kind of actions.
};

Conclusion conclude(const std::vector<Finding>& findings) {
  const auto has = [&](Finding::Risk risk) {
    return std::ranges::count(findings, risk, &Finding::risk) > 0;
  };
  if (std::ranges::any_of(findings, &Finding::is_fault))
    return {"unsafe", Exit::kCheckFailed, "{} is NOT safe to record.\n"};
  if (has(Finding::Risk::kOpen)) {
    return {"inconclusive", Exit::kInconclusive,
            "Inconclusive: {} showed no fault in {} steps of {} actions, but a warning above can "
            "break a re-run.\n"};
  }
  if (has(Finding::Risk::kAllowed)) {
    return {"allowed", Exit::kOk,
            "{} showed no fault in {} steps of {} actions. It re-runs only if what you allowed "
            "never reaches its world.\n"};
  }
  return {"safe", Exit::kOk, "{} is safe to record, as far as {} steps of {} actions show.\n"};
}

// Most obstacles are findings of their own too, which name the function or the field.
void drop_explained_obstacle(std::vector<Finding>& findings) {
  const auto obstacle = std::ranges::find(findings, "obstacle", &Finding::kind);
  if (obstacle == findings.end()) return;
  const auto is_as_bad = [&](const Finding& other) {
    return other.is_fault || (!obstacle->is_fault && other.risk == Finding::Risk::kAllowed);
  };
  if (std::ranges::count_if(findings, is_as_bad) > 1) findings.erase(obstacle);
}

void print_finding(const Finding& finding) {
  fmt::print("{}: {}\n", finding.is_fault ? "FAULT" : "Warning", finding.what);
  for (size_t i = 0; i < std::min(finding.places.size(), doctor::kMostPlaces); ++i) {
    fmt::print("    {}\n", finding.places[i]);
  }
  if (finding.places.size() > doctor::kMostPlaces) {
    fmt::print("    and {} more, which --json lists\n",
               finding.places.size() - doctor::kMostPlaces);
  }
  fmt::print("  {}\n\n", finding.remedy);
}

Json json_of(const std::vector<Finding>& findings) {
  Json list = Json::array();
  for (const Finding& finding : findings) {
    list.push_back({{"fault", finding.is_fault},
                    {"kind", finding.kind},
                    {"what", finding.what},
                    {"places", finding.places},
                    {"remedy", finding.remedy}});
  }
  return list;
}

struct Doctor {
  std::string game;
  std::optional<uint64_t> seed;
  std::optional<std::string> game_config;
  std::optional<uint64_t> steps;
  Target like{.choice = {.from = 0, .to = 0}};  // Where a session is first looked for.
  std::vector<std::string> allowed;
  std::vector<std::string> modules;
  std::vector<std::string> servers_arguments;

  void declare(Arguments& arguments) {
    arguments.required("GAME", game, "A library built by tickrec_add_game(), or a server");
    arguments.optional("ARGUMENTS", servers_arguments, "After --, the arguments of a server");
    arguments.optional("--module", modules,
                       "A library that a server opens with dlopen; may repeat");
    arguments.optional("--steps", steps, "How many steps to play (default: 300, or all of --like)");
    arguments.optional("--seed", seed, "Of the room and of the made-up actions (default: 1)");
    arguments.optional("--game-config", game_config, "The config that the game is created with");
    arguments.optional("--like", like.name,
                       "Take the seed, config and actions from a mark, a session or a file");
    arguments.optional("--allow", allowed,
                       "An import or a warning that never affects the world; may repeat");
    arguments.optional("--step-timeout", like.step_timeout, "The longest step (default: 10s)");
  }

  // A session in a cluster has no marked step to stop at, so it is played as far as it is stored.
  StepRange steps_of(rerun::Recording& recording) const {
    if (steps || recording.mark() != nullptr || names_a_file(like.name))
      return recording.steps({.from = 0, .to = steps});
    Step last;
    for (Step further; (further = recording.log_end_after(last)) > last;) last = further;
    return {Step(0), last};
  }

  // The step in which a room died is the recorded bug, and says nothing of recording.
  static StepRange without_unfinished_step(rerun::Recording& recording, StepRange steps) {
    rerun::LogCursor log(recording, recording.plan({steps.last, steps.last}));
    return {steps.first, log.at(steps.last).messages ? steps.last : steps.last - 1};
  }

  doctor::Exercise exercise_of(rerun::Recording* recording, const elf::File& library) const {
    doctor::Exercise exercise{.allowed = allowed, .step_timeout = like.player().step_timeout};
    if (recording == nullptr && doctor::is_server(library)) {
      server_wire::Config config{.program = program_of(library_of(game)), .arguments = {game}};
      std::ranges::copy(servers_arguments, std::back_inserter(config.arguments));
      exercise.config = config.pack();
      exercise.last_step = Step(steps.value_or(300));
      exercise.record = [](Step step) { return StepRecord{.step = step}; };
    } else if (!servers_arguments.empty()) {
      fail(Cause::kInvalid, "'{}' was not expected: only a server takes arguments, without --like",
           printable(servers_arguments.front()));
    } else if (recording == nullptr) {
      exercise.seed = seed.value_or(1);
      exercise.config = game_config.value_or("");
      exercise.last_step = Step(steps.value_or(300));
      exercise.record = doctor::made_up_steps(exercise.seed, exercise.last_step);
    } else {
      const StepRange played = without_unfinished_step(*recording, steps_of(*recording));
      exercise.seed = recording->session().seed();
      exercise.config = recording->session().config();
      exercise.last_step = played.last;
      exercise.is_made_up = false;
      if (recording->mark() != nullptr && recording->reaches(recording->steps({})))
        exercise.rerun_step =
            Step(recording->plan(recording->steps({})).checkpoint().steps().first());
      exercise.is_recorded_build =
          format::pack_build(library.bytes()).id == BuildId(recording->session().build());
      exercise.record =
          [log_cursor = rerun::LogCursor(*recording, recording->plan(played))](Step step) mutable {
            log_cursor.forget_before(step);
            return log_cursor.take({step, step}).front();
          };
    }
    if (exercise.last_step < Step(2))
      fail(Cause::kInvalid, "a restore needs at least 2 steps to show anything");
    exercise.progress = [last = exercise.last_step](Step step) {
      Context::progress(fmt::format("Step {} of {}", step, last));
    };
    return exercise;
  }

  Exit run(Context& context) const {
    if (!like.name.empty() && (seed || game_config))
      fail(Cause::kInvalid,
           "--like gives the seed and config, so leave out --seed and --game-config");
    const types::Program program(read_build(library_of(game, modules)));
    const auto recording = like.name.empty() ? nullptr : like.open(context);
    const doctor::Exercise exercise = exercise_of(recording.get(), program.file());
    std::vector<Finding> findings = doctor::check_library(program, allowed);
    std::ranges::move(doctor::examine(program, exercise), std::back_inserter(findings));
    Context::progress("");
    for (Finding& finding : findings) {
      if (finding.risk == Finding::Risk::kOpen && std::ranges::count(allowed, finding.kind) > 0) {
        finding.risk = Finding::Risk::kAllowed;
        finding.is_fault = false;
      }
    }
    drop_explained_obstacle(findings);
    std::ranges::stable_partition(findings, &Finding::is_fault);
    const Conclusion conclusion = conclude(findings);
    const std::optional<std::string> no_tracking = capture::why_tracking_is_unavailable();
    const bool has_marks = program.file().section(game::kMarksSection) != nullptr;
    if (context.json()) {
      Context::print({{"game", program.definition().name},
                      {"verdict", conclusion.verdict},
                      {"safe", conclusion.verdict == "safe"},
                      {"steps", exercise.last_step.number()},
                      {"findings", json_of(findings)},
                      {"write_marks", has_marks},
                      {"tracker", no_tracking ? "scan" : "userfaultfd"},
                      {"tracker_problem", no_tracking ? Json(*no_tracking) : Json()}});
    } else {
      for (const Finding& finding : findings) print_finding(finding);
      fmt::print(
          "The build has {}write marks. Without them, this machine {}\n", has_marks ? "" : "no ",
          no_tracking ? "must scan the whole world after each step: " + *no_tracking
                      : "can track writes, so a step's hash reads only the pages that changed.");
      fmt::print(fmt::runtime(conclusion.sentence), printable(program.definition().name),
                 exercise.last_step,
                 !like.name.empty()                  ? "recorded"
                 : doctor::is_server(program.file()) ? "no"
                                                     : "made-up");
    }
    return conclusion.exit;
  }
};

const Registered<Doctor> kDoctor(Topic::kReruns, "doctor",
                                 "Tell whether a game is safe to record, and if not, why",
                                 "tickrec doctor build/orchard.so");

}  // namespace
}  // namespace tickrec::cli
