#include "recorder/store/catalogue.hpp"

#include <algorithm>
#include <ranges>

namespace tickrec::recorder {
namespace {

constexpr size_t kFrontRows = 2000;

}  // namespace

void Catalogue::Front::add(int64_t key, const SessionId& session) {
  if (key > bound || key == kInNoOrder) return;
  rows.emplace(key, session);
  if (rows.size() <= kFrontRows) return;
  rows.erase(std::prev(rows.end()));
  // Rows with that very key may now be left out, and none of those is due before one that is here.
  bound = rows.rbegin()->first;
}

bool Catalogue::claim(const Row& row) { return count_claims(row, 1); }
bool Catalogue::claim(const Row::Entry& entry) { return count_claim(entry, 1); }
void Catalogue::unclaim(const Row& row) { count_claims(row, -1); }

bool Catalogue::count_claims(const Row& row, int sign) {
  bool has_all = true;
  for (const Row::Claim& claim : row.claims) {
    Segment* segment = volume_.find(claim.segment);
    if (segment != nullptr) segment->count_claim(sign);
    has_all = has_all && segment != nullptr;
  }
  for (const Row::PoolUse& use : row.pools) {
    has_all = has_all && pools_.find(use.pool) != nullptr;
    pools_.count_row(use.pool, sign);
  }
  for (const Row::Entry& entry : {row.head.table, row.head.listing})
    has_all = count_claim(entry, sign) && has_all;
  return has_all;
}

bool Catalogue::count_claim(const Row::Entry& entry, int sign) {
  Segment* segment = entry.bytes == 0 ? nullptr : volume_.find(entry.segment);
  if (segment == nullptr) return false;
  segment->count_claim(sign);
  segment->count_paged_bytes(sign * static_cast<int64_t>(entry.bytes + sizeof(TableRow)), true);
  return true;
}

std::unique_ptr<Row> Catalogue::put(std::unique_ptr<Row> row) {
  TICKREC_ASSERT(!row->is_out && find(row->session()) == nullptr);
  in_.insert(row->session());
  std::unique_ptr<Row>& place = rows_[row->session()];
  return std::exchange(place, std::move(row));
}

std::unique_ptr<Row> Catalogue::take(const SessionId& session) {
  TICKREC_ASSERT(find(session) == nullptr);
  auto taken = rows_.extract(session);
  if (!taken) return nullptr;
  in_.erase(taken.key());
  due_.erase(taken.key());
  return std::move(taken.mapped());
}

void Catalogue::set_out(Row& row, bool is_out) {
  TICKREC_ASSERT(row.is_out != is_out);
  row.is_out = is_out;
  const int sign = is_out ? 1 : -1;
  is_out ? void(in_.erase(row.session())) : void(in_.insert(row.session()));
  for (const Row::Claim& claim : row.claims) {
    if (Segment* segment = volume_.find(claim.segment))
      segment->count_paged_bytes(sign * int64_t{claim.bytes}, claim.is_held != 0);
  }
  count_bytes(row, sign);
  for (const Row::Hold& hold : row.holds) {
    if (hold.has_ended) continue;
    if (is_out) {
      by_hold_[hold.id] = by_mark_[hold.mark] = &row;
    } else {
      by_hold_.erase(hold.id);
      by_mark_.erase(hold.mark);
    }
  }
  for (size_t order = 0; order < kOrders; ++order) {
    const int64_t key = row.head.keys[order];
    is_out ? fronts_[order].add(key, row.session())
           : void(fronts_[order].rows.erase({key, row.session()}));
  }
}

void Catalogue::count_bytes(const Row& row, int sign) {
  share_bytes_ += sign * row.head.share_bytes;
  bin_bytes_ += sign * row.head.bin_bytes;
  history_bytes_ += sign * row.head.history_bytes;
  start_bytes_ += sign * row.head.start_bytes;
  objects_.charge(row.team, sign * static_cast<int64_t>(row.head.share_bytes));
  for (const Row::PoolUse& use : row.pools) pools_.count_need(use.pool, use.need, row.team, sign);
}

void Catalogue::set_team(Row& row, TeamNumber team) const {
  row.team = team;
  row.team_name = &teams_.name_of(team);
}

void Catalogue::assign_to(TeamNumber team) {
  for (const auto& [session, row] : rows_) {
    if (row->team != TeamNumber() || row->holds.empty() || !teams_.has_written(team, session))
      continue;
    if (row->is_out) count_bytes(*row, -1);
    set_team(*row, team);
    if (row->is_out) count_bytes(*row, 1);
  }
}

void Catalogue::end(const HoldId& id) {
  Row& row = *by_hold_.at(id);
  Row::Hold& ended = *std::ranges::find(row.holds, id, &Row::Hold::id);
  ended.has_ended = true;
  by_hold_.erase(id);
  const auto keeps_mark = [&](const Row::Hold& hold) {
    return hold.mark == ended.mark && !hold.has_ended;
  };
  if (std::ranges::none_of(row.holds, keeps_mark)) by_mark_.erase(ended.mark);
  note_due(row.session());
}

Row* Catalogue::row_of(const SessionId& session) const {
  const auto found = rows_.find(session);
  return found == rows_.end() ? nullptr : found->second.get();
}

const Row* Catalogue::find(const SessionId& session) const {
  const Row* row = row_of(session);
  return row != nullptr && row->is_out ? row : nullptr;
}

const Row* Catalogue::find(const MarkId& mark) const {
  const auto found = by_mark_.find(mark);
  return found == by_mark_.end() ? nullptr : found->second;
}

const Row* Catalogue::find(const HoldId& hold) const {
  const auto found = by_hold_.find(hold);
  return found == by_hold_.end() ? nullptr : found->second;
}

std::vector<const Row*> Catalogue::first_in(Order order, size_t count) const {
  Front& front = fronts_[static_cast<size_t>(order)];
  if (front.rows.size() < std::min(count, kFrontRows) && front.bound != kInNoOrder) {
    front = {.bound = kInNoOrder};
    for (const auto& [session, row] : rows_) {
      if (row->is_out) front.add(row->key(order), session);
    }
  }
  std::vector<const Row*> first;
  for (const auto& [key, session] : front.rows | std::views::take(count))
    first.push_back(row_of(session));
  return first;
}

std::optional<int64_t> Catalogue::first_key(Order order) const {
  const std::vector<const Row*> first = first_in(order, 1);
  return first.empty() ? std::nullopt : std::optional(first.front()->key(order));
}

bool Catalogue::is_cut_short(const Row& row) const {
  return std::ranges::any_of(row.claims, [this](const Row::Claim& claim) {
    const Segment* segment = volume_.find(claim.segment);
    return segment != nullptr && segment->size() < claim.end;
  });
}

bool Catalogue::claims(const Row& row, SegmentId segment) {
  return row.head.table.segment == segment || row.head.listing.segment == segment ||
         std::ranges::any_of(row.claims,
                             [&](const Row::Claim& claim) { return claim.segment == segment; });
}

std::vector<SessionId> Catalogue::due_and_out(size_t most) const {
  std::vector<SessionId> sessions;
  for (auto next = due_.begin(); next != due_.end() && sessions.size() < most; ++next) {
    if (find(*next) != nullptr) sessions.push_back(*next);
  }
  return sessions;
}

void Catalogue::note_due(const SessionId& session) {
  if (rows_.contains(session) && due_.insert(session).second) fell_due_.notify();
}

}  // namespace tickrec::recorder
