#include "protocol/mark_lookup.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "format/compression.hpp"
#include "format/window.hpp"
#include "os/scope.hpp"
#include "protocol/fetcher.hpp"
#include "protocol/lookup/await_vouch.pb.h"
#include "protocol/lookup/vouch.hpp"
#include "protocol/spread.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// A holder that has restarted first has to verify the mark's objects.
constexpr os::Duration kAnswerTime = 3s;
// Once there is a usable answer, the other holders have this long to add to it.
constexpr os::Duration kStragglerTime = 15ms;
// The same where one may have the split points, which save several times as much.
constexpr os::Duration kSplitsTime = 100ms;
// The same where they are enough to have every copy of some other hold.
constexpr os::Duration kOtherHoldsTime = 250ms;
// A holder is silent after twice this.
constexpr os::Duration kTimeToPing = 400ms;
// The ledger is asked once all holders have answered without a lease, or after this long.
constexpr os::Duration kTimeToVouch = 250ms;
// A read waits behind the leader's disk. With no quorum the answer comes at once, unconfirmed, so
// only a ledger that is slow or frozen takes this long.
constexpr os::Duration kLedgerTime = 3s;
// Slow disks also make the keepers lose their leader again and again. So it is asked anew, for
// longer, about a mark that seems to be in the bin.
constexpr os::Duration kLedgerTimeIfBinned = 5s;
constexpr os::Duration kPauseBeforeAskingAgain = 100ms;
// A gateway is in touch with the leader already, and must answer before a peer gives it up.
constexpr os::Duration kLedgerTimeInGateway = 250ms;

bool is_window(const format::Hold& hold) { return format::is_window(hold.purpose()); }
bool is_splits(const format::Hold& hold) { return hold.purpose() == format::Hold::SPLITS; }
bool announces_splits(const format::Hold& hold) { return !hold.split_steps().empty(); }

class MarkLookup {
 public:
  MarkLookup(Seeds& seeds, Findings found, Locating caller)
      : seeds_(seeds),
        host_(seeds.host()),
        caller_(caller),
        found_(std::move(found)),
        mark_(match().id()),
        unasked_(found_.silent()),
        are_silent_named_(std::cmp_greater_equal(found_.named_silent_size(), unasked_)),
        changed_(host_.loop),
        tasks_(host_.loop) {
    TICKREC_ASSERT(found_.matches_size() == 1);
    if (is_survey(found_) && silent_in(found_, seeds.copies()) == 0) silent_ = 0;
  }

  os::Task<LocateMark::Reply> run(os::Task<GetStanding::Reply> standing, OnFound on_found) {
    const os::Time start = host_.loop.now();
    tasks_.spawn(hear_ledger(std::move(standing)));
    for (;;) {
      require_unreleased();
      ask_holders();
      const os::Time now = host_.loop.now();
      const os::Time ledger_deadline = start + time_for_ledger();
      const bool awaits_ledger = (!standing_ || doubts_release()) && now < ledger_deadline;
      LocateMark::Reply reply = gather();
      const bool has_window = !reply.holds().empty();
      const os::Time enough =
          has_window && !awaited_.empty() ? first_answer_ + time_for_stragglers(reply) : now;
      os::Time wake = os::kNever;
      if (has_window && now < enough && (awaits_ledger || silent_ || !is_survey_due(reply))) {
        wake = enough;
      } else if (awaits_ledger) {
        if (has_window && on_found && !is_said_to_be_binned_) std::exchange(on_found, {})(reply);
        wake = ledger_deadline;
      } else if (has_window && (silent_ || !is_survey_due(reply))) {
        co_return reply;
      } else if (silent_) {
        if (pending_ == 0) fail_without_holds();
      } else if (awaited_.empty() && !std::exchange(surveying_, true)) {
        tasks_.spawn(survey());
      }
      co_await changed_.wait_until(wake);
    }
  }

 private:
  const Match& match() const { return found_.matches(0); }
  bool is_confirmed() const { return standing_ && standing_->confirmed(); }

