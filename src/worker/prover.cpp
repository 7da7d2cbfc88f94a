#include "worker/prover.hpp"

#include "base/limits.hpp"
#include "base/log.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/mark_maker.hpp"
#include "protocol/newer_format.hpp"
#include "protocol/proof_steps.hpp"
#include "rerun/causes/source_lines.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;
using rerun::ClusterRecording;
using rerun::Report;
using rerun::Verdict;

constexpr size_t kMostWaiting = 256;
constexpr size_t kMostRemembered = 1024;
// Gateways hear of them every second, and a worker samples far fewer in that time.
constexpr size_t kMostReportedSamples = 32;
constexpr size_t kMostReportedDrops = 64;
// First for a checkpoint that is on its way, and then for one that the room has yet to cut.
constexpr std::array<os::Duration, 2> kWaitsForACheckpoint = {5s, 75s};
// Long enough to meet most nondeterminism, and short enough not to keep marks waiting.
constexpr uint64_t kSampleSeconds = 20;

Report rerun_quietly(rerun::Recording& recording, StepRange steps, const Bench& bench) {
  return rerun::run_trial(recording, {.steps = steps, .progress = bench.progress});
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

// `facts` are oldest first.
bool is_latest_proof(uint64_t nonce, const std::vector<format::Fact>& facts) {
  Bytes id;
  ByteWriter(id).fixed(nonce);
  const auto latest = std::ranges::find(facts.rbegin(), facts.rend(), "proof", &format::Fact::key);
  return latest != facts.rend() && latest->id().starts_with(id);
}

// That its copies cannot be found says nothing of a mark: repair or a backup may bring them back.
std::unique_ptr<ClusterRecording> locate(const rerun::Cluster& cluster, const MarkId& mark) try {
  return ClusterRecording::of_mark(cluster, mark.hex());
} catch (const Error& error) {
  throw Error(Cause::kUnavailable, error.what());
}

bool would_happen_again(const Error& error) {
  if (protocol::tells_of_newer_format(error.what())) return false;
  return error.cause() == Cause::kRefused || error.cause() == Cause::kDamaged ||
         error.cause() == Cause::kInvalid;
}

}  // namespace

Prover::Prover(os::Host& host, protocol::Gateways& gateways, Jobs& jobs, unsigned copies)
    : host_(host),
      gateways_(gateways),
      jobs_(jobs),
      copies_(copies),
      offered_(host.loop),
      hungry_(host.loop),
      explaining_(host.loop),
      scope_(host.loop) {
  // More would only take memory and time from batches.
  for (unsigned slot = 0; slot < jobs.slots(); slot += 2) scope_.spawn(prove_waiting_marks());
  scope_.spawn(sample_waiting_sessions());
}

unsigned Prover::wanted() const {
  if (jobs_.is_disk_hung()) return 0;
  return jobs_.slots() - std::min<size_t>(marks_.size(), jobs_.slots());
}

void Prover::take(const protocol::Enlist::Reply& offer) {
  const auto is_new = [&](const Bytes& id) {
    if (std::ranges::count(recent_, id) > 0) return false;
    if (recent_.size() == kMostRemembered) recent_.pop_front();
    recent_.push_back(id);
    return true;
  };
  for (const Bytes& mark : offer.unproved()) {
    std::erase(dropped_, MarkId(mark));
    if (marks_.size() < kMostWaiting && std::ranges::count(marks_, MarkId(mark)) == 0)
      marks_.emplace_back(mark);
  }
  for (const auto& sample : offer.samples()) {
    const Bytes& build = sample.session().build();
    if (samples_.size() < kMostWaiting && std::ranges::count(sampled_, build) == 0 && is_new(build))
      samples_.push_back(sample);
  }
  offered_.notify();
}

os::Task<> Prover::prove_waiting_marks() {
  for (;;) {
    while (marks_.empty()) co_await offered_.wait();
    const MarkId mark = marks_.front();
    marks_.pop_front();
    os::Outcome<bool> proved = co_await os::attempt(prove(mark));
    if (proved && !*proved && explaining_.size() < kMostWaiting)
      explaining_.spawn(explain_later(mark));
    if (!proved) {
      log::warning("mark not proved", "mark", mark, "error", proved.error().what());
      if (dropped_.size() == kMostReportedDrops) dropped_.pop_front();
      dropped_.push_back(mark);
      const std::lock_guard lock(begun_mutex_);
      std::erase_if(begun_, [&](const Begun& proof) { return proof.mark == mark; });
    }
    if (marks_.empty()) hungry_.notify();
  }
}

