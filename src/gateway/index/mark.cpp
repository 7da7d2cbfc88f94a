#include "gateway/index/mark.hpp"

#include <algorithm>
#include <ranges>

#include "gateway/index/mark_window.hpp"
#include "ledger/rows.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/void_proofs.hpp"

namespace tickrec::gateway {
namespace {

using Summary = protocol::MarkSummary;

std::string_view value_of(const ledger::EditRow* edit) {
  return edit != nullptr ? std::string_view(edit->value()) : std::string_view();
}

}  // namespace

bool Mark::has_copy_on(const Recorder& recorder) const {
  return std::ranges::any_of(holds, [&](const KnownHold& hold) { return hold.copy_on(recorder); });
}

const format::Tombstone* Mark::purge() const {
  const auto purge = std::ranges::find_if(tombstones, &KnownTombstone::is_purge);
  return purge == tombstones.end() ? nullptr : &purge->record;
}

std::optional<format::Tombstone> Mark::release() const {
  if (purge() != nullptr) return *purge();
  return is_binned() ? std::optional(ledger::release_in(id, binning->row)) : std::nullopt;
}

const format::Tombstone* Mark::ending(const HoldId& hold) const {
  for (const KnownTombstone& tombstone : tombstones) {
    const Bytes& named = tombstone.record.hold();
    if (named.empty() || named == hold.view()) return &tombstone.record;
  }
  return nullptr;
}

const KnownHold* Mark::window() const {
  const auto rank = [](const KnownHold& hold) {
    return std::tuple(-reach_of(hold), !hold.guaranteed.empty(), hold.steps.count(),
                      hold.copies.size(), hold.id);
  };
  const KnownHold* best = nullptr;
  for (const KnownHold& hold : holds) {
    if (!hold.is_shown_window()) continue;
    if (best == nullptr || rank(hold) > rank(*best)) best = &hold;
  }
  return best;
}

const ledger::EditRow* Mark::winning_edit(std::string_view key) const {
  const auto at = std::find_if(edits.rbegin(), edits.rend(),
                               [&](const KnownEdit& edit) { return edit.row.key() == key; });
  return at == edits.rend() ? nullptr : &at->row;
}

std::string_view Mark::fact(std::string_view key) const {
  if (ledger::is_proof_key(key) && has_void_proof()) return {};
  return value_of(winning_edit(key));
}

bool Mark::does_without(const KnownHold& hold) const {
  return hold.copies.empty() &&
         protocol::is_among_lost_holds(fact(protocol::kLostHoldsKey), hold.id.view());
}

bool Mark::has_void_proof() const {
  return has_outgrown_its_proof(*this) ||
         protocol::is_void_proof(value_of(winning_edit("proof")),
                                 value_of(winning_edit("proof_detail")));
}

std::vector<const Recorder*> Mark::holders() const {
  std::vector<const Recorder*> holders;
  const auto add = [&](const KnownHold& hold, bool only_whole) {
    for (const Copy& copy : hold.copies) {
      const bool wanted = !hold.ended && (only_whole ? copy.counts() : copy.recorder->up());
      if (wanted && std::ranges::count(holders, copy.recorder) == 0)
        holders.push_back(copy.recorder);
    }
  };
  if (const KnownHold* best = window()) add(*best, true);
  for (const KnownHold& hold : holds) add(hold, false);
  return holders;
}

size_t Mark::batch() const {
  const bool has_session = session.id().size() == SessionId::kSize;
  return has_session ? std::hash<SessionId>()(SessionId(session.id())) : std::hash<MarkId>()(id);
}

std::optional<MarkState> Mark::assess(const Goal& goal) const {
  if (purge() != nullptr || is_binned()) return Summary::RELEASED;
  const KnownHold* best = window();
  if (best == nullptr) return std::nullopt;
  // Its holders' reports are on their way. But a list must have every change that was confirmed.
  if (best->being_made && best->copies.empty())
    return standing && (standing->version != 0 || !edits.empty())
               ? std::optional(Summary::UNREACHABLE)
               : std::nullopt;
  if (reach_of(*best) != Summary::HELD) return reach_of(*best);
  // A hold that is out of reach matters only if it promised more than what is left.
  const StepRange left = joined_window(*this).steps;
  const auto is_short = [&](const KnownHold& hold) {
    if (does_without(hold) || !hold.is_relied_on) return false;
    const bool wider = hold.is_shown_window() && hold.steps.spanning(left) != left;
    // Its copies may be about to be reported, but until then the mark is shown without its steps.
    if (wider && hold.saved && hold.copies.empty()) return true;
    return !hold.ended && !hold.being_made && (wider || reach_of(hold) == Summary::HELD) &&
           !goal.met_by(hold.spread());
  };
  return std::ranges::any_of(holds, is_short) ? Summary::SHORT : Summary::HELD;
}

MarkRef keep(const Mark& mark) {
  std::shared_ptr<void> readers = mark.readers.lock();
  if (!readers) mark.readers = readers = std::make_shared<char>();
  return {readers, &mark};
}

uint64_t bytes_of(const Mark& mark) {
  uint64_t bytes = 0;
  for (const KnownHold& hold : mark.holds) {
    if (!hold.ended) bytes = std::max(bytes, hold.bytes);
  }
  return bytes;
}

}  // namespace tickrec::gateway
