#include "gateway/index/likeness.hpp"

#include <algorithm>

#include "gateway/index/mark_window.hpp"
#include "gateway/index/packs.hpp"
#include "protocol/cold_copies.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/proof_steps.hpp"

namespace tickrec::gateway {
namespace {

using protocol::MarkSummary;

// With several windows, or tombstones and edits that name holds, steps and ids bear on the state.
// Few marks are such.
bool is_intricate(const Mark& mark) {
  const auto is_widening = [](const KnownHold& hold) {
    return hold.purpose == format::Hold::WIDENED;
  };
  return std::ranges::count_if(mark.holds, &KnownHold::is_window) > 1 ||
         std::ranges::any_of(mark.holds, is_widening) ||
         !std::ranges::all_of(mark.tombstones, &KnownTombstone::is_purge) ||
         mark.winning_edit(protocol::kLostHoldsKey) != nullptr;
}

KnownHold likeness_of(const KnownHold& hold, bool is_intricate) {
  KnownHold like;
  like.purpose = hold.is_window() || hold.packing ? hold.purpose : format::Hold::SHORTCUT;
  like.first_seen = like.last_copied = os::Time::min();
  like.ended = hold.ended;
  like.being_made = hold.being_made;
  like.saved = hold.saved;
  like.enrolled = hold.enrolled;
  like.seen_being_made =
      hold.seen_being_made && hold.purpose == format::Hold::WIDENED && !hold.saved;
  like.copies.reserve(hold.copies.size());
  for (const Copy& copy : hold.copies) {
    if (!copy.is_hot()) continue;
    like.copies.push_back({copy.recorder, copy.listing, copy.condition});
    like.copies.back().has_bad_packs = copy.has_bad_packs;
  }
  if (!is_intricate) return like;
  like.id = hold.id;
  like.guaranteed = hold.guaranteed;
  like.steps = hold.steps;
  return like;
}

HoldId numbered(uint32_t number) {
  std::array<char, HoldId::kSize> bytes{};
  std::memcpy(bytes.data(), &number, sizeof number);
  return HoldId({bytes.data(), bytes.size()});
}

auto order_of(const Copy& copy) {
  return std::tie(copy.recorder->id, copy.listing, copy.condition);
}

bool fares_alike(const KnownHold& one, const KnownHold& other) {
  const auto note_of = [](const auto& packed) { return packed.note; };
  return !one.packing && !other.packing && one.ended == other.ended &&
         one.being_made == other.being_made &&
         std::ranges::equal(one.copies, other.copies, {}, order_of, order_of) &&
         std::ranges::equal(one.packed, other.packed, {}, note_of, note_of);
}

// The window comes first. A follow-up adds nothing if it is just where an earlier hold is.
std::vector<const KnownHold*> telling_holds(const Mark& mark, bool is_intricate) {
  std::vector<const KnownHold*> telling;
  for (const bool of_windows : {true, false}) {
    for (const KnownHold& hold : mark.holds) {
      const auto is_twin = [&](const KnownHold* earlier) { return fares_alike(*earlier, hold); };
      if (hold.is_window() == of_windows &&
          (is_intricate || std::ranges::none_of(telling, is_twin)))
        telling.push_back(&hold);
    }
  }
  return telling;
}

void add_holds(const Mark& mark, bool is_intricate, Mark& like) {
  const std::vector<const KnownHold*> holds = telling_holds(mark, is_intricate);
  like.holds.reserve(holds.size());
  for (const KnownHold* hold : holds) {
    like.holds.push_back(likeness_of(*hold, is_intricate));
    if (!is_intricate) like.holds.back().id = numbered(like.holds.size() - 1);
  }
  for (size_t note = 0; note < holds.size(); ++note) {
    if (!holds[note]->packing) continue;
    auto packing = std::make_shared<format::Packing>();
    packing->set_store(holds[note]->packing->store());
    for (size_t place = 0; place < holds.size(); ++place) {
      if (protocol::covers(*holds[note]->packing, holds[place]->id.view()))
        packing->add_holds()->mutable_hold()->set_id(like.holds[place].id.bytes());
    }
    like.holds[note].packing = std::move(packing);
  }
}

void add_edits(const Mark& mark, bool is_intricate, Mark& like) {
  if (mark.edits.empty()) return;
  KnownEdit any{.snapshot = UINT32_MAX};
  bool has_unimported = false;
  for (const KnownEdit& edit : mark.edits) {
    has_unimported = has_unimported || edit.is_unimported;
    if (!edit.is_unimported) any.snapshot = std::min(any.snapshot, edit.snapshot);
  }
  any.is_unimported = any.snapshot == UINT32_MAX;
  like.edits.push_back(any);
  if (has_unimported && !any.is_unimported) like.edits.push_back({.is_unimported = true});

  const auto add = [&](const char* key, std::string_view value) {
    KnownEdit& edit = like.edits.emplace_back(any);
    edit.row.set_key(key);
    edit.row.set_value(std::string(value));
  };
  if (is_intricate) {
    for (const char* key :
         {"proof", "proof_detail", protocol::kProofStepsKey, protocol::kLostHoldsKey}) {
      if (const ledger::EditRow* edit = mark.winning_edit(key)) add(key, edit->value());
    }
  } else if (const std::string_view proof = mark.fact("proof"); !proof.empty()) {
    add("proof", proof.starts_with("diverged") ? "diverged" : "verified");
  }
}

}  // namespace

Mark likeness_of(const Mark& mark) {
  Mark like;
  const bool intricate = is_intricate(mark);
  add_holds(mark, intricate, like);
  add_edits(mark, intricate, like);
  for (const KnownTombstone& tombstone : mark.tombstones) {
    KnownTombstone& end = like.tombstones.emplace_back();
    end.record.set_hold(tombstone.record.hold());
    end.in_ledger = tombstone.in_ledger;
  }
  if (mark.standing) {
    like.standing = {.version = mark.standing->version != 0 ? 1U : 0U,
                     .snapshot = mark.standing->snapshot};
  }
  if (mark.binning) {
    auto binning = std::make_shared<Binning>(ledger::BinRow(), mark.binning->snapshot);
    binning->row.set_presumed(mark.binning->row.presumed());
    like.binning = std::move(binning);
  }
  return like;
}

void derive(Mark& mark, const Outlook& outlook) {
  link_packs(mark, outlook.goal.machines);
  const bool has_enrolled_window = std::ranges::any_of(mark.holds, [](const KnownHold& hold) {
    return hold.enrolled && !hold.ended && reach_of(hold) == MarkSummary::HELD;
  });
  for (KnownHold& hold : mark.holds) hold.has_stand_in = has_enrolled_window;
  // A saved window stays with no copy, so that its mark is reported as lost and never as unknown.
  std::erase_if(mark.holds, [](const KnownHold& hold) {
    return hold.copies.empty() && !hold.enrolled && (hold.ended || !hold.saved);
  });
  mark.state = mark.assess(outlook.goal);
  // Repair may have put a copy on a recorder that has not been heard since.
  if (mark.state == MarkSummary::LOST && !outlook.hears_all) mark.state = MarkSummary::UNREACHABLE;
  mark.is_out_of_reach = mark.state == MarkSummary::UNREACHABLE || has_steps_out_of_reach(mark);
}

bool is_beyond_doubt(const Mark& mark) {
  const auto is_unknown_to_ledger = [](const KnownHold& hold) {
    return hold.is_window() && !hold.ended && !hold.enrolled;
  };
  return mark.standing && mark.purge() == nullptr &&
         std::ranges::none_of(mark.holds, is_unknown_to_ledger);
}

bool is_unvouched(const Mark& mark) {
  return mark.state && mark.purge() == nullptr && !is_beyond_doubt(mark);
}

}  // namespace tickrec::gateway
