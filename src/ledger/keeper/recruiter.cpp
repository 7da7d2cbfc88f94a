#include "ledger/keeper/recruiter.hpp"

#include <algorithm>

#include "ledger/rows.hpp"
#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::ledger {
namespace {

using namespace std::chrono_literals;
using protocol::RecorderInfo;
using Standing = Candidate::Standing;

constexpr os::Duration kReviewPeriod = 1s;
// Beside the best, in case those are down, as a whole zone may be.
constexpr size_t kOthersToTry = 16;
constexpr size_t kFewMembers = 100;

}  // namespace

Recruiter::Recruiter(os::Host& host, const Options& options, unsigned copies,
                     const RecorderInfo& self, Replica& replica, const Canvasser& canvasser,
                     os::Time watched_since, os::Signal& ready)
    : host_(host),
      options_(options),
      copies_(copies),
      self_(self),
      replica_(replica),
      canvasser_(canvasser),
      ready_(ready),
      watched_since_(watched_since),
      woken_(host.loop),
      tasks_(host.loop) {
  tasks_.spawn(keep_reviewing());
}

// A review reads every member, so in a large fleet it waits for its time.
void Recruiter::note_members_changed() {
  have_members_changed_ = true;
  if (members_.size() > kFewMembers) return;
  is_review_due_ = true;
  woken_.notify();
}

os::Task<> Recruiter::keep_reviewing() {
  while (!better_seats_) {
    is_review_due_ = false;
    co_await review();
    if (!is_review_due_) co_await woken_.wait_for(kReviewPeriod);
  }
}

os::Task<> Recruiter::review() {
  std::erase_if(unfit_until_,
                [this](const auto& unfit) { return unfit.second < host_.loop.now(); });
  if (std::exchange(have_members_changed_, false)) read_members();
  std::vector<Candidate> candidates = list_candidates();
  if (are_the_keepers(choose_keepers(candidates))) co_return;
  co_await keep_those_that_answer(candidates);
  Seats seats = choose_keepers(candidates);
  if (are_the_keepers(seats)) co_return;
  // Those that are leaving stay while there is nobody to take over.
  if (std::cmp_less(seats.size(), fewest_keepers(copies_))) co_return;

  os::Group<Bytes, bool> recruits(host_.loop);
  for (const RecorderInfo& seat : seats) {
    if (!is_seated(seat)) recruits.add(seat.id(), recruit(seat));
  }
  while (auto finished = co_await recruits.next()) {
    if (finished->outcome && *finished->outcome) continue;
    unfit_until_[finished->key] = host_.loop.now() + options_.keeper_patience;
    is_review_due_ = true;
    co_return;
  }
  const size_t able = std::ranges::count_if(seats, [this](const RecorderInfo& seat) {
    return !is_seated(seat) || canvasser_.last_agreed(seat.id()) + kLoyalty > host_.loop.now();
  });
  if (able < quorum_of(seats.size())) co_return;
  better_seats_ = std::move(seats);
  ready_.notify();
}

void Recruiter::read_members() {
  members_.clear();
  for (const auto& [key, value] :
       Table(replica_.rows()).scan(kMemberRows, end_of(kMemberRows), SIZE_MAX)) {
    MemberRow member;
    if (!member.ParseFromString(value) || !member.joined() || !is_at_work(member)) continue;
    members_.push_back({member.recorder(), Standing::kNew,
                        options_.has_other_duties(member.recorder().address())});
  }
}

std::vector<Candidate> Recruiter::list_candidates() const {
  std::vector<Candidate> candidates;
  for (const Candidate& member : members_) {
    const RecorderInfo& recorder = member.recorder;
    if (is_seated(recorder)) {
      const os::Time heard = std::max(watched_since_, canvasser_.last_agreed(recorder.id()));
      const bool is_silent = heard + options_.keeper_patience < host_.loop.now();
      const bool is_unfit = is_silent || canvasser_.is_too_small(recorder);
      candidates.emplace_back(member).standing =
          is_unfit ? Standing::kSeatedButUnfit : Standing::kSeated;
    } else if (!unfit_until_.contains(recorder.id())) {
      candidates.push_back(member);
    }
  }
  return candidates;
}

// Of those that have no seat, it calls only a few.
os::Task<> Recruiter::keep_those_that_answer(std::vector<Candidate>& candidates) {
  const Seats best = choose_keepers(candidates);
  std::ranges::shuffle(candidates, host_.random);
  os::Group<Bytes, FindLedger::Reply> calls(host_.loop);
  for (const auto& [recorder, standing, has_other_duties] : candidates) {
    const bool is_best = std::ranges::count(best, recorder.id(), &RecorderInfo::id) > 0;
    if (standing == Standing::kNew && (is_best || calls.pending() < kOthersToTry))
      calls.add(recorder.id(),
                protocol::call(host_, recorder.address(), FindLedger(), kAnswerTime));
  }
  std::set<Bytes> answering;
  while (auto finished = co_await calls.next()) {
    if (finished->outcome && finished->outcome->known().recorder().id() == finished->key)
      answering.insert(finished->key);
  }
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return candidate.standing == Standing::kNew && !answering.contains(candidate.recorder.id());
  });
}

os::Task<bool> Recruiter::recruit(RecorderInfo recorder) {
  // At a megabyte a second. One that is slower would not keep up either.
  const os::Time deadline = host_.loop.now() + options_.keeper_patience +
                            std::chrono::microseconds(replica_.rows().bytes());
  Canvass request;
  request.set_kind(Canvass::RECRUIT);
  *request.mutable_sender() = self_;
  while (host_.loop.now() < deadline) {
    *request.mutable_head() = replica_.head();
    const Canvass::Reply reply =
        co_await protocol::call(host_, recorder.address(), request, kSyncTime);
    if (canvasser_.is_too_small(reply.room_bytes()) &&
        replica_.head().keepers().seats_size() >= fewest_keepers(copies_) &&
        seat_of(replica_.head().keepers(), recorder) < 0)
      co_return false;
    if (reply.agreed() || !reply.catching_up()) co_return reply.agreed();
  }
  co_return false;
}

bool Recruiter::is_seated(const RecorderInfo& recorder) const {
  return std::ranges::count(replica_.head().keepers().seats(), recorder.id(), &RecorderInfo::id) >
         0;
}

bool Recruiter::are_the_keepers(const Seats& seats) const {
  const auto bytes = &RecorderInfo::SerializeAsString;
  return std::ranges::equal(seats, replica_.head().keepers().seats(), {}, bytes, bytes);
}

}  // namespace tickrec::ledger
