#include "simulation/ledger_tap.hpp"

#include "ledger/rows.hpp"
#include "protocol/rpc.hpp"
#include "simulation/autopsy.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using ledger::Canvass;

constexpr uint64_t kVotesToAnAutopsy = 23;
constexpr os::Duration kTimeToPurge = 1min;

}  // namespace

// A recorder's word is not enough. A new hold must have been offered to it, on which it has not yet
// had the time and the answer to act.
void LedgerTap::judge_early_purge(const Call& call, const ledger::PurgeEarly& early) {
  const auto offer = new_hold_offered_.find(call.from);
  if (offer == new_hold_offered_.end()) return;
  const auto answer = purge_answered_.find(call.from);
  if (answer != purge_answered_.end() && answer->second > offer->second + kTimeToPurge) return;
  for (const Bytes& mark : early.marks()) crowded_out_.emplace(mark);
}

void LedgerTap::on_reply(const Call& call, const ledger::Submit& request) {
  const auto change = format::parse<ledger::Change>(request.change(), "it");
  const auto is_purged = [this](const Bytes& mark) { return purged_.contains(MarkId(mark)); };
  if (std::ranges::any_of(change.purge_early().marks(), is_purged))
    purge_answered_[call.from] = call.sent;
}

void LedgerTap::on_request(const Call& call) {
  if (const auto keep = protocol::request_in<protocol::Keep>(call.payload);
      keep && !keep->repair()) {
    if (const auto to = studio_.recorder_options.find(call.to);
        to != studio_.recorder_options.end())
      new_hold_offered_[to->second.machine] = studio_.universe.now();
  }
  if (const auto submit = protocol::request_in<ledger::Submit>(call.payload)) {
    given_up_.insert(submit->given_up().begin(), submit->given_up().end());
    const auto change = format::parse<ledger::Change>(submit->change(), "it");
    if (change.has_purge_early()) judge_early_purge(call, change.purge_early());
    referee_.require(!change.has_purge_early() || !studio_.is_clone(call.from),
                     "rule 30: {}, a copy of another server, asks for a purge", call.from);
  }
  const auto canvass = protocol::request_in<Canvass>(call.payload);
  if (!canvass) return;
  referee_.require(!studio_.is_clone(call.from),
                   "rule 30: {}, a copy of another server, would lead", call.from);
  check_chosen(canvass->head());
  if (canvass->kind() != Canvass::ACCEPT) return;
  referee_.leader = canvass->sender().address();
  const auto [proposal, is_new] = proposals_.try_emplace(
      canvass->entry().head().hash(), canvass->entry(), canvass->head().keepers(), call.sent);
  proposal->second.accepted_on.insert(Studio::first_name_of(call.from));
  if (is_new) check_proposal(proposal->second, canvass->head());
}

void LedgerTap::on_reply(const Call& call, const Canvass& request, const Canvass::Reply& reply) {
  if (!reply.agreed()) return;
  const std::string& machine = studio_.recorder_at(call.to).machine;
  referee_.require(!studio_.is_clone(machine), "rule 30: {}, a copy of another server, voted",
                   call.to);
  if (request.kind() == Canvass::ACCEPT)
    proposals_.at(request.entry().head().hash()).accepted_on.insert(Studio::first_name_of(machine));
  const bool binds = request.kind() == Canvass::ACCEPT || request.kind() == Canvass::PREPARE;
  if (binds && ++votes_ % kVotesToAnAutopsy == 0) check_durable(call.to, request);
}

void LedgerTap::check_durable(const os::Address& keeper, const Canvass& request) {
  if (referee_.has_hidden_rot(keeper)) return;
  const recorder::RecorderOptions& options = studio_.recorder_at(keeper);
  const LedgerRemains remains =
      ledger_autopsy(studio_.universe.storage(options.machine).durable_copy(), options);
  const uint64_t entry = request.head().clock().entry();
  const bool has_moved_on =
      remains.head.clock().entry() > entry ||
      remains.head.keepers().lineage().origin() != request.head().keepers().lineage().origin();
  if (has_moved_on && remains.head.has_clock()) return;
  referee_.reach("a vote was found on its disk");
  referee_.require(
      remains.is_whole && remains.head.hash() == request.head().hash() &&
          remains.promise.round() >= request.ballot().round() &&
          (request.kind() == Canvass::PREPARE || remains.has_vote),
      "rule 26: {} voted on entry {}, but its disk lacks that vote or what came before", keeper,
      entry + 1);
}

