#include "format/contents.hpp"

#include <array>
#include <deque>

#include "base/limits.hpp"

namespace tickrec::format {
namespace {

// Well within an object's limit, and large enough that 10 GB is a list of about 7,000.
constexpr size_t kPartBytes = 4 * limits::kMiB;
// A file of this size gets objects of its own. With more of them, every hold would be dearer.
constexpr size_t kLargeFileBytes = 512 * limits::kKiB;
constexpr uint8_t kVersion = 1;

enum LaneNumber : uint8_t { kTable, kSmall, kLarge, kLanes };
using Lists = std::array<std::vector<ObjectId>, kLanes>;

Lists read_lists(const Reading& contents, const ContentOf& content_of) {
  if (contents.answer.size() != ObjectId::kSize) fail(Cause::kDamaged, "a reading is damaged");
  const Bytes encoded = decompress(content_of(ObjectId(contents.answer)), kPartBytes);
  ByteReader in(encoded);
  if (in.fixed<uint8_t>() != kVersion)
    fail(Cause::kDamaged, "the files that the room read are of a newer format; upgrade tickrec");
  Lists lists;
  for (std::vector<ObjectId>& list : lists) {
    for (uint64_t left = in.varint(); left > 0; --left) list.emplace_back(in.raw(ObjectId::kSize));
  }
  return lists;
}

void require_sound(bool is_sound) {
  if (!is_sound) fail(Cause::kDamaged, "the list of the files that the room read is damaged");
}

Bytes read_table(const Reading& contents, const Lists& lists, const ContentOf& content_of) {
  require_sound(contents.number <= limits::kSetUpReadingBytes);
  Bytes table;
  for (const ObjectId& id : lists[kTable]) {
    table += decompress(content_of(id), kPartBytes);
    require_sound(table.size() <= 2 * contents.number);
  }
  return table;
}

// The runs of one lane, each joined to the one before if it continues that.
std::deque<Extent> stretches_of(const std::vector<Reading>& rows, LaneNumber lane) {
  std::deque<Extent> stretches;
  for (const Reading& row : rows) {
    const uint64_t place = ByteReader(row.answer).varint();
    if ((place % 2 != 0 ? kLarge : kSmall) != lane || place / 2 == 0) continue;
    if (stretches.empty() || stretches.back().path != row.path ||
        stretches.back().offset + stretches.back().bytes != row.number)
      stretches.push_back({Bytes(row.path), row.number});
    stretches.back().bytes += place / 2;
  }
  return stretches;
}

std::vector<Extent> take_first(std::deque<Extent>& stretches, uint64_t bytes) {
  std::vector<Extent> taken;
  for (; bytes > 0; bytes -= taken.back().bytes) {
    require_sound(!stretches.empty());
    Extent& next = stretches.front();
    taken.push_back({next.path, next.offset, std::min(bytes, next.bytes)});
    next.offset += taken.back().bytes;
    next.bytes -= taken.back().bytes;
    if (next.bytes == 0) stretches.pop_front();
  }
  return taken;
}

class LaneReader {
 public:
  LaneReader(std::span<const ObjectId> parts, const ContentOf& content_of)
      : parts_(parts), content_of_(content_of) {}

  void give(uint64_t size, const AppendBytes& append) {
    while (size > 0) {
      if (at_ == part_.size()) next_part();
      const BytesView some = BytesView(part_).substr(at_, size);
      append(some);
      at_ += some.size();
      size -= some.size();
    }
  }

 private:
  void next_part() {
    if (parts_.empty()) fail(Cause::kDamaged, "the files that the room read end too soon");
    part_ = decompress(content_of_(parts_.front()), kPartBytes);
    parts_ = parts_.subspan(1);
    at_ = 0;
  }

