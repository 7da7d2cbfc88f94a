#include "gateway/changes/loss_notes.hpp"

#include <algorithm>
#include <ranges>

#include "base/log.hpp"
#include "gateway/changes/store_records.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

using protocol::MarkSummary;

constexpr int kNotesAtOnce = 1000;  // At most 14 MB.

bool is_out_of_reach(const Mark& mark) {
  return mark.state == MarkSummary::UNREACHABLE || mark.state == MarkSummary::LOST;
}

// The recorders that are not expected back. A gateway that hears few may be the one that is away.
std::set<const Recorder*> gone_in(const Fleet& fleet) {
  std::set<std::string_view> answering;
  for (const Recorder& recorder : fleet.all() | std::views::values) {
    if (recorder.up()) answering.insert(recorder.info.address());
  }
  const bool hears_most = 2 * fleet.silent() < fleet.all().size();
  std::set<const Recorder*> gone;
  for (const Recorder& recorder : fleet.all() | std::views::values) {
    const bool replaced = !recorder.up() && answering.contains(recorder.info.address());
    if (replaced || recorder.is_given_up() || (recorder.long_gone && hears_most))
      gone.insert(&recorder);
  }
  return gone;
}

std::set<MarkId> unnoted_losses(const Index& index) {
  const Marks& marks = index.marks();
  if (marks.count(MarkSummary::UNREACHABLE) + marks.count(MarkSummary::LOST) == 0) return {};
  const std::set<const Recorder*> gone = gone_in(index.fleet());
  const auto is_gone = [&](const Copy& copy) { return gone.contains(copy.recorder); };
  std::set<MarkId> losses;
  for (const Mark* mark : marks.unordered()) {
    if (is_out_of_reach(*mark) && index.vouches_for(*mark) &&
        std::ranges::all_of(mark->window()->copies, is_gone) &&
        std::ranges::none_of(mark->facts, &format::Fact::has_lost, &KnownFact::record))
      losses.insert(mark->id);
  }
  return losses;
}

// Every gateway makes the same one. It leaves out whatever could be too long for a fact.
format::Fact note_of(const Mark& mark) {
  const KnownHold& window = *mark.window();
  format::Fact note;
  note.set_id(window.id.bytes());
  note.set_mark(mark.id.bytes());
  format::Hold& hold = *note.mutable_lost();
  hold.set_id(window.id.bytes());
  hold.set_purpose(window.purpose);
  *hold.mutable_steps() = format::to_steps(window.guaranteed);
  *hold.mutable_window() = format::to_steps(window.steps);
  *hold.mutable_asked() = format::to_steps(window.asked);
  *hold.mutable_mark() = mark.info;
  hold.mutable_mark()->clear_backtrace();
  hold.mutable_mark()->clear_obstacle();
  *hold.mutable_session() = mark.session;
  hold.mutable_session()->clear_set_up_readings();
  return note;
}

}  // namespace

// A mark that is being moved may seem to have no copy for a moment, so each is looked at twice.
os::Task<> LossNotes::run() {
  for (std::set<MarkId> losses;;) {
    co_await os::sleep(host_.loop, kSettle);
    if (!readiness_.trusts_view()) continue;
    const std::set<MarkId> before = std::exchange(losses, unnoted_losses(index_));
    protocol::Append records;
    for (const MarkId& id : losses) {
      if (before.contains(id) && records.facts_size() < kNotesAtOnce)
        *records.add_facts() = note_of(*index_.marks().find(id));
    }
    if (records.facts().empty()) continue;
    const os::Outcome<> stored =
        co_await os::attempt(store_records(host_, index_, std::move(records)));
    if (!stored) log::warning("could not store that marks are lost", "why", stored.error().what());
  }
}

}  // namespace tickrec::gateway
