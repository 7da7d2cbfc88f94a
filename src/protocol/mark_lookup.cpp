#include "protocol/mark_lookup.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "base/text.hpp"
#include "os/scope.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// A holder that has restarted first has to verify the mark's objects.
constexpr os::Duration kAnswerTime = 3s;
// Once there is a usable answer, the other holders have this long to add to it.
constexpr os::Duration kStragglerTime = 15ms;
// The same where they may have something else, such as a wider window, or the mark's release.
constexpr os::Duration kWitnessTime = 250ms;
// In a burst of new marks every holder is slow, and a survey for each would make that worse.
constexpr os::Duration kCrowdedTime = 1s;

bool is_window(const format::Hold& hold) { return format::is_window(hold.purpose()); }

class MarkLookup {
 public:
  MarkLookup(Seeds& seeds, Findings found, Locating caller)
      : seeds_(seeds),
        host_(seeds.host()),
        caller_(caller),
        found_(std::move(found)),
        mark_(match().id()),
        unasked_(found_.silent()),
        doubted_(match().doubted()),
        changed_(host_.loop),
        tasks_(host_.loop) {
    TICKREC_ASSERT(found_.matches_size() == 1);
    if (is_survey(found_) && silent_in(found_, seeds.copies()) == 0) count_silence(found_);
  }

  os::Task<LocateMark::Reply> run() {
    const os::Time start = host_.loop.now();
    for (;;) {
      if (const format::Tombstone* release = release_of(match())) fail_released(*release);
      ask_holders();
      const os::Time now = host_.loop.now();
      LocateMark::Reply reply = gather();
      os::Time wake = os::kNever;
      if (!reply.holds().empty() && may_open() && !is_survey_due()) {
        wake = first_answer_ + time_for_stragglers();
        if (pending_ == 0 || now >= wake) co_return reply;
      } else if (silent_) {
        if (pending_ == 0 && reply.holds().empty()) fail_without_holds();
        if (pending_ == 0) fail_in_doubt(*std::ranges::find_if(reply.holds(), is_window));
      } else if (!surveying_) {
        wake = start + (answers_.empty() || is_new() ? kCrowdedTime : kWitnessTime);
        surveying_ = doubted_ || pending_ == 0 || now >= wake;
        if (surveying_) tasks_.spawn(survey());
        if (surveying_) wake = os::kNever;
      }
      co_await changed_.wait_until(wake);
    }
  }

 private:
  const Match& match() const { return found_.matches(0); }

  void ask_holders() {
    for (const os::Address& holder : match().holders()) {
      if (!asked_.insert(holder).second) continue;
      ++pending_;
      tasks_.spawn(ask(holder));
    }
  }

  os::Task<> ask(os::Address holder) {
    ListHolds question;
    question.set_mark(mark_.bytes());
    question.set_even_if_unsure(true);
    auto answer =
        co_await os::attempt(call(host_, holder, question, kAnswerTime, lane_of(caller_)));
    --pending_;
    changed_.notify();
    if (!answer) {
      failed_.push_back(holder);
    } else if (answer->holds().empty() && answer->damaged().empty()) {
      doubted_ = true;  // It has lately dropped the mark, and may have the reason.
    } else {
      RecorderInfo& info = *answer->mutable_recorder();
      info.set_address(holder);
      // An older recorder does not say where it is.
      if (!answer->unsure()) witnesses_.insert(info.machine().empty() ? holder : info.machine());
      first_answer_ = std::min(first_answer_, host_.loop.now());
      answers_.push_back(std::move(*answer));
    }
  }

  os::Task<> survey() {
    // With no witness, silence ends in a refusal, so it is worth the longer wait.
    const auto time = witnesses_.empty() ? kSurveyAfterMiss : kSurveyInDoubt;
    auto surveyed =
        co_await os::attempt(seeds_.survey(subject_of(mark_.hex(), Subject::MARK), time));
    if (surveyed) merge(found_, *surveyed);
    count_silence(surveyed ? *surveyed : Findings());
    changed_.notify();
  }

  void count_silence(const Findings& survey) {
    silent_ = silent_in(survey, seeds_.copies());
    could_miss_release_ = could_hide_release(survey, seeds_.copies());
    could_miss_wide_release_ = could_hide_wide_release(survey, seeds_.copies());
  }

  bool is_new() const { return !std::ranges::all_of(answers_, &ListHolds::Reply::settled); }