  std::span<const ObjectId> parts_;
  const ContentOf& content_of_;
  Bytes part_;
  size_t at_ = 0;
};

// All of a reading but the bytes of its answer, which come last.
Bytes head_of(Reading reading, uint64_t answer_bytes) {
  Bytes head;
  reading.answer = {};
  append_reading(head, reading);
  head.pop_back();
  ByteWriter(head).varint(answer_bytes);
  return head;
}

}  // namespace

ContentsWriter::Lane::Lane(Packer& packer, size_t (Packer::*add)(BytesView))
    : cutter(kPartBytes,
             [this, &packer, add](BytesView part) { parts.push_back((packer.*add)(part)); }) {}

ContentsWriter::ContentsWriter(Packer& packer)
    : packer_(packer),
      table_(packer, &Packer::add_sourceless),
      small_(packer, &Packer::add),
      large_(packer, &Packer::add) {}

void ContentsWriter::add(const Reading& run) {
  TICKREC_ASSERT(run.kind == ReadingKind::kBytes);
  if (run.path != path_ || run.version != version_ || run.number != end_) end_stretch();
  path_ = run.path;
  version_ = run.version;
  end_ = run.number + run.answer.size();
  held_runs_.emplace_back(run.answer.size(), run.error);
  is_large_ = is_large_ || held_bytes_.size() + run.answer.size() >= kLargeFileBytes;
  if (!is_large_) return void(held_bytes_.append(run.answer));
  large_.cutter.add(held_bytes_);
  large_.cutter.add(run.answer);
  list_runs(true);
}

void ContentsWriter::end_stretch() {
  large_.cutter.end();
  small_.cutter.add(held_bytes_);
  list_runs(false);
  is_large_ = false;
}

void ContentsWriter::list_runs(bool are_large) {
  uint64_t offset = end_;
  for (const auto& [size, error] : held_runs_) offset -= size;
  Bytes rows, place;
  for (const auto& [size, error] : held_runs_) {
    Reading row{ReadingKind::kBytes, path_, offset, version_, error};
    bytes_ += head_of(row, size).size() + size;
    place.clear();
    ByteWriter(place).varint(2 * size + (are_large ? 1 : 0));
    row.answer = place;
    append_reading(rows, row);
    offset += size;
  }
  table_.cutter.add(rows);
  held_runs_.clear();
  held_bytes_.clear();
}

void ContentsWriter::finish(Bytes& out) && {
  end_stretch();
  Bytes lists;
  ByteWriter writer(lists);
  writer.fixed(kVersion);
  for (Lane* const lane : {&table_, &small_, &large_}) {
    lane->cutter.end();
    writer.varint(lane->parts.size());
    for (const size_t part : lane->parts) writer.raw(packer_.id_of(part).view());
  }
  const ObjectId id = packer_.id_of(packer_.add_sourceless(lists));
  append_reading(out, {.kind = ReadingKind::kContents, .number = bytes_, .answer = id.view()});
}

std::vector<ObjectId> parts_of_contents(const Reading& contents, const ContentOf& content_of) {
  std::vector<ObjectId> ids;
  for (const std::vector<ObjectId>& list : read_lists(contents, content_of))
    ids.insert(ids.end(), list.begin(), list.end());
  return ids;
}

void read_contents(const Reading& contents, const ContentOf& content_of,
                   const AppendBytes& append) {
  const Lists lists = read_lists(contents, content_of);
  const Bytes table = read_table(contents, lists, content_of);
  LaneReader small(lists[kSmall], content_of), large(lists[kLarge], content_of);
  uint64_t left = contents.number;
  for (const Reading& row : unpack_readings(table)) {
    const uint64_t place = ByteReader(row.answer).varint();
    const Bytes head = head_of(row, place / 2);
    require_sound(head.size() + place / 2 <= left);
    left -= head.size() + place / 2;
    append(head);
    (place % 2 != 0 ? large : small).give(place / 2, append);
  }
  require_sound(left == 0);
}

ExtentsOfParts extents_of_contents(const Reading& contents, const ContentOf& content_of,
                                   const std::function<uint64_t(const ObjectId&)>& raw_bytes_of) {
  const Lists lists = read_lists(contents, content_of);
  const Bytes table = read_table(contents, lists, content_of);
  const std::vector<Reading> rows = unpack_readings(table);
  ExtentsOfParts extents;
  for (const LaneNumber lane : {kSmall, kLarge}) {
    std::deque<Extent> stretches = stretches_of(rows, lane);
    for (const ObjectId& part : lists.at(lane)) {
      const uint64_t bytes = raw_bytes_of(part);
      require_sound(bytes <= kPartBytes);
      extents.emplace(part, take_first(stretches, bytes));
    }
  }
  return extents;
}

}  // namespace tickrec::format
