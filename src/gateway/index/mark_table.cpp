#include "gateway/index/mark_table.hpp"

#include <xxhash.h>

#include <algorithm>

#include "gateway/index/find_text.hpp"

namespace tickrec::gateway {
namespace {

// An edit makes the next search read this many cards again.
constexpr int64_t kRowsInBlock = 256;

uint64_t hash_of(BytesView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t hash_of_keys(const Mark& mark) {
  return hash_of(mark.session.id(), mark.info.made_unix_ms());
}

// Of a query for id, grp and made.
Card bare_card_in(const cache::Database::Rows& row) {
  return {MarkId(row.bytes(0)), static_cast<GroupId>(row.number(1)), row.number(2)};
}

// Of one for words and details too.
Card card_in(const cache::Database::Rows& row) {
  Card card = bare_card_in(row);
  card.words = row.bytes(3);
  card.details = Details(row.bytes(4));
  return card;
}

}  // namespace

bool MarkTable::read(const MarkId& id, Mark& mark, Filing& filing) const {
  auto row = database_.query(
      "SELECT row, bodies.grp, card_hash, body FROM cards JOIN bodies USING (row) "
      "WHERE id = ?",
      id);
  if (!row.next()) return false;
  decode(row.bytes(3), fleet_, run_, mark);
  mark.group = row.number(1);
  filing = {row.number(0), mark.group, static_cast<uint64_t>(row.number(2)), hash_of_keys(mark)};
  for (const KnownHold& hold : mark.holds) filing.holds.push_back(hold.id);
  return true;
}

void MarkTable::write(const Mark& mark, Filing& filing) {
  const std::string words = words_of(mark);
  const Bytes details = details_of(mark, run_);
  const uint64_t keys_hash = hash_of_keys(mark);
  const uint64_t card_hash = hash_of(details, hash_of(words, keys_hash));
  const int64_t made_unix_ms = mark.info.made_unix_ms();
  const bool is_new = filing.row == 0;
  if (is_new) {
    database_.run("INSERT INTO cards VALUES (NULL, ?, ?, ?, ?, ?, ?)", mark.id, mark.group,
                  made_unix_ms, mark.session.id(), words, details);
    filing.row = database_.last_row();
  } else {
    // SQLite rewrites the index of each column that is named, changed or not.
    if (keys_hash != filing.keys_hash) {
      database_.run("UPDATE cards SET made = ?, session = ? WHERE row = ?", made_unix_ms,
                    mark.session.id(), filing.row);
    }
    if (card_hash != filing.card_hash) {
      database_.run("UPDATE cards SET words = ?, details = ? WHERE row = ?", words, details,
                    filing.row);
    }
    if (mark.group != filing.group)
      database_.run("UPDATE cards SET grp = ? WHERE row = ?", mark.group, filing.row);
  }
  database_.run("REPLACE INTO bodies VALUES (?, ?, ?, ?)", filing.row, mark.group, card_hash,
                encode(mark, run_));
  write_holds(mark, filing);

  const size_t block = filing.row / kRowsInBlock;
  if (is_new || card_hash != filing.card_hash) {
    forget_block_of(filing.row);
  } else if (block < blocks_.size() && blocks_[block] && !database_.has_failed()) {
    std::ranges::lower_bound(blocks_[block]->entries, filing.row % kRowsInBlock, {},
                             &Block::Entry::row)
        ->group = mark.group;
  }
  filing.group = mark.group;
  filing.card_hash = card_hash;
  filing.keys_hash = keys_hash;
}

void MarkTable::write_holds(const Mark& mark, Filing& filing) {
  std::erase_if(filing.holds, [&](const HoldId& id) {
    const bool is_over = std::ranges::count(mark.holds, id, &KnownHold::id) == 0;
    if (is_over) database_.run("DELETE FROM holds WHERE id = ?", id);
    return is_over;
  });
  for (const KnownHold& hold : mark.holds) {
    if (std::ranges::count(filing.holds, hold.id) > 0) continue;
    database_.run("REPLACE INTO holds VALUES (?, ?)", hold.id, mark.id);
    filing.holds.push_back(hold.id);
  }
}

void MarkTable::erase(const Filing& filing) {
  if (filing.row == 0) return;
  database_.run("DELETE FROM cards WHERE row = ?", filing.row);
  database_.run("DELETE FROM bodies WHERE row = ?", filing.row);
  for (const HoldId& id : filing.holds) database_.run("DELETE FROM holds WHERE id = ?", id);
  forget_block_of(filing.row);
}

std::optional<MarkId> MarkTable::mark_of(const HoldId& hold) const {
  auto row = database_.query("SELECT mark FROM holds WHERE id = ?", hold);
  return row.next() ? std::optional(MarkId(row.bytes(0))) : std::nullopt;
}

void MarkTable::clear() {
  blocks_.clear();
  block_bytes_ = 0;
}

void MarkTable::list_group(GroupId group, Place& after, size_t limit,
                           std::vector<MarkId>& ids) const {
  auto row = database_.query(
      "SELECT id, session, row FROM cards WHERE grp = ? AND (session, row) > (?, ?) "
      "ORDER BY session, row",
      group, after.session, after.row);
  for (; limit > 0 && row.next(); --limit) {
    ids.emplace_back(row.bytes(0));
    after = {Bytes(row.bytes(1)), row.number(2)};
  }
}

void MarkTable::walk(const Prefix<MarkId>& prefix,
                     const std::function<bool(const Card&)>& visit) const {
  auto row = database_.query("SELECT id, grp, made FROM cards WHERE id BETWEEN ? AND ? ORDER BY id",
                             prefix.lowest(), prefix.highest());
  while (row.next() && visit(bare_card_in(row))) continue;
}

void MarkTable::walk_back(std::pair<int64_t, MarkId> before,
                          const std::function<bool(const Card&)>& visit) const {
  auto row = database_.query(
      "SELECT id, grp, made FROM cards WHERE (made, id) < (?, ?) ORDER BY made DESC, id DESC",
      before.first, before.second);
  while (row.next() && visit(bare_card_in(row))) continue;
}

void MarkTable::walk_on(std::pair<int64_t, MarkId> after,
                        const std::function<bool(const Card&)>& visit) const {
  auto row =
      database_.query("SELECT id, grp, made FROM cards WHERE (made, id) > (?, ?) ORDER BY made, id",
                      after.first, after.second);
  while (row.next() && visit(bare_card_in(row))) continue;
}

void MarkTable::scan(const Prefix<MarkId>& prefix, const Visit& visit) const {
  auto row =
      database_.query("SELECT id, grp, made, words, details FROM cards WHERE id BETWEEN ? AND ?",
                      prefix.lowest(), prefix.highest());
  while (row.next()) visit(card_in(row));
}

void MarkTable::scan(const Prefix<SessionId>& prefix, const Visit& visit) const {
  auto row = database_.query(
      "SELECT id, grp, made, words, details FROM cards WHERE session BETWEEN ? AND ?",
      prefix.lowest(), prefix.highest());
  while (row.next()) visit(card_in(row));
}

void MarkTable::scan(const Wanted& wanted, const Visit& visit) const {
  for (size_t number = count_blocks(); number-- > 0;) {
    const Block* const kept = blocks_[number].get();
    if (kept != nullptr && (kept->has_details || !wanted.with_details)) {
      scan(*kept, wanted, visit);
    } else {
      const Block block = read_block(number, wanted.with_details || has_room_for_details());
      scan(block, wanted, visit);
      keep(number, block);
    }
  }
}

bool MarkTable::read_ahead() const {
  constexpr size_t kBlocksAtOnce = 16;
  const size_t count = count_blocks();
  for (size_t left = kBlocksAtOnce; next_ahead_ < count; ++next_ahead_) {
    if (blocks_[next_ahead_] != nullptr) continue;
    if (left-- == 0) return true;
    if (!keep(next_ahead_, read_block(next_ahead_, has_room_for_details()))) break;
  }
  next_ahead_ = 0;
  return false;
}

size_t MarkTable::count_blocks() const {
  auto last = database_.query("SELECT max(row) FROM cards");
  const size_t count = last.next() ? last.number(0) / kRowsInBlock + 1 : 0;
  blocks_.resize(std::max(blocks_.size(), count));
  return count;
}

// Most searches are by text, so the words of all marks come first.
bool MarkTable::has_room_for_details() const {
  constexpr size_t kUsualBytes = 256;  // Of a card with its details.
  return blocks_.size() * kRowsInBlock * kUsualBytes <= most_bytes_;
}

// Each scan reads every block, so to swap one for another would gain nothing.
bool MarkTable::keep(size_t number, const Block& block) const {
  std::unique_ptr<Block>& kept = blocks_[number];
  const size_t bytes = block_bytes_ - (kept ? kept->bytes() : 0) + block.bytes();
  if (bytes > most_bytes_) return false;
  block_bytes_ = bytes;
  kept = std::make_unique<Block>(block);  // A copy has no room to spare.
  return true;
}

size_t MarkTable::Block::bytes() const {
  return sizeof(Block) + entries.size() * sizeof(Entry) + words.size() + details.size();
}

MarkTable::Block MarkTable::read_block(size_t number, bool with_details) const {
  const auto first = static_cast<int64_t>(number) * kRowsInBlock;
  auto row = database_.query(
      "SELECT id, grp, made, words, details, row FROM cards WHERE row >= ? AND row < ?", first,
      first + kRowsInBlock);
  Block block{.has_details = with_details};
  block.entries.reserve(kRowsInBlock);
  while (row.next()) {
    const Card card = bare_card_in(row);
    block.words += row.bytes(3);
    if (with_details) block.details += row.bytes(4);
    block.entries.push_back(
        {card.made_unix_ms, card.id, static_cast<uint16_t>(row.number(5) - first), card.group,
         static_cast<uint32_t>(block.words.size()), static_cast<uint32_t>(block.details.size())});
  }
  return block;
}

// A find that runs from one card's words into the next costs only a visit.
void MarkTable::scan(const Block& block, const Wanted& wanted, const Visit& visit) {
  const std::string_view words = block.words;
  const BytesView details = block.details;
  size_t found = wanted.text.empty() ? 0 : find_text(words, wanted.text);
  uint32_t words_start = 0;
  uint32_t details_start = 0;
  for (const Block::Entry& entry : block.entries) {
    if (found == std::string_view::npos) return;
    if (found < entry.words_end) {
      visit({entry.id, entry.group, entry.made_unix_ms,
             words.substr(words_start, entry.words_end - words_start),
             Details(details.substr(details_start, entry.details_end - details_start))});
      if (!wanted.text.empty()) found = find_text(words, wanted.text, entry.words_end);
    }
    words_start = entry.words_end;
    details_start = entry.details_end;
  }
}

void MarkTable::forget_block_of(int64_t row) const {
  const size_t number = row / kRowsInBlock;
  if (number >= blocks_.size() || !blocks_[number]) return;
  block_bytes_ -= blocks_[number]->bytes();
  blocks_[number].reset();
}

}  // namespace tickrec::gateway
