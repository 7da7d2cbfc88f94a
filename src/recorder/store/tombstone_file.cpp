#include "recorder/store/tombstone_file.hpp"

#include "base/limits.hpp"

namespace tickrec::recorder {
namespace {

// A page's payload begins with its last mark, so that a search need not read its rows.
constexpr size_t kRowBytesInPage = kTombstonePageBytes - kEntryHeaderBytes - MarkId::kSize;
// Ids are random, so a guess from their values nearly always lands within a page or two. Past this
// many they are evidently not, and the search halves what is left.
constexpr int kMostGuesses = 4;

MarkId last_mark_of(BytesView page) { return MarkId(page.substr(0, MarkId::kSize)); }
MarkId first_mark_of(BytesView page) { return MarkId(page.substr(MarkId::kSize, MarkId::kSize)); }

// From 0 to 1, in order of id.
double position_of(const MarkId& mark) {
  return static_cast<double>(__builtin_bswap64(ByteReader(mark.view()).fixed<uint64_t>())) *
         0x1p-64;
}

}  // namespace

TombstoneRow TombstoneRow::of(format::Tombstone tombstone) {
  TombstoneRow row{MarkId(tombstone.mark()), tombstone.hold()};
  // No token has a longer name, and a row must fit a page.
  format::Tombstone rest;
  rest.set_by(tombstone.by().size() <= limits::kNameBytes ? tombstone.by() : "");
  rest.set_unix_ms(tombstone.unix_ms());
  row.rest = rest.SerializeAsString();
  return row;
}

format::Tombstone TombstoneRow::tombstone() const {
  auto tombstone = format::parse<format::Tombstone>(rest, "a tombstone");
  tombstone.set_mark(mark.bytes());
  tombstone.set_hold(hold);
  return tombstone;
}

std::optional<Bytes> TombstoneFile::read(uint32_t page) const try {
  const uint32_t offset = page * kTombstonePageBytes;
  Bytes bytes = file->read(offset, kTombstonePageBytes);
  const std::optional<Entry> entry = decode_entry(id, offset, bytes);
  if (!entry || entry->kind != EntryKind::kTombstonePage) return std::nullopt;
  bytes.resize(entry->bytes());
  return std::move(bytes.erase(0, kEntryHeaderBytes));
} catch (const Error&) {
  return std::nullopt;
}

void TombstoneCursor::seek(const MarkId& mark) {
  if (row_ && row_->mark >= mark) return;
  if (!row_ || last_in_page_ < mark) find_page(mark);
  advance_to(mark);
}

void TombstoneCursor::advance() { advance_to(MarkId()); }

bool TombstoneCursor::load(uint32_t page) {
  next_page_ = page + 1;
  rows_ = file_.read(page).value_or("");
  read_bytes_ = MarkId::kSize;
  if (!rows_.empty()) last_in_page_ = last_mark_of(rows_);
  return !rows_.empty();
}

// Every row before page `low` is before `mark`, and none from page `high` on is.
void TombstoneCursor::find_page(const MarkId& mark) {
  uint32_t low = next_page_;
  uint32_t high = file_.pages;
  double low_position = row_ ? position_of(last_in_page_) : 0;
  double high_position = 1;
  for (int guesses = 0; low < high; ++guesses) {
    const bool guessable = guesses < kMostGuesses && low_position < high_position;
    const double part =
        guessable ? (position_of(mark) - low_position) / (high_position - low_position) : 0.5;
    const uint32_t guess =
        std::min<uint32_t>(low + std::clamp(part, 0., 1.) * (high - low), high - 1);
    uint32_t page = guess;
    while (page < high && !load(page)) ++page;
    if (page == high || first_mark_of(rows_) >= mark) {
      if (page < high) high_position = position_of(first_mark_of(rows_));
      high = guess;
    } else if (last_in_page_ < mark) {
      low = page + 1;
      low_position = position_of(last_in_page_);
    } else {
      return;
    }
  }
  rows_.clear();
  next_page_ = low;
}

void TombstoneCursor::advance_to(const MarkId& mark) {
  for (row_.reset(); !row_;) {
    if (read_bytes_ >= rows_.size()) {
      if (next_page_ == file_.pages) return;
      if (!load(next_page_)) skipped_ = true;
      continue;
    }
    ByteReader in(BytesView(rows_).substr(read_bytes_));
    const auto found = in.fixed<MarkId>();
    const BytesView hold = in.sized();
    const BytesView rest = in.sized();
    read_bytes_ = rows_.size() - in.rest().size();
    if (found >= mark) row_ = {found, Bytes(hold), Bytes(rest)};
  }
}

TombstoneMerger::TombstoneMerger(const std::vector<TombstoneFile>& files,
                                 std::vector<TombstoneRow> rows, const MarkId& first)
    : cursors_(files.begin(), files.end()), rows_(std::move(rows)) {
  for (TombstoneCursor& cursor : cursors_) cursor.seek(first);
}

std::optional<TombstoneRow> TombstoneMerger::next() {
  const TombstoneRow* least = next_row_ < rows_.size() ? &rows_[next_row_] : nullptr;
  for (const TombstoneCursor& cursor : cursors_) {
    const TombstoneRow* row = cursor.row();
    if (row != nullptr && (least == nullptr || row->key() < least->key())) least = row;
  }
  if (least == nullptr) return std::nullopt;
  TombstoneRow taken = *least;
  if (next_row_ < rows_.size() && rows_[next_row_].key() == taken.key()) ++next_row_;
  for (TombstoneCursor& cursor : cursors_) {
    if (cursor.row() != nullptr && cursor.row()->key() == taken.key()) cursor.advance();
  }
  return taken;
}

bool TombstoneMerger::skipped() const {
  return std::ranges::any_of(cursors_, &TombstoneCursor::skipped);
}

Bytes TombstonePacker::next_pages(uint64_t most_bytes) {
  Bytes pages;
  if (!waiting_) waiting_ = rows_.next();
  while (waiting_ && pages.size() + kTombstonePageBytes <= most_bytes) {
    Bytes rows;
    MarkId last;
    for (ByteWriter out(rows); waiting_; waiting_ = rows_.next()) {
      const size_t before = rows.size();
      out.fixed(waiting_->mark);
      out.sized(waiting_->hold);
      out.sized(waiting_->rest);
      if (rows.size() > kRowBytesInPage) {
        TICKREC_ASSERT(before > 0);
        rows.resize(before);
        break;
      }
      last = waiting_->mark;
    }
    const size_t end = pages.size() + kTombstonePageBytes;
    pages += encode_entry(id_, offset_, EntryKind::kTombstonePage, {last.view(), rows});
    pages.resize(end);
    offset_ += kTombstonePageBytes;
  }
  return pages;
}

}  // namespace tickrec::recorder
