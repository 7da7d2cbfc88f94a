#include "recorder/repair/bin_thinner.hpp"

#include "base/log.hpp"
#include "protocol/findings.hpp"
#include "protocol/spread.hpp"
#include "recorder/repair/leaving.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// A press may be waiting.
constexpr os::Duration kPatience = 1s;
constexpr os::Duration kConfirmTime = 500ms;
// The holders of a new copy lack room at the same moment, and none confirms a copy that is leaving.
constexpr uint64_t kMostStaggerMs = 20;
// After a round that found nothing to give up.
constexpr os::Duration kRest = 1s;
// A release may be undone while there is no room to copy its marks again. Only a room that would
// otherwise lose its log or its press may leave fewer.
constexpr unsigned kLeastCopies = 2;
constexpr size_t kMarksInRound = 256;
constexpr size_t kMarksAtOnce = 16;

}  // namespace

BinThinner::BinThinner(os::Host& host, Store& store, const protocol::RecorderInfo& self,
                       Directory& directory, unsigned copies)
    : host_(host),
      store_(store),
      self_(self),
      directory_(directory),
      copies_(copies),
      rounds_(host.loop),
      tasks_(host.loop) {
  store.thin_bin = std::bind_front(&BinThinner::await_room, this);
  tasks_.spawn(run());
}

os::Task<> BinThinner::await_room(uint64_t bytes, bool is_for_room) {
  if (host_.loop.now() < rests_until_) co_return;
  has_room_waiting_ = has_room_waiting_ || is_for_room;
  const uint64_t bin_bytes = store_.holds.outside_share_bytes();
  co_await rounds_.await(bin_bytes - std::min(bin_bytes, bytes), host_.loop.now() + kPatience);
}

os::Task<> BinThinner::run() {
  for (;;) {
    const uint64_t level_bytes = (co_await rounds_.begin()).value_or(UINT64_MAX);
    const unsigned least_copies = std::exchange(has_room_waiting_, false) ? 1 : kLeastCopies;
    co_await os::sleep(host_.loop, 1ms * static_cast<int64_t>(host_.random.below(kMostStaggerMs)));
    uint64_t before_bytes = UINT64_MAX;
    while (store_.holds.outside_share_bytes() > level_bytes) {
      if (store_.holds.outside_share_bytes() >= before_bytes) {
        rests_until_ = host_.loop.now() + kRest;
        break;
      }
      before_bytes = store_.holds.outside_share_bytes();
      co_await thin_to(level_bytes, least_copies);
    }
    rounds_.end();
  }
}

os::Task<> BinThinner::thin_to(uint64_t level_bytes, unsigned least_copies) {
  std::vector<Candidate> candidates = draw_candidates();
  size_t looked_up = 0;
  for (size_t copies_left = std::max(copies_, least_copies + 1) - 1; copies_left >= least_copies;
       --copies_left) {
    for (size_t i = 0; i < candidates.size(); ++i) {
      if (store_.holds.outside_share_bytes() <= level_bytes) co_return;
      if (i == looked_up) {
        looked_up = std::min(i + kMarksAtOnce, candidates.size());
        co_await find_others(std::span(candidates).subspan(i, looked_up - i));
      }
      if (candidates[i].others.size() >= copies_left) co_await give_up(candidates[i], copies_left);
    }
  }
}

// Whole sessions, in a random order: a mark frees little while others share its checkpoint.
std::vector<BinThinner::Candidate> BinThinner::draw_candidates() const {
  std::map<SessionId, std::vector<MarkId>> by_session;
  for (const auto& [mark, version] : store_.holds.bin())
    by_session[store_.holds.session_of(mark).value()].push_back(mark);
  std::vector<const std::vector<MarkId>*> sessions;
  sessions.reserve(by_session.size());
  for (const auto& [session, marks] : by_session) sessions.push_back(&marks);
  std::ranges::shuffle(sessions, host_.random);
  std::vector<Candidate> candidates;
  for (size_t i = 0; i < sessions.size() && candidates.size() < kMarksInRound; ++i) {
    for (const MarkId& mark : *sessions[i]) candidates.push_back({mark});
  }
  return candidates;
}

os::Task<> BinThinner::find_others(std::span<Candidate> candidates) {
  os::Group<Candidate*, std::vector<os::Address>> finds(host_.loop);
  for (Candidate& candidate : candidates) {
    finds.add(&candidate, directory_.others_with(
                              protocol::subject_of(candidate.mark.hex(), protocol::Subject::MARK)));
  }
  while (auto found = co_await finds.next()) {
    if (found->outcome) found->key->others = std::move(*found->outcome);
  }
}

// A mark's holds need not all be on the same recorders.
os::Task<> BinThinner::give_up(const Candidate& candidate, size_t copies_left) {
  const os::Outcome<Pager::Use> use = co_await os::attempt(store_.pager.use(candidate.mark));
  os::Group<HoldId> holds(host_.loop);
  for (const HoldId& id : store_.holds.of_mark(candidate.mark))
    holds.add(id, give_up(id, candidate, copies_left));
  while (holds.pending() > 0) co_await holds.next();
}

os::Task<> BinThinner::give_up(HoldId id, const Candidate& candidate, size_t copies_left) {
  const Copy* copy = store_.holds.find(id);
  if (copy == nullptr || copy->reserved() || copy->is_unshared() || copy->leaving_nonce ||
      !store_.holds.is_binned(candidate.mark))
    co_return;
  Leaving leaving(host_, store_.holds, std::vector(1, id));
  const Leaving::Answers answers = co_await leaving.ask(candidate.others, kConfirmTime);
  protocol::Spread others;
  for (const protocol::RecorderInfo& keeper : answers.confirmed_by) {
    if (keeper.id() != self_.id()) others.add(keeper);
  }
  if (others.machines() < copies_left || answers.is_live_somewhere ||
      !store_.holds.is_binned(candidate.mark))
    co_return;
  leaving.drop();
  log::debug("gave up a copy of a released mark", "mark", candidate.mark, "hold", id);
}

}  // namespace tickrec::recorder