// The checkpoint that tells which fields diverged may not have been cut yet.
os::Task<> Prover::explain_later(MarkId mark) {
  for (const os::Duration wait : kWaitsForACheckpoint) {
    co_await os::sleep(host_.loop, wait);
    os::Outcome<bool> explained = co_await os::attempt(prove(mark, true));
    if (explained && *explained) co_return;
  }
}

// Every gateway may offer a mark, and offers it again once it has been widened. A slow proof of
// the earlier window may then be stored last, and the wider one must be made anew. So must one
// that the ledger has lost.
bool Prover::is_first_to_begin(const Begun& proof, const std::vector<format::Fact>& facts,
                               os::Time read) {
  const std::lock_guard lock(begun_mutex_);
  const auto is_as_good = [&](const Begun& other) {
    return other.mark == proof.mark && other.window == proof.window &&
           (other.stored >= read || is_latest_proof(other.nonce, facts));
  };
  if (std::ranges::any_of(begun_, is_as_good)) return false;
  if (begun_.size() == kMostRemembered) begun_.pop_front();
  begun_.push_back(proof);
  return true;
}

void Prover::note_stored(uint64_t nonce) {
  const std::lock_guard lock(begun_mutex_);
  const auto proof = std::ranges::find(begun_, nonce, &Begun::nonce);
  if (proof != begun_.end()) proof->stored = std::chrono::steady_clock::now();
}

// False if it diverged in fields that cannot be named yet.
os::Task<bool> Prover::prove(MarkId mark, bool has_diverged) {
  Report report;
  bool has_detail = false;  // Of an earlier proof, which was void.
  bool is_repeat = false;
  bool is_widened = false;
  std::string stack;
  const uint64_t nonce = host_.random();
  const auto job = [&](const Bench& bench) {
    const auto recording = locate(bench.cluster, mark);
    recording->want_stored_bytes();
    const os::Time read = std::chrono::steady_clock::now();
    const std::vector<format::Fact> edits = recording->facts();
    is_repeat =
        !has_diverged && !is_first_to_begin({mark, recording->window(), nonce}, edits, read);
    if (is_repeat) return;
    is_widened =
        std::ranges::count(recording->holds(), format::Hold::WIDENED, &format::Hold::purpose) > 0;
    has_detail = std::ranges::count(edits, "proof_detail", &format::Fact::key) > 0;
    stack = stack_edit_of(*recording);
    report = rerun_quietly(*recording, recording->window(), bench);
    if (report.verdict() == Verdict::kInconclusive && report.last_matched > report.checkpoint_step)
      throw Error(Cause::kRefused, report.doubt->reason);
    if (report.verdict() == Verdict::kInconclusive)
      fail(Cause::kRefused, "it re-runs, but the live room has no hash of {}", report.steps);
    // The step in which the room died was played too, to the end of its record.
    if (report.outlived_live_room) report.steps.last = recording->window().last;
  };
  const os::Outcome<> ran = co_await os::attempt(jobs_.verify(job));
  if (!ran && !would_happen_again(ran.error())) throw Error(ran.error());

  if (is_repeat) co_return true;
  if (has_diverged && !report.from_live) co_return false;

  const bool verified = ran && report.verdict() == Verdict::kIdentical;
  const char* const proof = verified ? "verified" : ran ? "diverged" : "failed";
  protocol::EditMark edit;
  edit.set_mark(mark.hex());
  edit.set_nonce(nonce);
  auto& facts = *edit.mutable_facts();
  facts["proof"] = proof;
  if (!verified) facts["proof_detail"] = as_detail(ran ? to_text(report) : ran.error().what());
  if (verified && has_detail) facts["proof_detail"] = "";
  if (verified && is_widened)
    facts[protocol::kProofStepsKey] = protocol::proof_steps_text(report.steps);
  if (!stack.empty()) facts[protocol::kStackKey] = stack;
  co_await gateways_.call(edit);
  note_stored(nonce);
  if (!has_diverged) ++(verified ? counts_.verified : ran ? counts_.diverged : counts_.failed);
  log::info("mark re-run", "mark", mark, "proof", proof);
  co_return !ran || verified || report.from_live;
}

os::Task<> Prover::sample_waiting_sessions() {
  for (;;) {
    while (samples_.empty()) co_await offered_.wait();
    const protocol::Enlist::Sample next = samples_.front();
    samples_.pop_front();
    const os::Outcome<> sampled = co_await os::attempt(sample(next));
    if (!sampled) {
      log::warning("session not sampled", "session", to_hex(next.session().id()), "error",
                   sampled.error().what());
    }
    std::erase(recent_, next.session().build());
    if (!sampled && !would_happen_again(sampled.error())) continue;
    if (sampled_.size() == kMostReportedSamples) sampled_.pop_front();
    sampled_.push_back(next.session().build());
  }
}

os::Task<> Prover::sample(protocol::Enlist::Sample sample) {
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
