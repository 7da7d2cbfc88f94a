#include "recorder/calendar_notes.hpp"

#include "base/log.hpp"
#include "protocol/calendar_note.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::kCalendarToleranceMs;

}  // namespace

CalendarNotes::CalendarNotes(os::Loop& loop, Store& store, const protocol::RecorderInfo& self)
    : loop_(loop), store_(store), self_(self), least_lead_ms_(lead_ms()), tasks_(loop) {
  tasks_.spawn(watch());
}

int64_t CalendarNotes::lead_ms() const {
  return loop_.unix_ms() - (loop_.now().time_since_epoch() + loop_.time_asleep()) / 1ms;
}

format::Fact CalendarNotes::note_of(const Bytes& mark, int64_t unix_ms) const {
  format::Fact note;
  note.set_id(self_.id());
  note.set_mark(mark);
  note.set_key(protocol::kCalendarNoteKey);
  note.set_by(self_.machine());
  note.set_unix_ms(unix_ms);
  return note;
}

std::optional<format::Fact> CalendarNotes::note_for(const format::Hold& hold) {
  least_lead_ms_ = std::min(least_lead_ms_, lead_ms());
  const int64_t made_unix_ms = hold.mark().made_unix_ms();
  const int64_t now_unix_ms = loop_.unix_ms();
  const bool agrees = made_unix_ms >= now_unix_ms - kCalendarToleranceMs &&
                      made_unix_ms <= now_unix_ms + kCalendarToleranceMs;
  if (agrees || made_unix_ms == 0 || hold.purpose() != format::Hold::WINDOW) return std::nullopt;
  return note_of(hold.mark().id(), now_unix_ms);
}

os::Task<> CalendarNotes::review() {
  const int64_t lead = lead_ms();
  least_lead_ms_ = std::min(least_lead_ms_, lead);
  if (lead - least_lead_ms_ <= kCalendarToleranceMs) co_return;
  protocol::Append records;
  for (const HoldId& id : store_.holds.ids()) {
    const Copy& copy = *store_.holds.find(id);
    if (copy.purpose != format::Hold::WINDOW || copy.made == os::Time::min()) continue;
    // If the machine has slept since, this is too late, which can only keep the mark for longer.
    const int64_t unix_ms = loop_.unix_ms() - (loop_.now() - copy.made) / 1ms;
    const auto summary = format::parse<format::Hold>(copy.summary, "a hold");
    if (summary.mark().made_unix_ms() >= unix_ms - kCalendarToleranceMs) continue;
    format::Fact& note = *records.add_facts() = note_of(copy.mark.bytes(), unix_ms);
    note.set_counter(protocol::kDatedAgain);
    // So a calendar that jumps to and fro makes no more notes.
    ByteWriter(*note.mutable_id()).fixed(static_cast<uint64_t>(unix_ms / kCalendarToleranceMs));
  }
  co_await store_.append(std::move(records));
  least_lead_ms_ = lead;
}

os::Task<> CalendarNotes::watch() {
  for (;;) {
    co_await os::sleep(loop_, 1s);
    const os::Outcome<> dated = co_await os::attempt(review());
    if (!dated) log::warning("could not date marks again", "why", dated.error().what());
  }
}

}  // namespace tickrec::recorder
