#include <unistd.h>

#include <csignal>
#include <iostream>

#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/placement.hpp"
#include "format/imported_build.hpp"
#include "protocol/cluster_name.hpp"
#include "rerun/trial/serving.hpp"
#include "sdk/room/resume.hpp"

namespace tickrec::cli {
namespace {

// Even with --build, since the recorded world's pointers can lead a patched build anywhere.
void ask_whether_to_trust() {
  constexpr std::string_view kRisk =
      "this recording may have come from a file, and the server would run its build outside the "
      "sandbox, "
      "with your files and settings";
  if (isatty(STDIN_FILENO) != 1)
    fail(Cause::kRefused, "{}. If you trust where it came from, add --trust", kRisk);
  fmt::print(stderr, "Take care: {}.\nType 'yes' if you trust where it came from: ", kRisk);
  std::string answer;
  if (!std::getline(std::cin, answer) || answer != "yes") fail(Cause::kRefused, "nothing was run");
}

// A verdict on a provisional mark stands if the ledger changes none of this.
auto scope_of(const rerun::Recording& recording) {
  const std::optional<format::MarkWindow> window = format::window_of(recording.holds());
  return std::pair(window ? std::optional(window->steps) : std::nullopt,
                   recording.window_gaps().clauses());
}

struct Rerun {
  Target target;
  Placement placement;
  std::string build;
  std::string check;
  bool hashes = false;
  bool full_hash = false;
  bool serve = false;
  bool take_over = false;
  bool trust = false;
  std::vector<std::string> server;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.optional("--build", build, "A patched library, to compare with the recorded one");
    declare_files(arguments, target.files);
    arguments.optional("--check", check, "A Lua file with a condition to test at every step");
    declare_patch_options(arguments, target.ignored_paths, target.afresh);
    placement.declare(arguments);
    arguments.flag("--hashes", hashes, "With --json, list the hash of every step");
    arguments.flag("--full-hash", full_hash, "Read all stored bytes, and hash the last step anew");
    arguments.flag("--serve", serve,
                   "Replay the steps in SERVER, outside the sandbox, for clients to watch");
    arguments.flag("--take-over", take_over, "Let clients of SERVER play on, as a new session");
    arguments.flag("--trust", trust, "Serve a file's or an imported mark's build without asking");
    arguments.optional("SERVER", server, "After --, the game's server and its arguments");
  }

  static bool is_import(const format::MarkInfo& mark) {
    return mark.origin() == format::MarkInfo::IMPORT;
  }

  // A file can claim to be anything. So can the session that an import brought in.
  bool came_from_a_file(const rerun::Recording& recording) const {
    return names_a_file(target.name) || recording.session().imported() ||
           recording.session().imported_build() ||
           (recording.mark() != nullptr && is_import(*recording.mark()));
  }

  // Only a session's own room makes such a mark.
  static bool is_rooms_own(const format::MarkInfo& mark) {
    return !mark.salt().empty() && !is_import(mark);
  }

  // An import by e554561 left no trace, so a session has to show that it was recorded here.
  bool shows_that_it_is_ours(Context& context, const rerun::Recording& recording) const {
    return !came_from_a_file(recording) &&
           (recording.session().recorded_to() ==
                protocol::cluster_name(context.settings().credentials) ||
            (recording.mark() != nullptr && is_rooms_own(*recording.mark())));
  }

  bool may_be_a_strangers(Context& context, const rerun::Recording& recording) const {
    if (came_from_a_file(recording)) return true;
    if (shows_that_it_is_ours(context, recording)) return false;
    protocol::MarkFilter filter;
    filter.set_session(to_hex(recording.session().id()));
    for (int state = 0; state < protocol::MarkSummary::State_ARRAYSIZE; ++state)
      filter.add_states(static_cast<protocol::MarkSummary::State>(state));
    return std::ranges::none_of(search_marks(context, filter).marks(), is_rooms_own,
                                &protocol::MarkSummary::mark);
  }

  // A watcher sees the window and what follows it. A take-over starts at the marked step.
  StepRange steps_to_serve(rerun::Recording& recording, StepRange steps) const {
    if (take_over) {
      const Step step =
          target.choice.from
              ? steps.first
              : recording.one_step_of(recording.finished_steps(target.choice), target.choice);
      return {step, step};
    }
    if (target.choice.to) return steps;
    // Each look reaches only so far.
    for (Step reached = steps.first;;) {
      const Step last = recording.log_end_after(reached);
      if (last == reached || last > steps.last) return {steps.first, last};
      reached = last;
    }
  }

  rerun::PatchRun start_patch(rerun::Recording& recording, rerun::Trial trial) const {
    rerun::PatchRun patch =
        rerun::despite_interruptions([&] { return rerun::start_to_show(recording, trial); });
    if (!take_over || !patch.start || !patch.start->has_side_memory) return patch;
    trial.player.afresh = false;  // The new session must have all of its state in its world.
    patch = start_patch(recording, std::move(trial));
    for (rerun::Obstacle& obstacle : patch.report.obstacles)
      obstacle.advice = "A take-over cannot start it afresh.";
    return patch;
  }