  os::Task<> give_holders_their_turn() {
    const os::Time latest = host_.loop.now() + kTimeToVouch;
    while (pending_ > 0 && host_.loop.now() < latest) co_await changed_.wait_until(latest);
    if (is_confirmed() || answers_.empty() || !is_new() || host_.loop.now() >= latest) co_return;
    AwaitVouch question;
    question.set_mark(mark_.bytes());
    os::Group<bool, AwaitVouch::Reply> asking(host_.loop);
    asking.add(true, call(host_, answers_.front().recorder().address(), question, kAnswerTime,
                          lane_of(caller_)));
    auto finished = co_await asking.next(latest);
    if (finished && finished->outcome) take_vouch(finished->outcome->vouch());
    changed_.notify();
  }

  os::Task<> hear_ledger(os::Task<GetStanding::Reply> standing) {
    if (caller_ == Locating::kCommand) co_await give_holders_their_turn();
    while (!is_confirmed()) {
      os::Outcome<GetStanding::Reply> heard = co_await os::attempt(std::move(standing));
      if (is_confirmed()) co_return;
      standing_ = heard ? std::move(*heard) : GetStanding::Reply();
      is_said_to_be_binned_ = is_said_to_be_binned_ || standing_->has_binned();
      found_.mutable_matches(0)->mutable_tombstones()->MergeFrom(standing_->tombstones());
      changed_.notify();
      while (!doubts_release()) co_await changed_.wait();
      co_await os::sleep(host_.loop, kPauseBeforeAskingAgain);
      standing = seeds_.standing_of(mark_.bytes());
    }
  }

  void take_vouch(const Vouch& vouch) {
    if (caller_ != Locating::kCommand || is_confirmed() ||
        !is_current(vouch, began_unix_ms_, host_.loop.unix_ms()))
      return;
    standing_.emplace().set_confirmed(true);
    *standing_->mutable_windows() = vouch.windows();
    found_.mutable_matches(0)->mutable_tombstones()->MergeFrom(vouch.withdrawals());
  }

  bool doubts_release() const { return is_said_to_be_binned_ && !is_confirmed(); }

  // A purge is for good, but only a quorum can say that a mark is still in the bin.
  void require_unreleased() const {
    if (const format::Tombstone* purge = release_of(match())) {
      fail(Cause::kNotFound,
           "mark {0} was released by {1}; its steps may still be kept: see 'tickrec show {0}'",
           mark_, printable(purge->by()));
    }
    if (is_confirmed() && standing_->has_binned()) {
      fail(Cause::kNotFound,
           "mark {0} was released by {1}; 'tickrec release --undo {0}' brings it back", mark_,
           printable(standing_->binned().by()));
    }
  }

  void ask_holders() {
    for (const os::Address& holder : match().holders()) {
      if (!asked_.insert(holder).second) continue;
      ++pending_;
      awaited_.insert(holder);
      tasks_.spawn(ask(holder));
      if (is_far()) tasks_.spawn(connect_for_fetching(host_, holder));
    }
  }

  bool is_far() const {
    return caller_ == Locating::kCommand && round_trip_to(host_, seeds_.addresses()) > kFar;
  }

  os::Task<ListHolds::Reply> list_holds(os::Address holder) {
    ListHolds question;
    question.set_mark(mark_.bytes());
    question.set_even_if_unsure(true);
    question.set_may_compress(is_far());
    ListHolds::Reply reply = co_await call(host_, holder, question, kAnswerTime, lane_of(caller_));
    if (!reply.compressed().empty()) {
      reply.MergeFrom(format::parse<ListHolds::Reply>(
          format::decompress(reply.compressed(), limits::kMessageBytes), "a reply"));
    }
    co_return reply;
  }

  os::Task<> watch(os::Address holder) {
    co_await until_silent(host_, holder, kTimeToPing);
    awaited_.erase(holder);
    changed_.notify();
  }

  os::Task<> ask(os::Address holder) {
    const os::Time timeout = host_.loop.now() + kAnswerTime;
    os::Scope watching(host_.loop);
    watching.spawn(watch(holder));
    auto answer = co_await os::attempt(list_holds(holder));
    --pending_;
    if (awaited_.erase(holder) > 0 && !answer &&
        (host_.loop.now() >= timeout || is_busy(answer.error())))
      has_slow_holder_ = true;
    if (answer) answered_.insert(holder);
    changed_.notify();
    if (!answer) {
      failed_.push_back(holder);
    } else if (answer->holds().empty() && answer->damaged().empty()) {
      was_dropped_ = true;
    } else {
      answer->mutable_recorder()->set_address(holder);
      take_vouch(answer->vouch());
      is_said_to_be_binned_ = is_said_to_be_binned_ || answer->binned();
      first_answer_ = std::min(first_answer_, host_.loop.now());
      answers_.push_back(std::move(*answer));
    }
  }