void LedgerTap::check_chosen(const ledger::Head& head) {
  const ledger::Lineage& lineage = head.keepers().lineage();
  const auto [chosen, is_new] =
      chosen_.try_emplace({lineage.origin(), lineage.rebuild(), head.clock().entry()}, head.hash());
  referee_.require(chosen->second == head.hash(), "rule 26: two entries were chosen as number {}",
                   head.clock().entry());
  const auto proposal = proposals_.find(head.hash());
  if (!is_new || proposal == proposals_.end()) return;
  check_quorum(proposal->second);
  for (const protocol::LedgerRow& row : proposal->second.entry.rows()) {
    if (row.key().starts_with(ledger::kPurgeRows)) purged_.insert(ledger::mark_in(row.key()));
    if (row.key().starts_with(ledger::kAdmissionRows) && !referee_.set_up_is_over)
      referee_.admitted_in_set_up.insert(row.key().substr(ledger::kAdmissionRows.size()));
  }
  if (head.keepers().in_use()) referee_.set_up_is_over = true;
  if (head.keepers().since() == head.clock().entry()) referee_.reach("the keepers changed");
}

// A keeper that an operator has given up counts as an empty disk, of which two do no harm.
void LedgerTap::check_quorum(const Proposal& proposal) {
  int accepted = 0;
  int given_up = 0;
  for (const protocol::RecorderInfo& seat : proposal.voters.seats()) {
    if (proposal.accepted_on.contains(Studio::first_name_of(seat.machine()))) {
      ++accepted;
    } else if (given_up_.contains(seat.id())) {
      ++given_up;
    }
  }
  const int keepers = proposal.voters.seats_size();
  const int shared = 2 * (accepted + std::min(given_up, 2)) - keepers;
  referee_.require(shared >= std::min(keepers, 3) && 2 * accepted > keepers,
                   "rule 26: entry {} was chosen by only {} of {} keepers",
                   proposal.entry.head().clock().entry(), accepted, keepers);
}

const LedgerTap::Proposal* LedgerTap::before(const Proposal& proposal) const {
  const auto found = proposals_.find(proposal.entry.head().previous());
  return found == proposals_.end() ? nullptr : &found->second;
}

void LedgerTap::check_proposal(const Proposal& proposal, const ledger::Head& previous) {
  const ledger::Head& head = proposal.entry.head();
  const uint64_t number = head.clock().entry();
  referee_.require(head.previous() == previous.hash() && number == previous.clock().entry() + 1,
                   "rule 25: entry {} does not follow the one before", number);
  std::set<std::string> machines;
  for (const protocol::RecorderInfo& seat : head.keepers().seats()) machines.insert(seat.machine());
  referee_.require(std::ssize(machines) == head.keepers().seats_size() && machines.size() <= 9,
                   "rule 25: entry {} names {} keepers on {} machines", number,
                   head.keepers().seats_size(), machines.size());
  const os::Duration counted =
      1ms * static_cast<int64_t>(head.clock().time_ms() - previous.clock().time_ms());
  const Proposal* last = before(proposal);
  referee_.require(
      counted >= 0ms && (last == nullptr || counted <= proposal.made - last->made + 1ms),
      "rule 29: entry {} counts {} ms, which have not passed", number, counted / 1ms);
  for (const protocol::LedgerRow& row : proposal.entry.rows()) {
    if (!row.has_value()) continue;
    if (row.key().starts_with(ledger::kPurgeRows))
      check_purge(proposal, ledger::mark_in(row.key()));
    if (row.key().starts_with(ledger::kMarkRows))
      check_enrolment(ledger::mark_in(row.key()), row.value());
  }
}

void LedgerTap::check_purge(const Proposal& proposal, const MarkId& mark) {
  if (purged_.contains(mark)) return;  // A holder has told a rebuilt ledger of it.
  if (referee_.ballast.contains(mark)) referee_.ballast.at(mark).purge_proposed = true;
  const auto promise = referee_.promises.find(mark);
  if (promise != referee_.promises.end()) {
    promise->second.purge_proposed = true;
    if (promise->second.purge_asked) return;
  }
  const Bytes key = ledger::bin_key(mark);
  std::optional<os::Duration> in_bin;
  for (const Proposal* earlier = before(proposal); earlier != nullptr; earlier = before(*earlier)) {
    const auto row = std::ranges::find(earlier->entry.rows(), key, &protocol::LedgerRow::key);
    if (row == earlier->entry.rows().end()) continue;
    if (!row->has_value()) break;
    in_bin = proposal.made - earlier->made;
  }
  if (!in_bin)
    return referee_.require(false, "rule 28: mark {} is purged, though it is not in the bin", mark);
  const bool is_due = *in_bin >= studio_.shape.ledger.bin_time;
  referee_.reach(is_due ? "a mark's time in the bin ended" : "a full bin had a mark purged");
  referee_.require(is_due || crowded_out_.contains(mark),
                   "rule 28: mark {} is purged after {} s in the bin, for no new mark", mark,
                   *in_bin / 1s);
}

void LedgerTap::check_enrolment(const MarkId& mark, const Bytes& row) {
  const auto parsed = format::parse<ledger::MarkRow>(row, "it");
  for (const ledger::MarkRow::Window& window : parsed.windows()) {
    referee_.enrolled.insert(mark);
    referee_.require(referee_.spread_enough(referee_.ever_held[HoldId(window.hold().id())], 0),
                     "rule 25: a window of mark {} is enrolled, though it never had three copies",
                     mark);
  }
}

}  // namespace tickrec::simulation