  size_t unheard() const {
    return std::max<size_t>(pending_ + failed_.size() + unasked_, silent_.value_or(0));
  }
  bool may_lack_a_hold() const { return unheard() >= seeds_.copies(); }

  os::Duration time_for_stragglers() const {
    if (may_lack_a_hold()) return kCrowdedTime;
    return asked_.size() <= seeds_.copies() ? kStragglerTime : kWitnessTime;
  }

  bool is_vouched_for() const {
    if (caller_ == Locating::kGateway && !doubted_) return true;
    const unsigned copies = seeds_.copies();
    const bool most_will_do = is_new() && asked_.size() >= copies;
    return !doubted_ && witnesses_.size() >= (most_will_do ? copies / 2 + 1 : copies);
  }

  // The registrars keep word of a release only in memory. That covers the seconds in which a mark
  // is new, or its holders have yet to miss their gateways.
  bool is_survey_due() const {
    return caller_ == Locating::kCommand && !silent_ && !is_new() &&
           (std::ranges::all_of(answers_, &ListHolds::Reply::unattended) || has_unnamed_holders());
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

  // A witness has kept every tombstone that it was sent, and among `copies` holders so has one. So
  // if the mark was released, a holder missed that, and more machines were told.
  bool may_open() const {
    std::set<std::string_view> machines;
    for (const ListHolds::Reply& answer : answers_) {
      // Follow-ups may come even after a release, to machines that were never told of it.
      if (std::ranges::any_of(answer.holds(), is_window) ||
          std::ranges::any_of(answer.damaged(), is_window))
        machines.insert(answer.recorder().machine());
    }
    const bool would_know = !witnesses_.empty() || machines.size() >= seeds_.copies();
    return is_vouched_for() || !could_miss_release_ || (would_know && !could_miss_wide_release_);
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

    for (const ListHolds::Reply& answer : answers_) *reply.add_holders() = answer.recorder();
    for (const os::Address& holder : asked_) {
      if (std::ranges::count(reply.holders(), holder, &RecorderInfo::address) == 0 &&
          std::ranges::count(failed_, holder) == 0)
        reply.add_holders()->set_address(holder);
    }
    reply.set_settled(!is_new());
    if (may_lack_a_hold()) reply.set_unheard(unheard());
    return reply;
  }

  [[noreturn]] void fail_in_doubt(const format::Hold& window) const {
    const StepRange steps = format::to_range(window.steps());
    fail(Cause::kUnavailable,
         "mark {} may have been released: {} of the recorders cannot be heard, and those that can "
         "may have missed that; see 'tickrec status'. Its steps can be re-run "
         "meanwhile: tickrec rerun {} --from {} --to {}",
         mark_, *silent_, to_hex(window.session().id()), steps.first, steps.last);
  }

  [[noreturn]] void fail_without_holds() const {
    if (*silent_ > 0 || !failed_.empty()) {
      fail(Cause::kUnavailable,
           "mark {} is unreachable: none of its holders answers; see 'tickrec status'", mark_);
    }
    if (match().tombstones().empty() && !doubted_)
      fail(Cause::kDamaged, "mark {} is lost: no recorder has a copy any more", mark_);
    // It was withdrawn, released or moved after the survey had passed.
    fail(Cause::kUnavailable, "mark {} is no longer where it was; try again", mark_);
  }

  Seeds& seeds_;
  os::Host& host_;
  const Locating caller_;
  Findings found_;
  const MarkId mark_;
  const unsigned unasked_;  // Silent recorders that may be holders too.
  bool doubted_;
  bool surveying_ = false;
  std::optional<unsigned> silent_;  // Set once everybody has been asked.
  bool could_miss_release_ = true;
  bool could_miss_wide_release_ = true;
  std::set<os::Address> asked_;
  size_t pending_ = 0;
  os::Time first_answer_ = os::kNever;
  std::vector<os::Address> failed_;
  std::vector<ListHolds::Reply> answers_;  // Those that have some of the mark, fastest first.
  std::set<std::string> witnesses_;        // The machines of those that are not unsure.
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace

os::Task<LocateMark::Reply> look_up_mark(Seeds& seeds, Findings found, Locating caller) {
  MarkLookup lookup(seeds, std::move(found), caller);
  co_return co_await lookup.run();
}

void fail_released(const format::Tombstone& release) {
  fail(Cause::kNotFound,
       "mark {0} was released by {1}; its steps may still be kept: see 'tickrec show {0}'",
       MarkId(release.mark()), printable(release.by()));
}

}  // namespace tickrec::protocol
