#include "cli/target.hpp"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/container.hpp"
#include "base/files.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/server_library.hpp"
#include "cli/table.hpp"
#include "game/loader/definition.hpp"
#include "rerun/source/build_cache.hpp"
#include "rerun/source/file_recording.hpp"
#include "rerun/source/uploads.hpp"

namespace tickrec::cli {
namespace {

// It is tried all the same, since its checkpoints may still be of use.
void warn_of_obstacle(const rerun::Recording& recording) {
  for (const format::Hold& hold : recording.holds()) {
    const std::string obstacle = format::obstacle_of(hold, hold.mark());
    if (hold.purpose() != format::Hold::WINDOW || obstacle.empty()) continue;
    fmt::print(stderr, "Its room said that this mark cannot be re-run: {}.\n", printable(obstacle));
    return;
  }
}

void warn_of_doubts(Context& context, const rerun::Recording& recording) {
  const rerun::Gaps gaps = recording.window_gaps();
  for (const std::string& gap : gaps.clauses())
    fmt::print(stderr, "This may be incomplete: {}.\n", gap);
  context.ledger_confirmed = !recording.is_unconfirmed();
  if (recording.is_unconfirmed())
    fmt::print(stderr,
               "The ledger did not answer, so this mark may have been released or widened.\n");
  warn_of_obstacle(recording);
}

void declare_name(Target& target, Arguments& arguments) {
  arguments.required("TARGET", target.name, "A mark's id, a session's id, or a .tickrec file");
}

void declare_playing(Target& target, Arguments& arguments) {
  arguments.optional("--mark", target.mark_in_file, "Which of a file's marks (default: its last)");
  arguments.optional("--step-timeout", target.step_timeout,
                     "When a step counts as hung (default: 10s)");
  arguments.flag("--game-output", target.game_output,
                 "Show what the game prints, on standard error");
}

void declare_step(Target& target, Arguments& arguments) {
  arguments.optional("--step", target.choice.step, "The step to go by, in place of the mark's");
}

}  // namespace

void Target::declare_without_steps(Arguments& arguments) {
  declare_name(*this, arguments);
  declare_playing(*this, arguments);
}

void Target::declare_with_step(Arguments& arguments) {
  declare_without_steps(arguments);
  declare_step(*this, arguments);
}

void Target::declare_with_steps(Arguments& arguments) {
  declare_name(*this, arguments);
  declare_all_but_name(arguments);
}

void Target::declare_all_but_name(Arguments& arguments) {
  declare_playing(*this, arguments);
  declare_step(*this, arguments);
  arguments.optional("--from", choice.from, "The first step: any that is still kept");
  arguments.optional("--to", choice.to, "The last step");
}

std::unique_ptr<rerun::Recording> Target::open(Context& context) const {
  std::unique_ptr<rerun::Recording> recording = find(context);
  return recording->is_provisional() ? confirm(context, *recording) : std::move(recording);
}

std::unique_ptr<rerun::Recording> confirm(Context& context, const rerun::Recording& found) {
  auto recording = dynamic_cast<const rerun::ClusterRecording&>(found).confirmed();
  warn_of_doubts(context, *recording);
  return recording;
}

std::unique_ptr<rerun::Recording> Target::find(Context& context) const {
  keep_freed_buffers();
  rerun::cache_builds_in(cache_folder(context));
  if (!is_hex(name) && std::filesystem::is_directory(name))
    fail(Cause::kInvalid, "{} is a folder; name one file in it, or use 'tickrec batch'",
         printable(name));
  if (names_a_file(name)) {
    auto recording = std::make_unique<rerun::FileRecording>(name, mark_in_file);
    warn_of_obstacle(*recording);
    return recording;
  }
  if (!mark_in_file.empty())
    fail(Cause::kInvalid, "--mark is only for a file; give the mark's id alone");
  const rerun::Cluster cluster = cluster_of(context);
  if (!names_session(context, name)) {
    auto recording = rerun::ClusterRecording::of_found_mark(cluster, name);
    if (!recording->is_provisional()) warn_of_doubts(context, *recording);
    return recording;
  }
  const std::optional<uint64_t> last = choice.step ? choice.step : choice.to;
  if (!last) fail(Cause::kInvalid, "a session needs --step, or --from and --to");
  const StepRange steps{Step(std::min(*last, choice.from.value_or(*last))), Step(*last)};
  return rerun::ClusterRecording::of_session(cluster, name, steps);
}

rerun::PlayerOptions Target::player() const {
  return {
      .step_timeout = parse_duration(step_timeout), .show_output = game_output, .afresh = afresh};
}

rerun::Trial Target::trial(Context& context, rerun::Recording& recording,
                           const std::string& build_path, const std::string& check_path) const {
  // A verdict on "the mark" must be on all of it.
  const bool judges = !build_path.empty() || !files.empty() || !check_path.empty();
  if (judges && !choice.step && !(choice.from && choice.to)) recording.window_gaps().require_none();
  rerun::Trial trial{.steps = recording.steps(choice),
                     .ignored_paths = ignored_paths,
                     .first_step_is_chosen = choice.from.has_value(),
                     .jobs = job_count({}),
                     .player = player(),
                     .progress = progress_line(),
                     .announce = announce};
  read_patch(context, build_path, files, trial);
  if (!check_path.empty()) trial.check = rerun::CheckSource::read(check_path);
  return trial;
}

void declare_patch_options(Arguments& arguments, std::vector<std::string>& ignored_paths,
                           bool& afresh) {
  arguments.flag("--afresh", afresh, "Let the patch's new globals and files start with no past");
  arguments.optional("--ignore", ignored_paths,
                     "A path to leave out when the builds are compared; may repeat");
}

void declare_files(Arguments& arguments, std::vector<std::string>& files) {
  arguments.optional("--file", files,
                     "A changed script or data file, or a folder, as [PATH=]NEW; may repeat");
}

void read_patch(Context& context, const std::string& build_path,
                const std::vector<std::string>& files, rerun::Trial& trial) {
  trial.files = rerun::read_given_files(files);
  if (trial.files) trial.patched.emplace();
  if (build_path.empty()) return;
  if (build_path.size() != 2 * ObjectId::kSize || !is_hex(build_path) || names_a_file(build_path)) {
    trial.patched = read_build(build_path);
    return;
  }
  rerun::cache_builds_in(cache_folder(context));
  rerun::Uploads uploads(context.real(), context.gateways());
  const std::optional<Bytes> list = uploads.find_list(ObjectId::parse(build_path));
  if (!list) {
    fail(Cause::kNotFound, "no gateway that answers has the build {}; use 'tickrec upload'",
         build_path);
  }
  rerun::Patch patch = rerun::unpack_patch(uploads.fetch(*list));
  if (patch.files && trial.files)
    fail(Cause::kInvalid, "that upload has changed files of its own, so it takes no --file");
  trial.patched = std::move(patch.build);
  if (patch.files) trial.files = std::move(patch.files);
}

bool is_hex(const std::string& name) {
  return std::ranges::all_of(name, [](unsigned char c) { return std::isxdigit(c); });
}

bool names_a_file(const std::string& name) {
  return name.find_first_of("./") != std::string::npos || std::filesystem::is_regular_file(name);
}

std::filesystem::path cache_folder(Context& context) {
  try {
    return context.settings().cache;
  } catch (const Error&) {
    return {};
  }
}

rerun::Cluster cluster_of(Context& context) {
  rerun::Cluster cluster{context.real(), context.gateways(), context.directory()};
  if (context.flags().contains("cache")) cluster.cache.emplace(context.settings().cache);
  return cluster;
}

SharedBytes read_build(const std::string& given) {
  const std::string path = library_of(given);
  if (!std::filesystem::is_regular_file(path)) {
    fail(Cause::kNotFound, "there is no file {}", printable(path));
  }
  limits::check_bytes("the build", std::filesystem::file_size(path), limits::kBuildBytes);
  SharedBytes library = SharedBytes::read(
      Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC), "read " + printable(path)).get());
  try {
    const game::Definition definition{elf::File(library)};
  } catch (const Error& error) {
    fail(Cause::kInvalid, "{}: {}", printable(path), error.what());
  }
  return library;
}

