#include "worker/prover.hpp"

#include "base/limits.hpp"
#include "base/log.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/mark_maker.hpp"
#include "protocol/newer_format.hpp"
#include "protocol/proof_steps.hpp"
#include "rerun/causes/source_lines.hpp"
#include "rerun/trial/memory_turn.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;
using protocol::Verify;
using rerun::ClusterRecording;
using rerun::Report;
using rerun::Verdict;

// Long enough to meet most nondeterminism, and short enough not to keep marks waiting.
constexpr uint64_t kSampleSeconds = 20;

Report rerun_quietly(rerun::Recording& recording, StepRange steps, const Bench& bench) {
  rerun::Trial trial{.steps = steps, .progress = bench.progress};
  const auto turn = rerun::MemoryTurn::if_limited(recording, trial);
  return rerun::run_trial(recording, trial);
}

// Empty if there is none. The mark is verified all the same, and keeps its functions' names.
std::string stack_edit_of(rerun::Recording& recording) try {
  return protocol::stack_edit_for(rerun::stack_with_lines(recording));
} catch (const Error& error) {
  log::warning("stack left without lines", "mark", MarkId(recording.mark()->id()), "why",
               error.what());
  return "";
}

// On one line, and cut between words to the limit of a fact or a note.
std::string as_detail(std::string text) {
  std::ranges::replace(text, '\n', ' ');
  if (text.size() > limits::kNoteBytes) text.resize(text.rfind(' ', limits::kNoteBytes - 1) + 1);
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

// That its copies cannot be found says nothing of a mark: repair or a backup may bring them back.
std::unique_ptr<ClusterRecording> locate(const rerun::Cluster& cluster, const MarkId& mark) try {
  return ClusterRecording::of_mark(cluster, mark.hex());
} catch (const Error& error) {
  throw Error(Cause::kUnavailable, error.what());
}

// Null unless the holder's own copies have the whole window.
std::unique_ptr<ClusterRecording> as_located(const rerun::Cluster& cluster, const Verify& order) {
  const auto is_window = [](const format::Hold& hold) { return format::is_window(hold.purpose()); };
  if (std::ranges::none_of(order.located().holds(), is_window)) return nullptr;
  auto recording = ClusterRecording::of_located(cluster, order.located());
  const StepRange window = recording->window();
  if (window.spanning(format::to_range(order.unproved().window())) != window) return nullptr;
  return recording;
}

bool would_happen_again(const Error& error) {
  if (protocol::tells_of_newer_format(error.what())) return false;
  return error.cause() == Cause::kRefused || error.cause() == Cause::kDamaged ||
         error.cause() == Cause::kInvalid;
}

}  // namespace

os::Task<Verify::Reply> Prover::verify(const Verify& order) {
  if (!order.has_sample()) co_return co_await prove(order);
  const os::Outcome<> sampled = co_await os::attempt(sample(order.sample()));
  if (!sampled && !would_happen_again(sampled.error())) throw Error(sampled.error());
  if (!sampled) {
    log::warning("session not sampled", "session", to_hex(order.sample().session().id()), "error",
                 sampled.error().what());
  }
  co_return Verify::Reply();
}

os::Task<Verify::Reply> Prover::prove(const Verify& order) {
  const MarkId mark(order.unproved().mark());
  Report report;
  bool is_widened = false;
  std::string stack;
  const auto play = [&](ClusterRecording& recording, const Bench& bench) {
    recording.want_stored_bytes();
    is_widened =
        std::ranges::count(recording.holds(), format::Hold::WIDENED, &format::Hold::purpose) > 0;
    stack = stack_edit_of(recording);
    report = rerun_quietly(recording, recording.window(), bench);
    if (report.verdict() == Verdict::kInconclusive && report.last_matched > report.checkpoint_step)
      throw Error(Cause::kRefused, report.why_inconclusive()->reason);
    if (report.verdict() == Verdict::kInconclusive)
      fail(Cause::kRefused, "it re-runs, but the live room has no hash of {}", report.steps);
    // The step in which the room died was played too, to the end of its record.
    if (!report.outlived_live_room) return;
    report.covered.by_messages.add({report.steps.last, recording.window().last});
    report.steps.last = recording.window().last;
  };
  const auto job = [&](const Bench& bench) {
    try {
      if (const auto recording = as_located(bench.cluster, order)) return play(*recording, bench);
    } catch (const Error& error) {
      // That one copy is damaged says nothing of the mark.
      if (error.cause() != Cause::kDamaged) throw;
    }
    play(*locate(bench.cluster, mark), bench);
  };
  const os::Outcome<> ran = co_await os::attempt(jobs_.verify(job));
  if (!ran && !would_happen_again(ran.error())) throw Error(ran.error());

  const bool verified = ran && report.verdict() == Verdict::kIdentical;
  Verify::Reply reply;
  // The checkpoint that tells which fields diverged may not have been cut yet.
  reply.set_may_explain((order.explains() || (ran && !verified)) && !report.from_live);
  if (order.explains() && !report.from_live) co_return reply;

  const char* const proof = verified ? "verified" : ran ? "diverged" : "failed";
  reply.mutable_proof()->set_mark(mark.bytes());
  reply.mutable_proof()->set_explains(order.explains());
  auto& facts = *reply.mutable_proof()->mutable_facts();
  facts["proof"] = proof;
  if (!verified) facts["proof_detail"] = as_detail(ran ? to_text(report) : ran.error().what());
  if (verified && is_widened)
    facts[protocol::kProofStepsKey] = protocol::proof_steps_text(report.steps);
  if (!stack.empty()) facts[protocol::kStackKey] = stack;
  if (!order.explains()) ++(verified ? counts_.verified : ran ? counts_.diverged : counts_.failed);
  log::info("mark re-run", "mark", mark, "proof", proof);
  co_return reply;
}

os::Task<> Prover::sample(protocol::Sample sample) {
  const std::string session = to_hex(sample.session().id());
  StepRange steps = format::to_range(sample.steps());
  steps.first =
      std::max(steps.first, steps.last - kSampleSeconds * sample.session().steps_per_second());
  Report report;
  const auto job = [&](const Bench& bench) {
    report =
        rerun_quietly(*ClusterRecording::of_session(bench.cluster, session, steps), steps, bench);
  };
  co_await jobs_.verify(job);
  ++counts_.sampled;
  log::info("build sampled", "build", to_hex(sample.session().build()), "session", session,
            "verdict", name_of(report.verdict()));
  if (report.verdict() != Verdict::kDiverged) co_return;

  format::MarkInfo info;
  info.set_note(as_detail(to_text(report)));
  info.set_tester("worker");
  info.add_tags("nondeterministic");
  const std::optional<Step> step = report.original.stop->step;
  const protocol::Window window{1s, 0s};
  protocol::MarkMaker marker(host_, gateways_, copies_);
  co_await marker.mark(session, step, info, window);
}

}  // namespace tickrec::worker
