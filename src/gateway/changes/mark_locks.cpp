#include "gateway/changes/mark_locks.hpp"

#include <algorithm>
#include <set>

#include "gateway/index/timing.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::ClaimMarks;

constexpr auto kFirstRetry = 10ms;            // About as long as an edit takes.
constexpr uint64_t kVoteOfMachine = 720'720;  // Up to 16 recorders divide it evenly.

os::Task<> end_claim(os::Host& host, os::Address holder, ClaimMarks claim) {
  claim.set_time_ms(0);
  co_await os::attempt(protocol::call(host, holder, claim, kRequestTime));
}

}  // namespace

class MarkLocks::Lock {
 public:
  Lock(MarkLocks& locks, const std::vector<MarkRef>& marks) : locks_(locks), marks_(marks) {
    const Claim claim{.until = locks_.host_.loop.now() + kRequestTime};
    for (const MarkRef& mark : marks_) locks_.locked_.emplace(mark->id, claim);
  }
  Lock(const Lock&) = delete;
  ~Lock() {
    for (const MarkRef& mark : marks_) locks_.locked_.erase(mark->id);
    locks_.unlocked_.notify();
  }

 private:
  MarkLocks& locks_;
  const std::vector<MarkRef>& marks_;
};

// One attempt to claim marks. Whatever it got ends with it.
class MarkLocks::Claims {
 public:
  Claims(MarkLocks& locks, const std::vector<MarkRef>& marks, Purpose purpose, uint64_t request)
      : locks_(locks), marks_(marks), purpose_(purpose) {
    blank_.set_claimant(request);
    blank_.set_attempt(locks.host_.random());
    blank_.set_time_ms(kRequestTime / 1ms);
  }
  Claims(const Claims&) = delete;
  ~Claims() {
    for (auto& [recorder, claim] : sent_)
      locks_.endings_.spawn(end_claim(locks_.host_, recorder, std::move(claim)));
  }

  // False if another change has one of the marks.
  os::Task<bool> take() {
    if (!co_await take_at_holders()) co_return false;
    ClaimMarks doubtful = blank_;
    for (const MarkRef& mark : marks_) {
      Claim& claim = locks_.locked_.at(mark->id);
      claim.is_sole = is_granted_by_all_holders(*mark);
      const bool is_needed = claim.granted || purpose_ == Purpose::kEdit;
      if (is_needed && !claim.is_sole) doubtful.add_marks(mark->id.bytes());
    }
    if (doubtful.marks().empty()) co_return true;
    co_return co_await take_at_most_machines(std::move(doubtful));
  }

  // A release that fails may still have tombstones on their way, so its claims are left to run out.
  os::Task<> cover(os::Task<> change) {
    const os::Outcome<> changed = co_await os::attempt(std::move(change));
    if (!changed && purpose_ == Purpose::kRelease) sent_.clear();
    if (!changed) throw Error(changed.error());
    for (auto& [recorder, claim] : sent_) claim.set_edited(purpose_ == Purpose::kEdit);
  }

 private:
  using Calls = os::Group<os::Address, ClaimMarks::Reply>;

  // A recorder that is too old to know the call grants it.
  static bool has_answered(const os::Outcome<ClaimMarks::Reply>& reply) {
    return reply || reply.error().cause() == Cause::kInvalid;
  }

  os::Task<bool> take_at_holders() {
    os::Host& host = locks_.host_;
    for (const MarkRef& mark : marks_) {
      for (const Recorder* holder : mark->holders()) {
        ClaimMarks& claim = sent_.try_emplace(holder->info.address(), blank_).first->second;
        claim.add_marks(mark->id.bytes());
        claim.set_for_release(purpose_ == Purpose::kRelease);
      }
    }
    Calls calls(host.loop);
    for (const auto& [holder, claim] : sent_)
      calls.add(holder, protocol::call(host, holder, claim, kFreshReportTime));
    os::Time deadline = os::kNever;
    while (auto finished = co_await calls.next(deadline)) {
      if (!has_answered(finished->outcome)) continue;
      if (finished->outcome && !finished->outcome->granted()) co_return false;
      for (const Bytes& mark : sent_.at(finished->key).marks()) {
        locks_.locked_.at(MarkId(mark)).granted = true;
        grants_.emplace(mark, finished->key);
      }
      if (!finished->outcome) continue;
      deadline = std::min(deadline, host.loop.now() + kPatience);
      for (const Bytes& mark : finished->outcome->may_be_released()) {
        if (const auto found = locks_.locked_.find(MarkId(mark)); found != locks_.locked_.end())
          found->second.may_be_released = true;
      }
    }
    co_return true;
  }

