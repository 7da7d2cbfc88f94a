#include "ledger/reads.hpp"

#include "base/prefix.hpp"
#include "format/window.hpp"
#include "ledger/forgotten_purges.hpp"
#include "ledger/rows.hpp"
#include "ledger/timing.hpp"
#include "protocol/edit_keys.hpp"

namespace tickrec::ledger {
namespace {

using protocol::ReadLedger;

void ask_for(ReadLedger& request, Bytes first, Bytes end = "") {
  ReadLedger::Range& range = *request.add_ranges();
  range.set_first(std::move(first));
  range.set_end(std::move(end));
}

void ask_for_ends(ReadLedger& request, const MarkId& mark) {
  const Bytes withdrawals = row_key(kWithdrawalRows, mark.view());
  ask_for(request, purge_key(mark));
  ask_for(request, withdrawals, end_of(withdrawals));
  ask_for(request, filter_key(mark));
}

format::Tombstone end_in(const protocol::LedgerRow& row) {
  return tombstone_in(row.key(), parse_row<PurgeRow>(row.value()));
}

os::Task<std::vector<format::Tombstone>> ends_in(os::Task<ReadLedger::Reply> reading) {
  const ReadLedger::Reply read = co_await reading;
  std::vector<format::Tombstone> ends;
  std::ranges::transform(read.rows(), std::back_inserter(ends), end_in);
  co_return ends;
}

ReadLedger question_of_standing(const MarkId& mark) {
  ReadLedger request;
  request.set_stale_will_do(true);
  ask_for(request, mark_key(mark));
  ask_for(request, bin_key(mark));
  ask_for_ends(request, mark);
  return request;
}

ReadLedger question_of_edits(const MarkId& mark) {
  ReadLedger request;
  ask_for(request, edits_prefix(mark), end_of(edits_prefix(mark)));
  return request;
}

// Only then can it do without one that is lost.
bool has_several_windows(const ReadLedger::Reply& read) {
  return !read.rows().empty() && read.rows(0).key().starts_with(kMarkRows) &&
         parse_row<MarkRow>(read.rows(0).value()).windows_size() > 1;
}

std::string lost_holds_in(const ReadLedger::Reply& edits) {
  std::string ids;
  for (const protocol::LedgerRow& row : edits.rows()) {
    const auto edit = parse_row<EditRow>(row.value());
    if (edit.key() == protocol::kLostHoldsKey) ids = edit.value();
  }
  return ids;
}

protocol::GetStanding::Reply standing_in(const ReadLedger::Reply& read, const MarkId& mark,
                                         std::string_view lost_holds) {
  protocol::GetStanding::Reply standing;
  standing.set_confirmed(read.confirmed());
  for (const protocol::LedgerRow& row : read.rows()) {
    if (row.key().starts_with(kMarkRows)) {
      const auto saved = parse_row<MarkRow>(row.value());
      for (const MarkRow::Window& window : saved.windows()) {
        if (!protocol::is_among_lost_holds(lost_holds, window.hold().id()))
          *standing.add_windows() = format::to_steps(format::window_of(window.hold()));
      }
    } else if (row.key().starts_with(kBinRows)) {
      *standing.mutable_binned() = release_in(mark, parse_row<BinRow>(row.value()));
    } else if (row.key().starts_with(kFilterRows)) {
      const Bytes& first = read.rows(0).key();
      const bool is_known = !first.starts_with(kFilterRows) && !first.starts_with(kWithdrawalRows);
      if (!is_known && may_name(parse_row<FilterRow>(row.value()), mark))
        standing.set_confirmed(false);
    } else {
      *standing.add_tombstones() = end_in(row);
    }
  }
  return standing;
}

}  // namespace

os::Task<protocol::GetStanding::Reply> read_standing(Client& client, MarkId mark) {
  const ReadLedger::Reply read = co_await client.read(question_of_standing(mark), kSyncTime);
  std::string lost_holds;  // Empty if the ledger does not say, so every window is still looked for.
  if (read.confirmed() && has_several_windows(read)) {
    auto edits = co_await os::attempt(client.read(question_of_edits(mark), kSyncTime));
    if (edits) lost_holds = lost_holds_in(*edits);
  }
  co_return standing_in(read, mark, lost_holds);
}

std::optional<protocol::Vouch> vouch_for(const MarkId& mark, const ReadRows& read) {
  ReadLedger::Reply rows = read(question_of_standing(mark));
  rows.set_confirmed(true);
  const std::string lost_holds =
      has_several_windows(rows) ? lost_holds_in(read(question_of_edits(mark))) : "";
  const protocol::GetStanding::Reply standing = standing_in(rows, mark, lost_holds);
  if (!standing.confirmed() || standing.has_binned() ||
      std::ranges::count(standing.tombstones(), "", &format::Tombstone::hold) > 0)
    return std::nullopt;
  protocol::Vouch vouch;
  *vouch.mutable_windows() = standing.windows();
  *vouch.mutable_withdrawals() = standing.tombstones();
  return vouch;
}

os::Task<protocol::GetStanding::Reply> read_ids(Client& client, std::string hex_prefix) {
  const Prefix<MarkId> prefix(hex_prefix);
  ReadLedger request;
  request.set_stale_will_do(true);
  request.set_limit(2);
  for (const auto key_of : {mark_key, purge_key})
    ask_for(request, key_of(prefix.lowest()), end_of(key_of(prefix.highest())));
  const ReadLedger::Reply read = co_await client.read(request, std::chrono::seconds(1));
  protocol::GetStanding::Reply found;
  found.set_confirmed(read.confirmed());
  for (const protocol::LedgerRow& row : read.rows()) found.add_marks(mark_in(row.key()).bytes());
  co_return found;
}

os::Task<std::vector<format::Tombstone>> read_purges(Client& client, MarkId first, MarkId last,
                                                     size_t limit, os::Duration timeout) {
  ReadLedger request;
  request.set_stale_will_do(true);
  request.set_limit(limit);
  ask_for(request, purge_key(first), end_of(purge_key(last)));
  return ends_in(client.read(std::move(request), timeout));
}

os::Task<Ends> read_ends(Client& client, std::vector<MarkId> marks) {
  ReadLedger request;
  for (const MarkId& mark : marks) ask_for_ends(request, mark);
  const ReadLedger::Reply read = co_await client.read(std::move(request));
  Ends ends;
  std::map<Bytes, FilterRow> filters;
  for (const protocol::LedgerRow& row : read.rows()) {
    if (row.key().starts_with(kFilterRows)) {
      filters[row.key()] = parse_row<FilterRow>(row.value());
    } else {
      ends.tombstones.push_back(end_in(row));
    }
  }
  for (const MarkId& mark : marks) {
    const auto filter = filters.find(filter_key(mark));
    if (filter != filters.end() && may_name(filter->second, mark))
      ends.perhaps_purged.push_back(mark);
  }
  co_return ends;
}

}  // namespace tickrec::ledger
