#include <algorithm>
#include <map>
#include <set>

#include "base/text.hpp"
#include "ledger/forgotten_purges.hpp"
#include "ledger/judging.hpp"

// A mark's life: it is enrolled, edited, released to the bin, and restored or purged (rule 28).
namespace tickrec::ledger {
namespace {

using EditRows = std::vector<std::pair<Bytes, EditRow>>;

constexpr BytesView kMarksToPurge = "j/p/";
constexpr BytesView kEndsToForget = "j/e/";  // It goes by TotalsRow.ends, in place of time.
constexpr uint64_t kEndsKeptWhenFull = 1000;
constexpr uint64_t kCenturyMs = std::chrono::milliseconds(std::chrono::years(100)).count();
constexpr size_t kEditsOnMark = 1000;
constexpr uint64_t kAtOnceMs = 250;  // No sender gives up, and is followed by another, so quickly.

// An edit's rank is this byte, which puts it after imported ones, and then two numbers: its place,
// and its turn among those that were put at that place. The one that made the place is last.
// Places start anew after a rebuild, above all earlier ones, so lost edits fit in if they turn up.
constexpr char kMadeInLedger = 1;
constexpr uint64_t kLastTurn = UINT64_MAX;

MarkRow row_of(const TypedTable& rows, const MarkId& id) {
  return rows.get<MarkRow>(mark_key(id)).value_or(MarkRow());
}

Bytes withdrawal_key(const MarkId& mark, BytesView hold) {
  return row_key(kWithdrawalRows, mark.view()).append(hold);
}

auto find_window(const MarkRow& row, BytesView hold) {
  return std::ranges::find_if(
      row.windows(), [&](const MarkRow::Window& window) { return window.hold().id() == hold; });
}

void take_from_bin(TypedTable& rows, const MarkId& id, const BinRow& bin) {
  rows.erase(bin_key(id));
  rows.unschedule(kMarksToPurge, bin.purge_time_ms(), id.view());
}

void set_version(MarkRow& row, const Context& context) {
  row.set_version(context.entry);
  row.set_version_time_ms(context.time_ms);
}

// It has a new version even if it was not in the bin: the release may still be on its way.
void restore_mark(TypedTable& rows, const Context& context, const MarkId& id) {
  if (const std::optional<BinRow> bin = rows.get<BinRow>(bin_key(id)))
    take_from_bin(rows, id, *bin);
  MarkRow row = row_of(rows, id);
  set_version(row, context);
  row.set_restored_version(context.entry);
  rows.put(mark_key(id), row);
}

void record_end(TypedTable& rows, const Context& context, const Bytes& key, const std::string& by,
                int64_t unix_ms) {
  PurgeRow end;
  end.set_by(by);
  end.set_unix_ms(unix_ms);
  end.set_time_ms(context.time_ms);
  rows.put(key, end);
  TotalsRow totals = rows.totals();
  totals.set_ends(totals.ends() + 1);
  if (key.starts_with(kPurgeRows)) totals.set_purged_marks(totals.purged_marks() + 1);
  rows.put(kTotalsKey, totals);
  rows.schedule(kEndsToForget, totals.ends(), key);
}

void forget_old_ends(TypedTable& rows, const Context& context) {
  TotalsRow totals = rows.totals();
  const uint64_t kept =
      std::min(totals.ends(), context.is_full ? kEndsKeptWhenFull : context.ends_kept);
  for (const Bytes& key : rows.take_due(kEndsToForget, totals.ends() - kept)) {
    const std::optional<PurgeRow> end = rows.get<PurgeRow>(key);
    rows.erase(key);
    if (!end || !key.starts_with(kPurgeRows)) continue;
    const MarkId id = mark_in(key);
    FilterRow filter = rows.get<FilterRow>(filter_key(id)).value_or(FilterRow());
    add_to(filter, id);
    rows.put(filter_key(id), filter);
    totals.set_forgotten_through_ms(std::max(totals.forgotten_through_ms(), end->time_ms()));
    rows.put(kTotalsKey, totals);
  }
}

// Whether the mark seems to have been purged long ago. If so, it is put in the bin.
bool recognise(Judging& judging, const MarkRow& found) {
  TypedTable& rows = judging.rows;
  const MarkId id(found.mark().id());
  if (rows.has(mark_key(id)) || rows.has(purge_key(id))) return false;
  if (rows.has(bin_key(id))) return true;
  const std::optional<FilterRow> filter = rows.get<FilterRow>(filter_key(id));
  if (!filter || !may_name(*filter, id)) return false;
  if (found.has_age_ms() &&
      found.age_ms() + rows.totals().forgotten_through_ms() < judging.context.time_ms)
    return false;
  presume_released(judging, id, "someone long ago, it seems");
  return true;
}

void purge(TypedTable& rows, const Context& context, const MarkId& id, const std::string& by,
           int64_t unix_ms) {
  if (rows.has(purge_key(id))) return;
  const std::optional<BinRow> bin = rows.get<BinRow>(bin_key(id));
  const bool was_released = bin && !bin->presumed();
  record_end(rows, context, purge_key(id), was_released ? bin->released().by() : by,
             was_released ? bin->released().unix_ms() : unix_ms);
  if (bin) take_from_bin(rows, id, *bin);
  for (const auto& [key, edit] : rows.under<EditRow>(edits_prefix(id))) rows.erase(key);
  rows.erase(mark_key(id));
}

void withdraw(TypedTable& rows, const Context& context, const format::Tombstone& withdrawal) {
  const MarkId id(withdrawal.mark());
  const Bytes key = withdrawal_key(id, withdrawal.hold());
  if (rows.has(purge_key(id)) || rows.has(key)) return;
  record_end(rows, context, key, withdrawal.by(), withdrawal.unix_ms());
  // It had all its copies, but its maker never heard so.
  MarkRow row = row_of(rows, id);
  if (const auto window = find_window(row, withdrawal.hold()); window != row.windows().end()) {
    row.mutable_windows()->erase(window);
    rows.put(mark_key(id), row);
  }
}

// A full ledger takes these too, or a mark that lost its widening would pass for whole (rule 25).
bool is_of_widenings(const Enrol& enrol) {
  const auto is_widened = [](const MarkRow& mark) {
    return std::ranges::any_of(mark.windows(), [](const MarkRow::Window& window) {
      return window.hold().purpose() == format::Hold::WIDENED;
    });
  };
  return !enrol.marks().empty() && std::ranges::all_of(enrol.marks(), is_widened);
}

bool require_unreleased(Judging& judging, const MarkId& id) {
  const std::optional<BinRow> bin = judging.rows.get<BinRow>(bin_key(id));
  const std::optional<PurgeRow> purged = judging.rows.get<PurgeRow>(purge_key(id));
  if (!bin && !purged) return true;
  judging.refuse(Answer::RELEASED, "mark {} was released by {}", id,
                 printable(bin ? bin->released().by() : purged->by()));
  return false;
}

// The place of the first edit since `seen` that sets any of this one's keys, if that is blind too
// and sets them all. Nobody can tell that this one did not come just before it.
std::optional<Bytes> place_before_overtaker(const Judging& judging, const EditRows& edits,
                                            const Edit& edit) {
  const size_t place_bytes = kEditRows.size() + MarkId::kSize + 1 + sizeof(uint64_t);
  std::optional<Bytes> place;
  std::set<std::string_view> covered;
  for (const auto& [key, row] : edits) {
    if (row.stamp().version() <= judging.change.seen() ||
        std::ranges::count(edit.values(), row.key(), &Edit::Value::key) == 0)
      continue;
    if (!place) place = key.substr(0, place_bytes);
    // If time may have stood still since the other was received, that may be of any age.
    const bool is_no_older = row.has_blind_since_ms() &&
                             row.timed_at() >= judging.context.steady_since &&
                             row.blind_since_ms() + kAtOnceMs >= edit.blind_since_ms();
    if (is_no_older && key.starts_with(*place + big_endian(kLastTurn))) covered.insert(row.key());
  }
  return std::ssize(covered) == edit.values_size() ? place : std::nullopt;
}

// Refuses an edit that would replace a value which its maker has not seen.
bool require_unchanged(Judging& judging, const EditRows& edits, const Edit& edit) {
  std::map<std::string_view, const EditRow*> winning;
  for (const auto& [key, row] : edits) winning[row.key()] = &row;
  for (const Edit::Value& value : edit.values()) {
    const auto found = winning.find(value.key());
    const EditRow& now = found == winning.end() ? EditRow::default_instance() : *found->second;
    const bool is_unseen = now.stamp().version() > judging.change.seen() ||
                           (value.has_was() && value.was() != now.value());
    if (!is_unseen || now.value() == value.value()) continue;
    judging.refuse(Answer::CHANGED, "meanwhile, {} has set the {} to '{}'",
                   now.has_stamp() ? printable(now.stamp().by()) : "someone", value.key(),
                   printable(now.value()));
    return false;
  }
  return true;
}

}  // namespace

void end_holds(Judging& judging, const format::Tombstone& tombstone) {
  if (!tombstone.hold().empty()) return withdraw(judging.rows, judging.context, tombstone);
  purge(judging.rows, judging.context, MarkId(tombstone.mark()), tombstone.by(),
        tombstone.unix_ms());
}

void presume_released(Judging& judging, const MarkId& id, const std::string& by) {
  TypedTable& rows = judging.rows;
  if (rows.has(bin_key(id)) || rows.has(purge_key(id)) || row_of(rows, id).restored_version() != 0)
    return;
  BinRow bin;
  *bin.mutable_released() = judging.stamp();
  bin.mutable_released()->set_by(by);
  bin.set_purge_time_ms(judging.context.time_ms + kCenturyMs);  // It is on no timetable.
  bin.set_presumed(true);
  rows.put(bin_key(id), bin);
}

void tend_bin(TypedTable& rows, const Context& context) {
  TotalsRow totals = rows.totals();
  if (totals.rebuilt_after() != context.rebuilt_after) {
    const auto binned = rows.under<BinRow>(kBinRows, totals.next_to_restore(), kDueAtOnce);
    for (const auto& [key, bin] : binned) {
      if (bin.released().version() <= context.rebuilt_after && !bin.presumed())
        restore_mark(rows, context, mark_in(key));
    }
    totals.set_next_to_restore(binned.empty() ? "" : end_of(binned.back().first));
    if (binned.empty()) totals.set_rebuilt_after(context.rebuilt_after);
    return rows.put(kTotalsKey, totals);
  }
  for (const Bytes& id : rows.take_due(kMarksToPurge, context.time_ms)) {
    TICKREC_ASSERT(rows.has(bin_key(MarkId(id))));  // Rule 28.
    purge(rows, context, MarkId(id), "", context.unix_ms);
  }
  forget_old_ends(rows, context);
}

Bytes next_rank(const Context& context, const MarkId& id, size_t edits) {
  return edits_prefix(id) + kMadeInLedger + big_endian(context.rebuilt_after + edits) +
         big_endian(kLastTurn);
}

void add_edit(Judging& judging, const MarkId& id, const Bytes& key, const EditRow& edit) {
  judging.rows.put(key, edit);
  MarkRow mark = row_of(judging.rows, id);
  is_proof_key(edit.key()) ? mark.set_proof_version(judging.context.entry)
                           : set_version(mark, judging.context);
  judging.rows.put(mark_key(id), mark);
}

void apply(Judging& judging, const Enrol& enrol) {
  const bool has_reserve = is_of_widenings(enrol) && !judging.context.is_overfull;
  if (!has_reserve && !require_room(judging)) return;
  TypedTable& rows = judging.rows;
  for (const format::Tombstone& withdrawal : enrol.withdrawals())
    withdraw(rows, judging.context, withdrawal);
  for (const MarkRow& saved : enrol.marks()) {
    const MarkId id(saved.mark().id());
    if (rows.has(purge_key(id)) || recognise(judging, saved)) continue;
    MarkRow row = row_of(rows, id);
    const int known_windows = row.windows_size();
    for (const MarkRow::Window& window : saved.windows()) {
      const Bytes& hold = window.hold().id();
      if (find_window(row, hold) != row.windows().end() || rows.has(withdrawal_key(id, hold)))
        continue;
      *row.add_windows() = window;
      if (window.hold().purpose() == format::Hold::WIDENED) set_version(row, judging.context);
    }
    if (row.has_mark() && row.windows_size() == known_windows) continue;
    if (!row.has_mark()) {
      *row.mutable_mark() = saved.mark();
      *row.mutable_session() = saved.session();
    }
    if (known_windows == 0 && row.windows_size() > 0) {
      *row.mutable_enrolled() = judging.stamp();
      if (!row.session().recovered()) announce_saved(judging, id);
      saved.has_age_ms() ? row.set_age_ms(saved.age_ms()) : row.clear_age_ms();
      saved.has_saved_after_unix_ms() ? row.set_saved_after_unix_ms(saved.saved_after_unix_ms())
                                      : row.clear_saved_after_unix_ms();
    }
    rows.put(mark_key(id), row);
  }
}

void apply(Judging& judging, const Recognise& recognise) {
  for (const MarkRow& found : recognise.marks()) ledger::recognise(judging, found);
}

void apply(Judging& judging, const Edit& edit) {
  const MarkId id(edit.mark());
  if (!require_upgraded(judging) || !require_unreleased(judging, id) || !require_room(judging))
    return;
  const EditRows edits = judging.rows.under<EditRow>(edits_prefix(id));
  if (edits.size() + edit.values_size() > kEditsOnMark)
    return judging.refuse(Answer::TOO_MANY_EDITS, "a mark takes up to {} edits", kEditsOnMark);
  std::optional<Bytes> place;
  if (edit.has_blind_since_ms()) place = place_before_overtaker(judging, edits, edit);
  if (!place && !require_unchanged(judging, edits, edit)) return;

  const Bytes rank =
      place ? *place + big_endian(edits.size()) : next_rank(judging.context, id, edits.size());
  for (const Edit::Value& value : edit.values()) {
    EditRow row;
    row.set_key(value.key());
    row.set_value(value.value());
    *row.mutable_stamp() = judging.stamp();
    row.set_nonce(edit.nonce());
    if (edit.has_blind_since_ms()) row.set_blind_since_ms(edit.blind_since_ms());
    row.set_timed_at(edit.timed_at());
    add_edit(judging, id, rank + row.key(), row);
  }
  if (place) return;  // It was overtaken, and has changed no value.
  protocol::EditValues before;
  for (const auto& [key, row] : edits) before[row.key()] = row.value();
  announce_edit(judging, edit, before);
}

void apply(Judging& judging, const Prove& prove) {
  if (!require_upgraded(judging) || !require_room(judging)) return;
  const Answer accepted = judging.answer;
  for (const Edit& edit : prove.edits()) {
    if (row_of(judging.rows, MarkId(edit.mark())).proof_version() <= judging.change.seen())
      apply(judging, edit);
    judging.answer = accepted;
  }
}

void apply(Judging& judging, const Release& release) {
  if (!require_upgraded(judging)) return;
  TypedTable& rows = judging.rows;
  const Context& context = judging.context;
  const std::set<uint32_t> ruled_out(release.ruled_out().begin(), release.ruled_out().end());
  *judging.answer.mutable_unconfirmed() = release.unconfirmed();
  for (int place = 0; place < release.marks_size(); ++place) {
    const MarkId id(release.marks(place));
    if (rows.has(purge_key(id))) continue;
    std::optional<BinRow> bin = rows.get<BinRow>(bin_key(id));
    MarkRow row = row_of(rows, id);
    const uint64_t version =
        std::max(row.version(), release.heeds_proofs() ? row.proof_version() : 0);
    const bool is_unchanged = !ruled_out.contains(place) && version <= judging.change.seen();
    if (!is_unchanged && (!bin || release.purge())) {
      judging.answer.add_changed(place);
    } else if (release.purge()) {
      if (!bin) announce(judging, protocol::MARK_RELEASED, id);
      purge(rows, context, id, judging.change.by(), context.unix_ms);
    } else {
      if (!bin) announce(judging, protocol::MARK_RELEASED, id);
      if (!bin || bin->presumed()) {
        *bin.emplace().mutable_released() = judging.stamp();
        bin->set_purge_time_ms(context.time_ms + context.bin_time_ms);
        *bin->mutable_chosen_states() = release.chosen_states();
        rows.schedule(kMarksToPurge, bin->purge_time_ms(), id.view());
      }
      // Even if it was there already: a restore from before this release may be on its way.
      bin->mutable_released()->set_version(context.entry);
      rows.put(bin_key(id), *bin);
      set_version(row, context);
      rows.put(mark_key(id), row);
    }
  }
}

void apply(Judging& judging, const Restore& restore) {
  TypedTable& rows = judging.rows;
  for (int place = 0; place < restore.marks_size(); ++place) {
    const MarkId id(restore.marks(place));
    const std::optional<BinRow> bin = rows.get<BinRow>(bin_key(id));
    if (rows.has(purge_key(id))) {
      judging.answer.add_purged(place);
    } else if (bin && bin->released().version() > judging.change.seen()) {
      judging.answer.add_changed(place);
    } else {
      if (bin) announce(judging, protocol::MARK_RESTORED, id);
      restore_mark(rows, judging.context, id);
    }
  }
}

void apply(Judging& judging, const PurgeEarly& early) {
  for (const Bytes& id : early.marks()) {
    const std::optional<BinRow> bin = judging.rows.get<BinRow>(bin_key(MarkId(id)));
    const uint64_t version = bin && !bin->presumed() ? bin->released().version() : 0;
    if (version > judging.context.rebuilt_after && version <= judging.change.seen())
      purge(judging.rows, judging.context, MarkId(id), "", judging.context.unix_ms);
  }
}

}  // namespace tickrec::ledger
