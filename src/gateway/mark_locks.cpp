#include "gateway/mark_locks.hpp"

#include <algorithm>

#include "gateway/timing.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::ClaimMarks;

constexpr auto kFirstRetry = 10ms;  // About as long as an edit takes.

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

// One attempt to claim marks at their holders. Whatever it got ends with it.
class MarkLocks::Claims {
 public:
  Claims(MarkLocks& locks, const std::vector<MarkRef>& marks, Purpose purpose, uint64_t request)
      : locks_(locks), purpose_(purpose) {
    const uint64_t attempt = locks.host_.random();
    for (const MarkRef& mark : marks) {
      for (const Recorder* holder : mark->holders()) {
        ClaimMarks& claim = by_holder_[holder->info.address()];
        claim.add_marks(mark->id.bytes());
        claim.set_claimant(request);
        claim.set_attempt(attempt);
        claim.set_for_release(purpose == Purpose::kRelease);
        claim.set_time_ms(kRequestTime / 1ms);
      }
    }
  }
  Claims(const Claims&) = delete;
  ~Claims() {
    for (auto& [holder, claim] : by_holder_)
      locks_.endings_.spawn(end_claim(locks_.host_, holder, std::move(claim)));
  }

  // A holder that does not answer is passed over. One that is too old to know the call grants it.
  os::Task<bool> take() {
    os::Host& host = locks_.host_;
    os::Group<os::Address, ClaimMarks::Reply> calls(host.loop);
    for (const auto& [holder, claim] : by_holder_)
      calls.add(holder, protocol::call(host, holder, claim, kFreshReportTime));
    os::Time deadline = os::kNever;
    while (auto finished = co_await calls.next(deadline)) {
      if (!finished->outcome && finished->outcome.error().cause() != Cause::kInvalid) continue;
      if (finished->outcome && !finished->outcome->granted()) co_return false;
      for (const Bytes& mark : by_holder_.at(finished->key).marks())
        locks_.locked_.at(MarkId(mark)).granted = true;
      if (!finished->outcome) continue;
      deadline = std::min(deadline, host.loop.now() + kPatience);
      for (const Bytes& mark : finished->outcome->may_be_released()) {
        if (const auto found = locks_.locked_.find(MarkId(mark)); found != locks_.locked_.end())
          found->second.may_be_released = true;
      }
    }
    co_return true;
  }

  // A release that fails may still have tombstones on their way, so its claims are left to run out.
  os::Task<> cover(os::Task<> change) {
    const os::Outcome<> changed = co_await os::attempt(std::move(change));
    if (!changed && purpose_ == Purpose::kRelease) by_holder_.clear();
    if (!changed) throw Error(changed.error());
    for (auto& [holder, claim] : by_holder_) claim.set_edited(purpose_ == Purpose::kEdit);
  }

 private:
  MarkLocks& locks_;
  const Purpose purpose_;
  std::map<os::Address, ClaimMarks> by_holder_;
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