  os::Task<> survey() {
    // With no hold, silence ends in a refusal, so it is worth the longer wait.
    const auto time = answers_.empty() ? kSurveyAfterMiss : kSurveyInDoubt;
    os::Outcome<Findings> surveyed = Error(Cause::kUnavailable, "a holder is slow");
    // Rule 39: in a burst every holder is slow, and a survey for each would make that worse.
    if (!has_slow_holder_)
      surveyed = co_await os::attempt(seeds_.survey(subject_of(mark_.hex(), Subject::MARK), time));
    if (surveyed) merge(found_, *surveyed);
    silent_ = silent_in(surveyed ? *surveyed : Findings(), seeds_.copies());
    if (!surveyed || std::cmp_less(surveyed->named_silent_size(), *silent_))
      are_silent_named_ = false;
    if (!answers_.empty()) first_answer_ = host_.loop.now();  // It may have named more holders.
    changed_.notify();
  }

  bool is_new() const { return !std::ranges::all_of(answers_, &ListHolds::Reply::settled); }

  size_t unheard() const {
    return std::max<size_t>(pending_ + failed_.size() + unasked_, silent_.value_or(0));
  }

  // Rule 8: a saved window is on `copies` machines, and in two zones if there are two.
  bool could_unheard_have_a_window() const {
    if (unheard() < seeds_.copies()) return false;
    const auto& silent = found_.named_silent();
    const auto is_silent = [&](const os::Address& holder) {
      return std::ranges::count(silent, holder, &RecorderInfo::address) > 0;
    };
    const size_t silent_holders = std::ranges::count_if(asked_, [&](const os::Address& holder) {
      return !answered_.contains(holder) && is_silent(holder);
    });
    if (!are_silent_named_ || silent_holders < pending_ + failed_.size()) return true;
    Spread spread;
    for (const RecorderInfo& recorder : silent) spread.add(recorder);
    if (spread.machines() < seeds_.copies()) return false;
    const std::string& zone = silent.begin()->zone();
    const auto is_in_another_zone = [&](const ListHolds::Reply& answer) {
      return !answer.recorder().zone().empty() && answer.recorder().zone() != zone;
    };
    return zone.empty() || std::ranges::count(silent, zone, &RecorderInfo::zone) < silent.size() ||
           std::ranges::none_of(answers_, is_in_another_zone);
  }

  std::vector<format::Steps> missing_windows(const LocateMark::Reply& reply) const {
    const auto is_missing = [&](const format::Steps& saved) {
      return std::ranges::none_of(reply.holds(), [&](const format::Hold& hold) {
        const StepRange steps = format::window_of(hold);
        return is_window(hold) && steps.spanning(format::to_range(saved)) == steps;
      });
    };
    std::vector<format::Steps> missing;
    if (standing_)
      std::ranges::copy_if(standing_->windows(), std::back_inserter(missing), is_missing);
    return missing;
  }

  bool lacks_a_saved_window(const LocateMark::Reply& reply) const {
    return !missing_windows(reply).empty();
  }

  bool knows_saved_windows() const { return is_confirmed() && !standing_->windows().empty(); }

  bool may_lack_a_window(const LocateMark::Reply& reply) const {
    return lacks_a_saved_window(reply) || (!knows_saved_windows() && could_unheard_have_a_window());
  }

  os::Duration time_for_ledger() const {
    if (is_said_to_be_binned_) return kLedgerTimeIfBinned;
    return caller_ == Locating::kGateway ? kLedgerTimeInGateway : kLedgerTime;
  }

  os::Duration time_for_stragglers(const LocateMark::Reply& reply) const {
    if (may_lack_a_window(reply)) return kAnswerTime;
    if (pending_ + failed_.size() >= seeds_.copies()) return kOtherHoldsTime;
    const bool lacks_splits = (!is_new() || is_far()) &&
                              std::ranges::any_of(reply.holds(), announces_splits) &&
                              std::ranges::none_of(reply.holds(), is_splits);
    return lacks_splits ? kSplitsTime : kStragglerTime;
  }

