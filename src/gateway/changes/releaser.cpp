#include "gateway/changes/releaser.hpp"

#include <algorithm>
#include <ranges>

#include "base/log.hpp"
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
using protocol::RestoreMarks;

constexpr int kMarksInRelease = 200'000;
constexpr size_t kMarksInChange = 2000;

// A short prefix may fit one mark here, and be meant for another that only silent recorders have.
void require_unmistakable(const Index& index, const std::string& hex) {
  constexpr size_t kFewestDigits = 8;
  if (hex.size() >= kFewestDigits || index.fleet().silent() < index.copies()) return;
  fail(Cause::kInvalid, "nothing was released: while recorders cannot be heard, give {} digits",
       kFewestDigits);
}

bool asks_for_missing_copies(const MarkFilter& filter) {
  using protocol::MarkSummary;
  const auto names = [&](MarkSummary::State state) {
    return std::ranges::count(filter.states(), state) > 0;
  };
  // A silent recorder's copy would put a mark in a state that comes earlier here.
  bool has_left_one_out = false;
  for (const auto state :
       {MarkSummary::HELD, MarkSummary::SHORT, MarkSummary::UNREACHABLE, MarkSummary::LOST}) {
    if (names(state) && has_left_one_out) return true;
    has_left_one_out = has_left_one_out || !names(state);
  }
  return !filter.short_without().empty();
}