unsigned job_count(std::optional<uint64_t> asked) {
  if (asked && (*asked == 0 || *asked > kMostJobs)) {
    fail(Cause::kInvalid, "--jobs must be from 1 to {}", kMostJobs);
  }
  if (asked) return *asked;
  // Of a usual job. One with a large world waits for its turn (rerun::MemoryTurn).
  constexpr uint64_t kJobBytes = 256 * limits::kMiB, kJobTasks = 16;
  const uint64_t fitting =
      std::min(usable_memory() / kJobBytes,
               Container::of_process().spare_tasks().value_or(UINT32_MAX) / kJobTasks);
  return std::clamp<uint64_t>(fitting, 1, std::max(usable_processors(), 2U));
}

void announce(const std::string& sentences) {
  Context::progress("");
  fmt::print(stderr, "{}\n", sentences);
}

rerun::Progress progress_line() {
  return [next = os::Time()](Step reached, StepRange steps) mutable {
    const os::Time now = std::chrono::steady_clock::now();
    if (now < next) return;
    next = now + std::chrono::milliseconds(100);
    Context::progress(reached < steps.first
                          ? fmt::format("Catching up to step {}: at {}", steps.first, reached)
                          : fmt::format("Re-running {}: {}%", steps,
                                        100 * (reached - steps.first) / steps.count()));
  };
}

void catch_up(rerun::Replay& replay) {
  const rerun::Progress progress = progress_line();
  for (; replay.step() < replay.steps().first; replay.advance())
    progress(replay.step(), replay.steps());
  Context::progress("");
}

}  // namespace tickrec::cli
