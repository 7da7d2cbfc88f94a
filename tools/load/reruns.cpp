#include "load/reruns.hpp"

#include <fstream>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "os/offload.hpp"
#include "synthetic/planted_patch.hpp"

namespace tickrec::load {
namespace {

constexpr int kCouldNotRun = 2;
constexpr int kRefused = 3;
constexpr double kSlowRerunMs = 800;
constexpr auto kRetryFor = 30s;
constexpr auto kPlayPatience = 600s;

planted::Patch draw_patch(Draws draws, const Window& window) {
  const uint64_t later_steps = window.last_step - window.first_step;
  if (later_steps == 0) return {};
  return {.change = static_cast<planted::Change>(draws.below(3)),
          .step = window.first_step + 1 + draws.below(later_steps)};
}

void write_patched(Bytes library, const planted::Patch& patch, const std::filesystem::path& path) {
  const planted::Patch blank;
  const size_t place = library.find(BytesView(reinterpret_cast<const char*>(&blank), sizeof blank));
  if (place == Bytes::npos) fail(Cause::kInternal, "the planted library has no place for a patch");
  std::memcpy(&library[place], &patch, sizeof patch);
  std::filesystem::create_directories(path.parent_path());
  if (!(std::ofstream(path, std::ios::binary) << library << std::flush))
    fail_errno("write " + path.string());
}

}  // namespace

Reruns::Scratch::Scratch(Reruns& reruns, Machine where)
    : machine(where),
      on_workers(reruns.run_.options.workers && !reruns.run_.is_auditing),
      folder(reruns.run_.options.folder / fmt::format("rerun-{}", ++reruns.scratches_)),
      reruns_(reruns) {}

Reruns::Scratch::~Scratch() {
  const auto remove = [folder = folder] {
    std::error_code ignored;
    std::filesystem::remove_all(folder, ignored);
  };
  reruns_.run_.loop().run_elsewhere(remove, [] {});
}

Launch Reruns::launch(const std::string& subject, const Window* window,
                      const Scratch& scratch) const {
  Launch rerun = run_.command({"rerun", subject}, scratch.machine);
  rerun.in_background = run_.layout.separate();
  rerun.variables["XDG_CACHE_HOME"] = scratch.folder;
  if (window) rerun.option("--from", window->first_step).option("--to", window->last_step);
  if (scratch.unsplit) rerun.option("--jobs", 1);
  if (scratch.on_workers) rerun.arguments.emplace_back("--workers");
  if (scratch.cached) rerun.option("--cache", (scratch.folder / "cache").string());
  return rerun;
}

os::Task<Finished> Reruns::play(Launch launch) {
  const os::Time deadline = run_.loop().now() + kRetryFor;
  while (true) {
    Finished finished = co_await run_to_end(run_.real, launch, kPlayPatience);
    if (finished.status != kCouldNotRun || run_.loop().now() > deadline) co_return finished;
    run_.findings.fault(run_.findings.cluster, "rerun_retries", printable(finished.output));
    co_await run_.sleep(500ms);
  }
}

os::Task<Reruns::Result> Reruns::verify(std::string subject, Window window, bool full_hash,
                                        const Scratch& scratch) {
  Launch rerun = launch(subject, &window, scratch);
  rerun.arguments.emplace_back("--hashes");
  if (scratch.on_workers) rerun.arguments.emplace_back("--cold");
  if (full_hash) rerun.arguments.emplace_back("--full-hash");
  const os::Time began = run_.loop().now();
  const Finished finished = co_await play(rerun);
  if (!played(finished)) {
    co_return Result{.could_not_play = fmt::format("{} exited with {}: {}", subject,
                                                   finished.status, printable(finished.output))};
  }
  Tally& tally = run_.findings.of(window.group);
  tally.add("reruns");
  const std::optional<Breach> breach = judge_rerun(finished, window, full_hash);
  if (breach) run_.findings.fault(tally, breach->count, subject + ": " + breach->what);
  // The product's own account of where the time went. It is shown, and never judged.
  const Json parts = finished.json().value("times_ms", Json::object());
  if (subject != window.session && !run_.is_auditing && !scratch.unsplit) {
    tally_pieces(finished, scratch, tally);
    if (parts.value("total", 0.0) > kSlowRerunMs)
      log::warning("slow re-run", "mark", subject, "ms", parts.dump(), "pieces",
                   finished.json()["pieces"].dump(), "spare_plays",
                   finished.json()["spare_plays"].dump());
    for (const auto& [part, ms] : parts.items()) tally.sample("rerun_parts_ms." + part, ms);
  }
  co_return Result{.exact = !breach,
                   .phases_ms = phases_of_rerun(finished.json(), in_ms(run_.loop().now() - began))};
}

void Reruns::tally_pieces(const Finished& finished, const Scratch& scratch, Tally& tally) {
  const Json pieces = finished.json().value("pieces", Json::array());
  double cpu_ms = 1000 * finished.cpu_s + finished.json().value("abandoned_ms", 0.0);
  if (finished.json().contains("abandoned_ms")) tally.add("reruns_with_spare_plays");
  std::vector<std::optional<Machine>> machines;
  for (const Json& piece : pieces) {
    cpu_ms += piece.at("cpu_ms").get<double>();
    machines.push_back(run_.layout.machine_called(piece.at("machine")));
    if (piece.at("tries") > 1) tally.add("pieces_started_again");
    for (const auto& [part, ms] : piece.at("times_ms").items())
      tally.sample("piece_parts_ms." + part, ms);
  }
  tally.sample("rerun_cpu_ms", cpu_ms);
  if (scratch.on_workers) tally.sample("rerun_pieces", static_cast<double>(pieces.size()));
  if (pieces.empty()) machines.emplace_back(scratch.machine);
  if (pieces.empty() && scratch.on_workers) tally.add("reruns_without_workers");
  if (std::ranges::find_first_of(machines, scratch.barred) != machines.end())
    tally.add("reruns_beside_data");
}

const Bytes& Reruns::planted_library(const RoomGroup& rooms) {
  Bytes& library = planted_libraries_[rooms.library_name()];
  if (library.empty()) library = read_file(run_.planted_library(rooms));
  return library;
}

os::Task<> Reruns::verify_patched(Mark mark, const Scratch& scratch) {
  const planted::Patch patch = draw_patch(run_.draws("patch", mark.press), mark.window);
  const std::filesystem::path library = scratch.folder / "patched.so";
  const Bytes& blank = planted_library(run_.workload.rooms.at(mark.window.group));
  const auto write = [blank, patch, library] { write_patched(blank, patch, library); };
  co_await os::offload(run_.loop(), write);
  Launch rerun = launch(mark.id, nullptr, scratch);
  rerun.option("--build", library.string());

  const os::Time began = run_.loop().now();
  Finished finished = co_await play(rerun);
  Tally& tally = run_.findings.of(mark.window.group);
  // If the mark cannot be played at all just now, there is no report, right or wrong.
  if (finished.status == kCouldNotRun) {
    const Finished unpatched = co_await play(launch(mark.id, &mark.window, scratch));
    if (!played(unpatched)) {
      tally.sample("patched_rerun_ms", kInfinitelySlow);
      co_return run_.findings.fault(tally, "failed_reruns",
                                    mark.id + ": " + printable(finished.output));
    }
    // A verdict on "the mark" waits for recorders that may have a wider window.
    tally.add("patched_reruns_with_from");
    rerun = launch(mark.id, &mark.window, scratch);
    finished = co_await play(rerun.option("--build", library.string()));
  }
  tally.add("patched_reruns");
  std::optional<uint64_t> differs_at;
  if (patch.change != planted::Change::kNothing) differs_at = patch.step;
  if (const std::optional<Breach> breach = judge_patched(finished, differs_at))
    run_.findings.fault(tally, breach->count, mark.id + ": " + breach->what);
  const Json parts = finished.json().value("times_ms", Json::object());
  for (const auto& [part, ms] : parts.items()) tally.sample("patched_parts_ms." + part, ms);
  const bool is_confirmed = finished.json().value("confirmed", false);
  if (is_confirmed) tally.sample("confirmed_steps", static_cast<double>(mark.window.last_step));
  tally.sample(is_confirmed ? "confirmed_pass_ms" : "patched_rerun_ms",
               played(finished) ? in_ms(run_.loop().now() - began) : kInfinitelySlow);
}

os::Task<> Reruns::try_across_gap(std::string session, uint64_t lost_step, Machine machine) {
  const Scratch scratch(*this, machine);
  const Window across{.session = session, .first_step = lost_step - 1, .last_step = lost_step};
  const Finished finished = co_await play(launch(session, &across, scratch));
  Tally& tally = run_.findings.cluster;
  if (finished.status == kRefused) tally.add("reruns_refused_at_gap");
  if (played(finished)) {
    run_.findings.fault(tally, "reruns_across_gap",
                        fmt::format("{} was played through lost step {}", session, lost_step));
  }
}

}  // namespace tickrec::load