  bool is_survey_due(const LocateMark::Reply& reply) const {
    return lacks_a_saved_window(reply) ||
           (caller_ == Locating::kCommand && !knows_saved_windows() && !is_new() &&
            has_unnamed_holders());
  }

  // A new registrar knows only some holders at first, and the others may have a wider window.
  bool has_unnamed_holders() const {
    if (pending_ > 0 || !failed_.empty()) return false;
    std::map<Bytes, unsigned> copies;
    for (const ListHolds::Reply& answer : answers_) {
      for (const format::Hold& hold : answer.holds()) {
        if (is_window(hold)) ++copies[hold.id()];
      }
    }
    return std::ranges::any_of(copies,
                               [&](const auto& entry) { return entry.second < seeds_.copies(); });
  }

  // It leaves out holds that were withdrawn, which a holder may not know. Without a window it has
  // no holds at all.
  LocateMark::Reply gather() const {
    LocateMark::Reply reply;
    const auto add = [&](const format::Hold& hold) {
      if (std::ranges::count(reply.holds(), hold.id(), &format::Hold::id) == 0 &&
          std::ranges::count(match().tombstones(), hold.id(), &format::Tombstone::hold) == 0)
        *reply.add_holds() = hold;
    };
    for (const ListHolds::Reply& answer : answers_) std::ranges::for_each(answer.holds(), add);
    // Copies that are damaged in different places may add up to a whole one.
    for (const ListHolds::Reply& answer : answers_) std::ranges::for_each(answer.damaged(), add);
    if (std::ranges::none_of(reply.holds(), is_window)) return {};

    for (const ListHolds::Reply& answer : answers_) {
      *reply.add_holders() = answer.recorder();
      if (std::ranges::any_of(answer.holds(), is_splits))
        reply.mutable_holders()->SwapElements(0, reply.holders_size() - 1);
    }
    for (const os::Address& holder : asked_) {
      if (std::ranges::count(reply.holders(), holder, &RecorderInfo::address) == 0 &&
          std::ranges::count(failed_, holder) == 0)
        reply.add_holders()->set_address(holder);
    }
    reply.set_settled(!is_new());
    reply.set_confirmed(is_confirmed());
    if (may_lack_a_window(reply)) reply.set_unheard(unheard());
    for (const format::Steps& steps : missing_windows(reply)) *reply.add_missing_windows() = steps;
    return reply;
  }

  [[noreturn]] void fail_without_holds() const {
    if (*silent_ > 0 || !failed_.empty()) {
      fail(Cause::kUnavailable,
           "mark {} is unreachable: none of its holders answers; see 'tickrec status'", mark_);
    }
    if (match().tombstones().empty() && !was_dropped_)
      fail(Cause::kDamaged, "mark {} is lost: no recorder has a copy any more", mark_);
    // It was withdrawn, released or moved after the survey had passed.
    fail(Cause::kUnavailable, "mark {} is no longer where it was; try again", mark_);
  }

  Seeds& seeds_;
  os::Host& host_;
  const Locating caller_;
  Findings found_;
  const MarkId mark_;
  const int64_t began_unix_ms_ = host_.loop.unix_ms();
  const unsigned unasked_;  // Silent recorders that may be holders too.
  bool are_silent_named_;   // `found_` names all of those, and all that a survey has missed.
  std::optional<GetStanding::Reply> standing_;
  bool was_dropped_ = false;           // By a recorder that was named as a holder.
  bool is_said_to_be_binned_ = false;  // By a holder or a keeper, which may have missed an undo.
  bool surveying_ = false;
  std::optional<unsigned> silent_;  // Set once everybody has been asked.
  std::set<os::Address> asked_;
  std::set<os::Address> answered_;
  size_t pending_ = 0;
  std::set<os::Address> awaited_;  // Those of them that have not fallen silent.
  bool has_slow_holder_ = false;
  os::Time first_answer_ = os::kNever;
  std::vector<os::Address> failed_;
  std::vector<ListHolds::Reply> answers_;  // Those that have some of the mark, fastest first.
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace

os::Task<LocateMark::Reply> look_up_mark(Seeds& seeds, Findings found,
                                         os::Task<GetStanding::Reply> standing, Locating caller,
                                         OnFound on_found) {
  MarkLookup lookup(seeds, std::move(found), caller);
  co_return co_await lookup.run(std::move(standing), std::move(on_found));
}

}  // namespace tickrec::protocol