void log_each(const char* event, const google::protobuf::RepeatedPtrField<Bytes>& marks,
              const protocol::Caller& caller) {
  for (const Bytes& mark : marks) log::info(event, "mark", MarkId(mark), "by", caller.name);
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

template <typename Request>
os::Task<Releaser::Order> Releaser::order_for(Receipt receipt, const Request& request) {
  co_await proposer_.prepare_for_marks();
  SeenVersion seen = proposer_.seen_by(receipt, version_in(request));
  Order order{.caller = receipt.caller, .nonce = request.nonce()};
  order.change.set_seen(request.version());
  order.marks = co_await find(request.marks());
  for (const MarkRef& mark : order.marks) {
    if (mark->standing) seen.consider(mark->standing->version, mark->standing->version_time_ms);
  }
  order.seen = seen.version();
  co_await enroller_.introduce(order.marks);
  co_return order;
}

os::Task<Releaser::Left> Releaser::carry_out(Order order) {
  Left left;
  std::set<os::Address> holders;
  protocol::CatchUp news;
  for (size_t first = 0; first < order.marks.size(); first += kMarksInChange) {
    const auto marks = order.marks | std::views::drop(first) | std::views::take(kMarksInChange);
    ledger::Change change = order.change;
    for (const MarkRef& mark : marks) {
      change.has_release() ? change.mutable_release()->add_marks(mark->id.bytes())
                           : change.mutable_restore()->add_marks(mark->id.bytes());
      for (const Recorder* holder : mark->holders()) holders.insert(holder->info.address());
    }
    proposer_.sign(change, order.caller, order.nonce);
    change.set_seen(order.seen);
    for (const uint32_t state : order.chosen_states)
      change.mutable_release()->add_chosen_states(state);
    for (size_t place = 0; place < marks.size(); ++place) {
      if (order.ruled_out.contains(marks[place]->id))
        change.mutable_release()->add_ruled_out(place);
      if (order.unconfirmed.contains(marks[place]->id))
        change.mutable_release()->add_unconfirmed(place);
    }
    const ledger::Answer answer = co_await proposer_.propose(std::move(change));
    for (const uint32_t place : answer.changed())
      left.changed.insert(order.marks.at(first + place)->id);
    for (const uint32_t place : answer.purged())
      left.purged.insert(order.marks.at(first + place)->id);
    for (const uint32_t place : answer.unconfirmed())
      left.unconfirmed.insert(order.marks.at(first + place)->id);
    news.set_entry(std::max(news.entry(), answer.version()));
  }
  // So that the next F8 finds the room that a release has made.
  co_await have_catch_up(host_, holders, news, kPatience);
  co_return left;
}

os::Task<ReleaseMarks::Reply> Releaser::release(Receipt receipt, ReleaseMarks request) {
  if (request.dry_run()) co_return co_await weigh(request.marks());
  Order order = co_await order_for(receipt, request);
  order.change.mutable_release()->set_purge(request.purge());
  const Left left = co_await carry_out(order);
  ReleaseMarks::Reply reply;
  for (const MarkRef& mark : order.marks)
    *(left.changed.contains(mark->id) ? reply.add_changed() : reply.add_marks()) = mark->id.bytes();
  log_each("mark released", reply.marks(), receipt.caller);
  co_return reply;
}

os::Task<ReleaseMatching::Reply> Releaser::release(Receipt receipt, ReleaseMatching request) {
  MarkFilter& filter = *request.mutable_filter();
  filter.set_sure_of_age(!request.by_date());
  Order order = co_await order_for(receipt, request);
  bool has_all_copies = true;
  if (asks_for_missing_copies(filter)) has_all_copies = co_await count_all_copies();

  // The filter is judged as of one version, and the ledger keeps any mark that has changed since.
  const LedgerFeed& feed = proposer_.feed();
  if (!feed.is_loaded())
    fail(Cause::kUnavailable, "nothing was changed: this gateway is reading the ledger anew");
  const auto matches = matcher_for(index_, filter, {host_.loop.now(), feed.clock()});
  for (const MarkRef& mark : order.marks) {
    const bool was_restored = mark->standing && mark->standing->restored_version > order.seen;
    const bool is_chosen = !was_restored && matches(*mark);
    // The ledger does not say who had it, so a disk that this gateway never met may.
    const bool is_sure = has_all_copies && (!mark->is_abridged || mark->is_binned());
    if (!is_chosen || !is_sure) order.ruled_out.insert(mark->id);
    if (is_chosen && !is_sure) order.unconfirmed.insert(mark->id);
  }
  order.seen = feed.version();
  order.chosen_states = {filter.states().begin(), filter.states().end()};
  order.change.mutable_release()->set_purge(request.purge());
  order.change.mutable_release()->set_heeds_proofs(filter.facts().contains("proof"));

  const Left left = co_await carry_out(order);
  ReleaseMatching::Reply reply;
  for (const MarkRef& mark : order.marks) {
    if (!left.changed.contains(mark->id)) {
      reply.add_released(mark->id.bytes());
    } else {
      *(left.unconfirmed.contains(mark->id) ? reply.add_unconfirmed() : reply.add_changed()) =
          mark->id.bytes();
    }
  }
  log_each("mark released", reply.released(), receipt.caller);
  co_return reply;
}

os::Task<RestoreMarks::Reply> Releaser::restore(Receipt receipt, RestoreMarks request) {
  Order order = co_await order_for(receipt, request);
  order.change.mutable_restore();
  const Left left = co_await carry_out(order);
  RestoreMarks::Reply reply;
  for (const MarkRef& mark : order.marks) {
    if (left.purged.contains(mark->id)) {
      reply.add_purged(mark->id.bytes());
    } else {
      *(left.changed.contains(mark->id) ? reply.add_changed() : reply.add_restored()) =
          mark->id.bytes();
    }
  }
  log_each("mark restored", reply.restored(), receipt.caller);
  co_return reply;
}

// The ledger does not say where copies are. Any recorder may have been given one since it last
// reported, and a disk that fails may yet come back.
os::Task<bool> Releaser::count_all_copies() {
  std::set<os::Address> recorders;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (recorder.is_given_up()) continue;
    if (!recorder.up()) co_return false;
    recorders.insert(recorder.info.address());
  }
  const size_t heard = co_await hear_from(host_, index_, recorders, kFreshReportTime);
  co_return heard == recorders.size();
}

// Only a recorder knows which objects its holds share.
os::Task<ReleaseMarks::Reply> Releaser::weigh(const Names& names) {
  const std::vector<MarkRef> marks = co_await find(names);
  ReleaseMarks::Reply reply;
  std::map<os::Address, protocol::WeighMarks> questions;
  std::set<RecorderId> silent;
  for (const MarkRef& mark : marks) {
    reply.add_marks(mark->id.bytes());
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
  co_return reply;
}

}  // namespace tickrec::gateway
