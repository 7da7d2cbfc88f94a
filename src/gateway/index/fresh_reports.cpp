#include "gateway/index/fresh_reports.hpp"

#include <algorithm>

#include "gateway/index/old_disks.hpp"
#include "gateway/index/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// A report is usually right behind the reply, but a whole fleet may be waited for at once.
constexpr auto kFirstPoll = 2ms;
constexpr auto kSlowestPoll = 32ms;

}  // namespace

os::Task<RecorderId> hear_from(os::Host& host, const Index& index, os::Address recorder) {
  const protocol::ReportNow request;
  const auto reply = co_await protocol::call(host, recorder, request, kFreshReportTime);
  const RecorderId id(reply.recorder().id());
  for (os::Duration poll = kFirstPoll;; poll = std::min<os::Duration>(2 * poll, kSlowestPoll)) {
    const Recorder* known = index.fleet().find(id);
    // Tickets count up from a random number, which each boot draws anew.
    if (known != nullptr && known->ticket - reply.ticket() < UINT32_MAX) co_return id;
    co_await os::sleep(host.loop, poll);
  }
}

void FreshReports::ask(const Recorder& recorder) {
  if (!asked_.insert(recorder.id).second) return;
  if (recorder.up()) expected_.insert(recorder.id);
  reports_.add(recorder.id, hear_from(host_, index_, recorder.info.address()));
}

os::Task<bool> FreshReports::take_one(os::Time deadline) {
  auto finished = co_await reports_.next(deadline);
  if (!finished) co_return false;
  expected_.erase(finished->key);
  if (finished->outcome) heard_.insert(*finished->outcome);
  co_return true;
}

os::Task<> FreshReports::ask_about(MarkRef mark) {
  for (const Recorder* holder : mark->holders()) ask(*holder);
  co_await wait_for_stragglers();
  if (holders_heard(*mark) < index_.copies()) co_await ask_all();
}

os::Task<> FreshReports::ask_all() {
  for (const auto& [id, recorder] : index_.fleet().all()) ask(recorder);
  const os::Time start = host_.loop.now();
  while (!is_complete()) {
    const os::Time deadline =
        start + (expected_.empty() ? kPatience : os::Duration(kFreshReportTime));
    if (!co_await take_one(deadline)) break;
  }
}

os::Task<> FreshReports::wait_for_stragglers() {
  const os::Time deadline = host_.loop.now() + kPatience;
  while (!expected_.empty()) {
    if (!co_await take_one(deadline)) break;
  }
}

bool FreshReports::is_missed(const Recorder& recorder) const {
  return !heard_.contains(recorder.id) && !recorder.is_given_up();
}

bool FreshReports::misses_fewer_than(size_t machines) const {
  Spread missed;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (is_missed(recorder)) missed.add(recorder.info);
    if (missed.machines() >= machines) return false;
  }
  return true;
}

bool FreshReports::is_complete() const { return misses_fewer_than(index_.copies()); }

bool FreshReports::is_complete_despite(size_t old_disks) const {
  Spread doubted;
  const auto is_unheard = [this](const Recorder& recorder) { return is_missed(recorder); };
  for (const Recorder* recorder : doubted_recorders(index_.fleet(), is_unheard))
    doubted.add(recorder->info);
  const size_t copies = index_.copies();
  return misses_fewer_than(copies - std::min({old_disks, doubted.machines(), copies - 1}));
}

bool FreshReports::has_heard_all() const {
  return std::ranges::none_of(index_.fleet().all(),
                              [this](const auto& entry) { return is_missed(entry.second); });
}

bool FreshReports::counts_all_copies() const {
  return has_heard_all() && std::ranges::none_of(index_.fleet().all(), [](const auto& entry) {
           return entry.second.failing && !entry.second.is_given_up();
         });
}

bool FreshReports::has_most_that_are_up() const {
  return 2 * heard_.size() > index_.fleet().all().size() - index_.fleet().silent();
}

void FreshReports::require_recent() const {
  if (host_.loop.now() - started_ > kRequestTime / 2)
    fail(Cause::kUnavailable, "nothing was changed: this gateway was held up; try again");
}

FreshReports::Sides FreshReports::sides(std::optional<RecorderId> also) const {
  std::set<std::string_view> all;
  std::set<std::string_view> here;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (recorder.retired && id != also) continue;
    all.insert(recorder.info.machine());
    if (asked_.contains(id) ? heard_.contains(id) : recorder.up())
      here.insert(recorder.info.machine());
  }
  const bool is_forgotten = also && index_.fleet().find(*also) == nullptr;
  return {here.size(), all.size() - here.size() + (is_forgotten ? 1 : 0)};
}

size_t FreshReports::holders_heard(const Mark& mark) const {
  Spread heard;
  for (const Recorder* holder : mark.holders()) {
    if (heard_.contains(holder->id)) heard.add(holder->info);
  }
  return heard.machines();
}

bool FreshReports::has_unheard_holder(const Mark& mark) const {
  for (const KnownHold& hold : mark.holds) {
    for (const Copy& copy : hold.copies) {
      if (!hold.ended && is_missed(*copy.recorder)) return true;
    }
  }
  return false;
}

}  // namespace tickrec::gateway