  // Returns only if a patch cannot be served.
  Exit become_server(Context& context, rerun::Recording& recording, rerun::Trial trial) const {
    // With --trust, no gateway is needed.
    const bool is_doubted =
        trust ? !shows_that_it_is_ours(context, recording) : may_be_a_strangers(context, recording);
    if (is_doubted && !trust) ask_whether_to_trust();
    trial.steps = steps_to_serve(recording, trial.steps);
    std::optional<rerun::PatchRun> patch;
    if (trial.patched) {
      patch = start_patch(recording, trial);
      Context::progress("");
      fmt::print(stderr, "{}", patch->start ? start_lines(patch->report) : to_text(patch->report));
      if (!patch->start) return Exit::kInconclusive;
    }
    const auto serving = take_over ? rerun::Serving::kTakeOver : rerun::Serving::kWatch;
    const std::string resume_point = rerun::despite_interruptions([&] {
      return rerun::prepare_resume(recording, trial, patch ? &*patch : nullptr, serving);
    });
    Context::progress("");
    setenv(room::kResumeVariable, resume_point.c_str(), 1);
    std::error_code removed;
    setenv(room::kLaunchFolderVariable, std::filesystem::current_path(removed).c_str(), 1);
    if (is_doubted) setenv(format::kImportedBuildVariable, "1", 1);
    if (context.flags().contains("config"))
      setenv("TICKREC_CONFIG", context.settings().file.c_str(), 1);
    fmt::print(stderr, "{} {} in {}, outside the sandbox\n",
               take_over ? "Playing on from" : "Replaying", trial.steps, printable(server[0]));
    std::vector<char*> words(server.size() + 1);
    std::ranges::transform(server, words.begin(),
                           [](auto& word) { return const_cast<char*>(word.c_str()); });
    std::signal(SIGPIPE, SIG_DFL);
    execvp(words[0], words.data());
    fail_errno("start " + printable(server[0]));
  }

  rerun::Summary play_on(rerun::Workers* workers, Context& context, rerun::Recording& recording,
                         const rerun::StageTimes& stage_times) const {
    rerun::Trial trial = target.trial(context, recording, build, check);
    trial.finish_original = trial.check || hashes || full_hash;
    if (trial.patched) trial.cache = cache_folder(context);
    trial.confirms = true;
    trial.stage_times = stage_times;
    trial.list_hashes = hashes;
    trial.hash_from_scratch = full_hash;
    trial.jobs = job_count(placement.jobs);
    std::optional<rerun::Summary> summary = run_on(workers, recording, trial);
    return summary ? *std::move(summary) : summarize(rerun::run_trial(recording, trial));
  }

  Exit run(Context& context) const {
    if (!serve && !take_over && !server.empty()) {
      fail(Cause::kInvalid,
           "'{}' was not expected: 'tickrec batch' takes several targets; a patched library "
           "needs --build, and a server --serve",
           printable(server[0]));
    }
    if ((serve || take_over) && server.empty()) {
      fail(Cause::kInvalid, "name the server to run: tickrec rerun MARK --serve -- ashfall-server");
    }
    if (!server.empty() && (!check.empty() || hashes || full_hash)) {
      fail(Cause::kInvalid, "a server gives no report, so leave out --check and the hashes");
    }
    if (!server.empty() && !target.files.empty())
      fail(Cause::kInvalid, "a server cannot take --file: it reads this machine's files");
    if (!server.empty() && placement.on_workers)
      fail(Cause::kInvalid, "a server runs here, so leave out --workers");
    const rerun::StageTimes stage_times = rerun::StageTimes::since_process_start();
    const auto workers = placement.find_workers(context, target);
    const bool shows_at_once = !server.empty() || target.game_output;
    std::unique_ptr<rerun::Recording> recording =
        shows_at_once ? target.open(context) : target.find(context);
    if (!server.empty())
      return become_server(context, *recording, target.trial(context, *recording, build, check));
    const auto play = [&] { return play_on(workers.get(), context, *recording, stage_times); };
    std::optional<rerun::Summary> summary;
    if (recording->is_provisional()) {
      const auto found = scope_of(*recording);
      std::exception_ptr failure;
      try {
        summary = play();
      } catch (const Error&) {
        failure = std::current_exception();
      }
      recording = confirm(context, *recording);
      if (scope_of(*recording) != found) {
        summary.reset();
      } else if (failure) {
        std::rethrow_exception(failure);
      }
    }
    if (!summary) summary = play();
    print(context, *summary);
    return exit_for(summary->conclusion);
  }
};

const Registered<Rerun> kRerun(Topic::kReruns, "rerun",
                               "Re-run a moment exactly, or find what a patch changes",
                               "tickrec rerun 3fa9c2 --build build/ashfall.so");

}  // namespace
}  // namespace tickrec::cli
