#include "gateway/changes/proof_enroller.hpp"

#include "base/log.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/change_form.hpp"
#include "protocol/retry.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kMostInBatch = 200;
constexpr size_t kMostWaiting = 10'000;

bool is_wanted(const Mark& mark, const protocol::Proof& proof) {
  const std::string_view stored = mark.fact("proof");
  return mark.state && !mark.release() &&
         (stored.empty() || (proof.explains() && stored == "diverged"));
}

ledger::Edit edit_for(const protocol::Proof& proof, bool clears_detail) {
  // Protobuf's maps have no order.
  std::map<std::string, std::string> facts(proof.facts().begin(), proof.facts().end());
  if (clears_detail) facts.try_emplace("proof_detail");
  ledger::Edit edit;
  edit.set_mark(proof.mark());
  for (const auto& [key, text] : facts) {
    ledger::Edit::Value& value = *edit.add_values();
    value.set_key(key);
    value.set_value(text);
  }
  return edit;
}

}  // namespace

ProofEnroller::ProofEnroller(os::Host& host, const Index& index, Proposer& proposer,
                             Enroller& enroller)
    : host_(host),
      index_(index),
      proposer_(proposer),
      enroller_(enroller),
      taken_(host.loop),
      tasks_(host.loop) {
  tasks_.spawn(keep_enrolling());
}

void ProofEnroller::take(const protocol::Proof& proof) try {
  ledger::Change change;
  *change.mutable_edit() = edit_for(proof, true);
  ledger::check_form(change);
  if (waiting_.size() < kMostWaiting) waiting_[MarkId(proof.mark())] = proof;
  taken_.notify();
} catch (const Error& error) {
  log::warning("a proof is left out", "why", error.what());
}

os::Task<> ProofEnroller::keep_enrolling() {
  for (protocol::Backoff backoff(kHeartbeat, kGrace);;) {
    while (waiting_.empty()) co_await taken_.wait();
    if (!proposer_.feed().is_loaded() || !proposer_.feed().is_in_touch()) {
      co_await os::sleep(host_.loop, index_.fleet().batch_time());
      continue;
    }
    std::vector<protocol::Proof> proofs;
    while (!waiting_.empty() && proofs.size() < kMostInBatch)
      proofs.push_back(std::move(waiting_.extract(waiting_.begin()).mapped()));
    const os::Outcome<> enrolled = co_await os::attempt(enrol(proofs));
    if (enrolled) {
      backoff.reset();
    } else {
      log::warning("could not enrol proofs", "why", enrolled.error().what());
      for (protocol::Proof& proof : proofs) waiting_.try_emplace(MarkId(proof.mark()), proof);
    }
    co_await os::sleep(host_.loop,
                       enrolled ? index_.fleet().batch_time() : backoff.next(host_.random));
  }
}

os::Task<> ProofEnroller::enrol(std::vector<protocol::Proof> proofs) {
  ledger::Change change;
  change.set_by("worker");
  change.set_seen(proposer_.feed().version());
  std::vector<MarkRef> marks;
  for (const protocol::Proof& proof : proofs) {
    const Mark* mark = index_.marks().find(MarkId(proof.mark()));
    if (mark == nullptr || !is_wanted(*mark, proof)) continue;
    marks.push_back(keep(*mark));
    *change.mutable_prove()->add_edits() =
        edit_for(proof, mark->winning_edit("proof_detail") != nullptr);
  }
  if (marks.empty()) co_return;
  co_await enroller_.introduce(marks);
  const auto proved = co_await os::attempt(proposer_.propose(change));
  if (proved) co_return;
  if (proved.error().cause() != Cause::kInvalid) throw Error(proved.error());
  // The leader is older, and takes one edit at a time.
  ledger::Change single = change;
  for (const ledger::Edit& edit : change.prove().edits()) {
    *single.mutable_edit() = edit;
    const auto edited = co_await os::attempt(proposer_.propose(single));
    if (!edited && edited.error().cause() == Cause::kUnavailable) throw Error(edited.error());
  }
}

}  // namespace tickrec::gateway
