#include "gateway/changes/releaser.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "gateway/changes/store_records.hpp"
#include "gateway/index/fresh_reports.hpp"
#include "gateway/index/timing.hpp"
#include "gateway/query/search.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::MarkFilter;
using protocol::ReleaseMarks;
using protocol::ReleaseMatching;

constexpr int kMarksInRelease = 200'000;

// A short prefix may fit one mark here, and be meant for another that only silent recorders have.
void require_unmistakable(const Index& index, const std::string& hex) {
  constexpr size_t kFewestDigits = 8;
  if (hex.size() >= kFewestDigits || index.fleet().silent() < index.copies()) return;
  fail(Cause::kInvalid, "nothing was released: while recorders cannot be heard, give {} digits",
       kFewestDigits);
}

bool asks_for_missing_copies(const MarkFilter& filter) {
  return !filter.short_without().empty() ||
         (!filter.states().empty() &&
          std::ranges::count(filter.states(), protocol::MarkSummary::HELD) == 0);
}

bool asks_about_edits(const MarkFilter& filter) {
  return !filter.facts().empty() || !filter.text().empty();
}

// Whether it would still match if the unheard recorders spoke.
bool is_sure_match(const Mark& mark, const MarkFilter& filter, const FreshReports& reports,
                   unsigned copies) {
  const size_t heard = reports.holders_heard(mark);
  if (heard < copies && !reports.is_complete()) return false;
  // A note of its loss does not say who had it, so a disk that this gateway never met may.
  if (mark.is_known_only_by_note) return false;
  // Any silent recorder may have been given a copy since it last reported.
  if (asks_for_missing_copies(filter)) return reports.counts_all_copies();
  return heard > 0 || !reports.has_unheard_holder(mark);
}

}  // namespace

os::Task<std::vector<MarkRef>> Releaser::find(const Names& names) {
  if (names.size() > kMarksInRelease) {
    fail(Cause::kInvalid, "a release has up to {} marks", kMarksInRelease);
  }
  std::vector<MarkRef> marks;
  std::set<MarkRef> named;
  for (const std::string& hex : names) {
    require_unmistakable(index_, hex);
    const MarkRef mark = co_await locator_.find_mark(hex);
    if (!named.insert(mark).second) continue;
    marks.push_back(mark);
    if (marks.size() % 256 == 0) co_await os::yield(host_.loop);
  }
  co_return marks;
}

os::Task<ReleaseMarks::Reply> Releaser::release(std::string by, ReleaseMarks request) {
  const std::vector<MarkRef> marks = co_await find(request.marks());
  ReleaseMarks::Reply reply;
  for (const MarkRef& mark : marks) reply.add_marks(mark->id.bytes());
  os::Task<> work = request.dry_run() ? weigh(marks, reply) : store_tombstones(by, marks);
  co_await work;
  co_return reply;
}

os::Task<ReleaseMatching::Reply> Releaser::release(std::string by, ReleaseMatching request) {
  const std::vector<MarkRef> marks = co_await find(request.marks());
  ReleaseMatching::Reply reply;
  const uint64_t nonce = request.nonce() != 0 ? request.nonce() : host_.random();
  co_await locks_.run_alone(marks, MarkLocks::Purpose::kRelease, nonce,
                            release_if_matching(by, marks, request.filter(), reply));
  co_return reply;
}

os::Task<> Releaser::release_if_matching(std::string by, std::vector<MarkRef> marks,
                                         const MarkFilter& filter, ReleaseMatching::Reply& reply) {
  FreshReports reports(host_, index_);
  co_await reports.ask_all();
  co_await reports.wait_for_stragglers();
  reports.require_recent();
  const auto matches = matcher_for(index_, filter, agreed_now(index_.fleet(), host_.loop));
  // A holder may have missed an edit, and so may all who got their copies from it.
  const bool may_miss_edits =
      asks_about_edits(filter) && !reports.is_complete_despite(index_.copies());
  std::vector<MarkRef> chosen;
  for (const MarkRef& mark : marks) {
    const bool is_repeat = mark->release() != nullptr;
    const bool may_be_changing =
        reports.holders_heard(*mark) > 0 && !locks_.claim_on(mark->id).is_sole;
    if (!is_repeat && !matches(*mark)) {
      reply.add_changed(mark->id.bytes());
    } else if (!is_repeat && (may_be_changing || may_miss_edits ||
                              !is_sure_match(*mark, filter, reports, index_.copies()))) {
      reply.add_unconfirmed(mark->id.bytes());
    } else {
      reply.add_released(mark->id.bytes());
      chosen.push_back(mark);
    }
  }
  if (!chosen.empty())
    co_await store_tombstones(by, chosen, locks_.claim_on(chosen.front()->id).until);
}

os::Task<> Releaser::store_tombstones(std::string by, std::vector<MarkRef> marks, os::Time until) {
  protocol::Append records;
  for (const MarkRef& mark : marks) {
    format::Tombstone& tombstone = *records.add_tombstones();
    tombstone.set_mark(mark->id.bytes());
    tombstone.set_by(by);
    tombstone.set_unix_ms(host_.loop.unix_ms());
    // An earlier release may have failed halfway, so it is stored again rather than trusted.
    if (mark->release() != nullptr) tombstone = *mark->release();
  }
  co_await store_records(host_, index_, std::move(records), until);
  for (const MarkRef& mark : marks) log::info("mark released", "mark", mark->id, "by", by);
}

// Only a recorder knows which objects its holds share.
os::Task<> Releaser::weigh(const std::vector<MarkRef>& marks, ReleaseMarks::Reply& reply) {
  std::map<os::Address, protocol::WeighMarks> questions;
  std::set<RecorderId> silent;
  for (const MarkRef& mark : marks) {
    for (const Recorder* holder : mark->holders()) {
      questions[holder->info.address()].add_marks(mark->id.bytes());
    }
    for (const KnownHold& hold : mark->holds) {
      for (const Copy& copy : hold.copies) {
        if (!copy.recorder->up()) silent.insert(copy.recorder->id);
      }
    }
  }
  os::Group<os::Address, protocol::WeighMarks::Reply> calls(host_.loop);
  for (const auto& [address, question] : questions) {
    calls.add(address, protocol::call(host_, address, question, kRequestTime / 2));
  }
  size_t unanswered = 0;
  while (auto finished = co_await calls.next()) {
    if (finished->outcome) {
      reply.set_freed_bytes(reply.freed_bytes() + finished->outcome->bytes());
    } else {
      ++unanswered;
    }
  }
  reply.set_silent_recorders(silent.size() + unanswered);
}

}  // namespace tickrec::gateway