  bool is_granted_by_all_holders(const Mark& mark) const {
    Spread granting;
    for (const KnownHold& hold : mark.holds) {
      for (const Copy& copy : hold.copies) {
        if (hold.ended || copy.recorder->is_given_up()) continue;
        if (!copy.recorder->up() || !grants_.contains({mark.id, copy.recorder->info.address()}))
          return false;
        granting.add(copy.recorder->info);
      }
    }
    return granting.machines() >= locks_.index_.copies();
  }

  // Only holders need to remember a release that broke off, so this claim is not said to be for
  // one. A machine's recorders share its vote, or it could grant two claims at once.
  os::Task<bool> take_at_most_machines(ClaimMarks claim) {
    os::Host& host = locks_.host_;
    // A replaced disk's id may still be known, but claims go to whoever has its address now.
    std::map<os::Address, const Recorder*> voters;
    for (const auto& [id, recorder] : locks_.index_.fleet().all()) {
      if (recorder.retired) continue;
      const Recorder*& voter = voters[recorder.info.address()];
      if (voter == nullptr || recorder.up()) voter = &recorder;
    }
    std::map<std::string_view, uint64_t> recorders_on;
    for (const auto& [address, recorder] : voters) ++recorders_on[recorder->info.machine()];
    uint64_t all_votes = 0;
    std::map<os::Address, uint64_t> vote_at;
    Calls calls(host.loop);
    for (const auto& [address, recorder] : voters) {
      const uint64_t vote = kVoteOfMachine / recorders_on.at(recorder->info.machine());
      all_votes += vote;
      if (!recorder->up()) continue;
      vote_at[address] = vote;
      sent_.try_emplace(address, claim);
      calls.add(address, protocol::call(host, address, claim, kFreshReportTime));
    }
    for (uint64_t votes = 0; 2 * votes <= all_votes;) {
      auto finished = co_await calls.next();
      if (!finished) co_return true;
      if (finished->outcome && !finished->outcome->granted()) co_return false;
      if (has_answered(finished->outcome)) votes += std::exchange(vote_at.at(finished->key), 0);
    }
    for (const Bytes& mark : claim.marks()) locks_.locked_.at(MarkId(mark)).is_sole = true;
    co_return true;
  }

  MarkLocks& locks_;
  const std::vector<MarkRef>& marks_;
  const Purpose purpose_;
  ClaimMarks blank_;
  std::map<os::Address, ClaimMarks> sent_;  // One for each recorder, since an end names no marks.
  std::set<std::pair<MarkId, os::Address>> grants_;  // By holders.
};

os::Task<> MarkLocks::run_alone(std::vector<MarkRef> marks, Purpose purpose, uint64_t request,
                                os::Task<> change) {
  const os::Time deadline = host_.loop.now() + kRequestTime / 2;
  const auto is_locked = [this](const MarkRef& mark) { return locked_.contains(mark->id); };
  for (protocol::Backoff backoff(kFirstRetry, kPatience); host_.loop.now() < deadline;) {
    if (std::ranges::any_of(marks, is_locked)) {
      co_await unlocked_.wait_until(deadline);
      continue;
    }
    {
      const Lock lock(*this, marks);
      Claims claims(*this, marks, purpose, request);
      if (co_await claims.take()) co_return co_await claims.cover(std::move(change));
    }
    co_await backoff.wait(host_);
  }
  fail(Cause::kUnavailable, "nothing was changed: another change is still under way; try again");
}

}  // namespace tickrec::gateway
