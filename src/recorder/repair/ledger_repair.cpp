#include "recorder/repair/ledger_repair.hpp"

#include <algorithm>
#include <set>

#include "protocol/cluster_facts.hpp"
#include "protocol/recent_tombstones.hpp"
#include "protocol/spread.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::Append;
using protocol::RecorderInfo;

constexpr size_t kMarksInPage = 1000;
// So that a large archive leaves most of the time to rooms.
constexpr os::Duration kPagePause = 100ms;

Bytes key_of(const format::Tombstone& tombstone) { return tombstone.mark() + tombstone.hold(); }

template <typename Request>
os::Task<typename Request::Reply> ask(os::Host& host, const os::Address& to,
                                      const Request& request) {
  return protocol::call(host, to, request, protocol::kArchiveAnswerTime, os::Lane::kUpkeep);
}

}  // namespace

void LedgerRepair::forget() {
  answering_ids_.clear();
  due_ = os::kNever;
}

os::Task<> LedgerRepair::attend(os::Duration grace) {
  if (store_.ledger.published().empty() && store_.ledger.old_bytes() == 0) co_return;
  const std::vector<os::Address> known = directory_.staying();
  Recorders others = co_await call_roll(known);
  std::vector<Bytes> ids;
  for (const RecorderInfo& other : others) ids.push_back(other.id());
  if (std::exchange(answering_ids_, ids) != ids) {
    if (!is_pending()) first_change_ = host_.loop.now();
    due_ = std::min(host_.loop.now(), first_change_ + grace) + grace;
  }
  // A few that are cut off together would copy all that they have to each other.
  if (host_.loop.now() < due_ || 2 * (others.size() + 1) < known.size() + 1) co_return;
  const size_t at_roll_call = others.size();
  for (MarkId first; is_pending();) {
    const Archive::Found page = co_await store_.ledger.list(first, last_mark_id(), kMarksInPage);
    co_await copy_tombstones(page, others);
    if (page.next().empty()) break;
    first = MarkId(page.next());
    co_await os::sleep(host_.loop, kPagePause);
  }
  const bool has_handed_all = co_await hand_over_edits();
  // One that missed a call may answer every roll call, and then no change would bring another pass.
  const bool is_done = !is_pending() || (has_handed_all && others.size() == at_roll_call);
  first_change_ = host_.loop.now();
  due_ = is_done ? os::kNever : host_.loop.now() + grace;
}

// Those that could store a record now, in the order given.
os::Task<LedgerRepair::Recorders> LedgerRepair::call_roll(std::vector<os::Address> addresses) {
  const Append nothing;
  os::Group<size_t, Append::Reply> calls(host_.loop);
  for (size_t i = 0; i < addresses.size(); ++i) calls.add(i, ask(host_, addresses[i], nothing));
  Recorders others(addresses.size());
  while (auto answer = co_await calls.next()) {
    if (answer->outcome && !answer->outcome->draining())
      others[answer->key] = answer->outcome->recorder();
  }
  std::erase_if(others, [&](const RecorderInfo& other) {
    return other.id().empty() || other.id() == self_.id();
  });
  co_return others;
}

// Any that has stopped answering is taken out of `others`.
os::Task<> LedgerRepair::copy_tombstones(Archive::Found page, Recorders& others) {
  protocol::ListTombstones question;
  for (const format::Tombstone& tombstone : page.tombstones()) {
    if (question.marks().empty() || *question.marks().rbegin() != tombstone.mark())
      question.add_marks(tombstone.mark());
  }
  if (question.marks().empty()) co_return;
  std::vector<Archive::Found> theirs;
  Recorders asked = std::exchange(others, {});
  for (RecorderInfo& other : asked) {
    auto listed = co_await os::attempt(ask(host_, other.address(), question));
    if (!listed) continue;
    theirs.push_back(std::move(*listed));
    others.push_back(std::move(other));
  }
  for (const auto& [to, records] : plan_copies(page, theirs, others))
    co_await ask(host_, to.first, records);
}

// The holder with the lowest id makes a tombstone's copies. They go to the next on the ring, whose
// rosters have it and each other, so none of them takes its copy for the only one.
LedgerRepair::Copies LedgerRepair::plan_copies(const Archive::Found& page,
                                               const std::vector<Archive::Found>& theirs,
                                               const Recorders& others) const {
  std::map<Bytes, Recorders> holders;
  for (size_t i = 0; i < others.size(); ++i) {
    for (const format::Tombstone& tombstone : theirs[i].tombstones())
      holders[key_of(tombstone)].push_back(others[i]);
  }
  Copies copies;
  for (const format::Tombstone& tombstone : page.tombstones()) {
    const Recorders& with_it = holders[key_of(tombstone)];
    const auto is_before = [&](const RecorderInfo& holder) { return holder.id() < self_.id(); };
    if (std::ranges::any_of(with_it, is_before)) continue;
    protocol::Spread spread(with_it);
    spread.add(self_);
    const HoldId hold = tombstone.hold().empty() ? HoldId() : HoldId(tombstone.hold());
    const bool is_old = !store_.ledger.ends(MarkId(tombstone.mark()), hold);
    for (const RecorderInfo& target : others) {
      if (spread.machines() >= copies_ || spread.has_machine(target)) continue;
      spread.add(target);
      Append& records = copies[{target.address(), is_old}];
      records.set_old(is_old);
      *records.add_tombstones() = tombstone;
    }
  }
  return copies;
}

// From then on they are copied with the mark. False if a holder missed the call.
os::Task<bool> LedgerRepair::hand_over_edits() {
  bool has_handed_all = true;
  const std::vector<MarkId> with_facts = store_.ledger.marks_with_facts();
  for (const MarkId& mark : std::set(with_facts.begin(), with_facts.end())) {
    if (!is_pending()) break;
    if (mark == protocol::kCluster) continue;
    Append edits;
    for (format::Fact& fact : store_.ledger.facts_of(mark)) *edits.add_facts() = std::move(fact);
    const std::vector<os::Address> holders =
        co_await directory_.others_with(protocol::subject_of(mark.hex(), protocol::Subject::MARK));
    for (const os::Address& holder : holders) {
      const auto handed = co_await os::attempt(ask(host_, holder, edits));
      if (!handed && handed.error().cause() == Cause::kUnavailable) has_handed_all = false;
    }
  }
  co_return has_handed_all;
}

}  // namespace tickrec::recorder
