#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>

#include <atomic>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/text.hpp"
#include "cli/placement.hpp"
#include "rerun/bisect/bisect.hpp"

namespace tickrec::cli {
namespace {

constexpr int kLookForSignalMs = 100;
constexpr off_t kShownOutputBytes = 2000;

std::atomic<bool> is_asked_to_stop;

// The build is ended and the work tree put back before the command ends. A second Ctrl-C ends it at
// once. The others may repeat by themselves, as when a terminal closes.
void put_off_stop_signals() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT}) {
    struct sigaction action = {};
    sigaction(number, nullptr, &action);
    if (action.sa_handler == SIG_IGN) continue;
    action.sa_handler = [](int /*number*/) { is_asked_to_stop = true; };
    action.sa_flags = static_cast<int>(SA_RESTART | (number == SIGINT ? SA_RESETHAND : 0));
    sigaction(number, &action, nullptr);
  }
}

void stop_if_asked() {
  if (is_asked_to_stop) fail(Cause::kUnavailable, "the bisect was stopped");
}

// Shows the end of its output if it fails.
void run_make(const std::string& command) {
  const Fd nothing(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null");
  const Fd output(memfd_create("make-output", MFD_CLOEXEC), "make a memory file");
  Process make({.arguments = {"/bin/sh", "-c", command},
                .fds = {{STDIN_FILENO, nothing.get()},
                        {STDOUT_FILENO, output.get()},
                        {STDERR_FILENO, output.get()}},
                .own_session = true});
  pollfd ended{make.ended_fd(), POLLIN, 0};
  while (poll(&ended, 1, kLookForSignalMs) <= 0) {
    if (!is_asked_to_stop) continue;
    kill(-make.pid(), SIGTERM);
    break;
  }
  const ProcessEnd end = make.wait();
  stop_if_asked();
  if (end.succeeded()) return;
  if (lseek(output.get(), -kShownOutputBytes, SEEK_END) < 0) lseek(output.get(), 0, SEEK_SET);
  Context::progress("");
  fmt::print(stderr, "{}", read_to_end(output.get()));
  fail(Cause::kInvalid, "--make {}", end.describe());
}

std::string line_of(const rerun::Commit& commit) {
  return fmt::format("{} {}", commit.short_id(), printable(commit.subject));
}

Json json_of(const rerun::Commit& commit) {
  return {{"commit", commit.id}, {"subject", commit.subject}, {"author", commit.author}};
}

Json json_of(const std::vector<rerun::TriedCommit>& tried) {
  using Seconds = std::chrono::duration<double>;
  Json rows = Json::array();
  for (const rerun::TriedCommit& one : tried) {
    Json& row = rows.emplace_back(json_of(one.commit));
    row.update({{"outcome", name_of(one.finding.outcome)},
                {"reason", one.finding.reason},
                {"method", one.method.empty() ? Json() : Json(one.method)},
                {"build_seconds", Seconds(one.build_time).count()},
                {"play_seconds", Seconds(one.play_time).count()}});
  }
  return rows;
}

Json json_of(const rerun::Bisection& result) {
  Json json{{"first_bad", result.first_bad ? json_of(*result.first_bad) : Json()},
            {"symptom", result.symptom ? Json(name_of(*result.symptom)) : Json()},
            {"reason", result.reason},
            {"caveats", result.caveats},
            {"suspects", Json::array()},
            {"tried", json_of(result.tried)},
            {"confirmations", json_of(result.confirmations)}};
  for (const rerun::Commit& commit : result.suspects) json["suspects"].push_back(json_of(commit));
  return json;
}

std::string text_of(const rerun::Bisection& result) {
  std::string text = result.first_bad
                         ? fmt::format("First bad commit: {} ({})\n", line_of(*result.first_bad),
                                       printable(result.first_bad->author))
                         : fmt::format("No first bad commit was found. {}\n", result.reason);
  for (const rerun::Commit& commit : result.suspects)
    text += fmt::format("  {}\n", line_of(commit));
  for (const std::string& caveat : result.caveats) text += fmt::format("  {}\n", caveat);
  return text;
}

struct Bisect {
  Target target;
  Placement placement;
  std::string good, bad, make, build, check;
  std::vector<std::string> renames;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.required("--good", good, "A commit without the bug, in this folder's git repository");
    arguments.required("--bad", bad, "A later commit that has the bug");
    arguments.required("--make", make, "A shell command that builds the checked-out commit");
    arguments.required("--build", build, "The library that this command makes");
    arguments.optional("--check", check, "A Lua file that describes the bug. A crash needs none");
    arguments.optional("--renamed", renames,
                       "A recorded name, and what some commits call it: Enemy::health=hp");
    arguments.optional("--ignore", target.ignored_paths,
                       "A path to leave out when values are compared");
    placement.declare(arguments);
  }

  Exit run(Context& context) const {
    placement.check(target);
    const auto recording = target.open(context);
    rerun::Trial trial = target.trial(context, *recording, "", check);
    if (trial.steps.first >= trial.steps.last)
      fail(Cause::kInvalid, "a bisect needs steps to play; give --from an earlier step");
    placement.spread(context, *recording, trial);
    trial.cache = cache_folder(context);
    trial.progress = [show = trial.progress](Step reached, StepRange steps) {
      stop_if_asked();
      show(reached, steps);
    };
    const auto build_commit = [&](const rerun::Commit& commit) {
      stop_if_asked();
      Context::progress("Building " + commit.short_id());
      run_make(make);
      return read_build(build);
    };
    const auto tell = [&](const rerun::TriedCommit& one) {
      Context::progress("");
      stop_if_asked();
      if (context.json()) return;
      fmt::print("{:8}{}\n{:8}{}{}\n", name_of(one.finding.outcome), line_of(one.commit), "",
                 one.is_confirmation         ? "From step 0: "
                 : one.method == "converted" ? "Its world was converted. "
                                             : "",
                 one.finding.reason);
      Context::flush();
    };
    put_off_stop_signals();
    const rerun::Bisection result =
        rerun::bisect({*recording, trial, renames}, {good, bad, build_commit, tell});
    Context::progress("");
    context.json() ? Context::print(json_of(result)) : fmt::print("{}", text_of(result));
    if (!result.is_put_back) return Exit::kCouldNotRun;
    return result.first_bad ? Exit::kOk : Exit::kInconclusive;
  }
};

const Registered<Bisect> kBisect(
    Topic::kReruns, "bisect", "Find the commit that brought a mark's bug",
    "tickrec bisect 3fa9c2 --good v1.4 --bad HEAD --make make --build game.so --check damage.lua");

}  // namespace
}  // namespace tickrec::cli
