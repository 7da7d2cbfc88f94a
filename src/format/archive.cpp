#include "format/archive.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/files.hpp"
#include "base/limits.hpp"

namespace tickrec::format {
namespace {

constexpr std::string_view kMagic = "tickrec archive\n";
constexpr uint32_t kVersion = 1;
constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr size_t kHeaderBytes = kMagic.size() + 2 * sizeof(uint32_t) + kChecksumBytes;
constexpr size_t kEntryHeadBytes = 2 * sizeof(uint32_t) + ObjectId::kSize + kChecksumBytes;
// How much is read at once in the search for the entry after a damaged one.
constexpr uint64_t kSearchBytes = limits::kMiB;

enum EntryType : uint32_t { kSession = 1, kObject, kPiece, kHold, kFact, kEnd };

// Seeded by the offset, so that an entry is valid only where it was written.
uint64_t checksum(BytesView fields, uint64_t offset) {
  return XXH3_64bits_withSeed(fields.data(), fields.size(), offset);
}

void seal(Bytes& fields, uint64_t offset) { ByteWriter(fields).fixed(checksum(fields, offset)); }

[[noreturn]] void damaged_at(uint64_t offset) {
  fail(Cause::kDamaged, "the archive is damaged at byte {}; copy or export it again", offset);
}

bool is_sealed(BytesView sealed, uint64_t offset) {
  ByteReader reader(sealed);
  const BytesView fields = reader.raw(sealed.size() - kChecksumBytes);
  return reader.fixed<uint64_t>() == checksum(fields, offset);
}

[[noreturn]] void cut_short(uint64_t file_bytes) {
  fail(Cause::kDamaged, "the archive is cut short after {} bytes; copy or export it again",
       file_bytes);
}

}  // namespace

Archive::Archive(ReadAt read_at, uint64_t file_bytes) : read_at_(std::move(read_at)) {
  read_header(file_bytes);
  const bool ended = read_entries(file_bytes);
  if (session_.id().empty() || (kind_ != ArchiveKind::kRecording && !ended)) cut_short(file_bytes);
  if (ended && intact_bytes_ != file_bytes) damaged_at(intact_bytes_);
  if (first_damage_) forget_what_lacks_objects();
  for (const Hold& hold : holds_) {
    pieces_.insert(pieces_.end(), hold.pieces().begin(), hold.pieces().end());
  }
}

void Archive::read_header(uint64_t file_bytes) {
  const Bytes header = read_at_(0, std::min<uint64_t>(file_bytes, kHeaderBytes));
  if (!kMagic.starts_with(header.substr(0, kMagic.size()))) {
    fail(Cause::kDamaged, "this is not a tickrec archive; `tickrec export` writes one");
  }
  if (header.size() < kHeaderBytes) cut_short(file_bytes);
  if (!is_sealed(header, 0)) damaged_at(0);
  ByteReader reader(BytesView(header).substr(kMagic.size()));
  if (const auto version = reader.fixed<uint32_t>(); version > kVersion) {
    fail(Cause::kRefused, "the archive is of version {} and this tickrec reads up to {}; upgrade",
         version, kVersion);
  }
  kind_ = reader.fixed<ArchiveKind>();
  intact_bytes_ = kHeaderBytes;
}

// True if it stopped at the end entry.
bool Archive::read_entries(uint64_t file_bytes) {
  std::optional<ObjectId> unchecked;  // The object just before `at`.
  for (uint64_t at = kHeaderBytes; file_bytes - at >= kEntryHeadBytes;) {
    const Bytes head = read_at_(at, kEntryHeadBytes);
    ByteReader reader(head);
    const auto type = reader.fixed<uint32_t>();
    const Place place{at + kEntryHeadBytes, reader.fixed<uint32_t>()};
    const ObjectId id(reader.raw(ObjectId::kSize));
    if (!is_sealed(head, at) || place.size > limits::kMessageBytes) {
      note_damage(at);
      if (unchecked && !read_content(objects_.at(*unchecked), *unchecked))
        objects_.erase(*unchecked);
      unchecked.reset();
      at = find_entry_after(at, file_bytes);
      continue;
    }
    if (place.size > file_bytes - place.offset) break;
    at = intact_bytes_ = place.offset + place.size;
    unchecked.reset();
    if (type == kObject) objects_.insert_or_assign(id, place);
    // A recording may be hours long, so its objects are checked only when they are used.
    if (type == kObject && kind_ == ArchiveKind::kRecording) {
      unchecked = id;
    } else if (const std::optional<Object> entry = read_content(place, id); !entry) {
      note_damage(place.offset);
    } else if (type == kEnd) {
      return true;
    } else {
      take_entry(type, entry->content());
    }
  }
  return false;
}

void Archive::take_entry(uint32_t type, BytesView content) {
  if (type == kSession) session_ = parse<SessionInfo>(content, "the archive's session");
  if (type == kPiece) pieces_.push_back(parse<Piece>(content, "a piece in the archive"));
  if (type == kHold) holds_.push_back(parse<Hold>(content, "a mark in the archive"));
  if (type == kFact) facts_.push_back(parse<Fact>(content, "an edit in the archive"));
}

// A power cut keeps any part of what a recording had not synced, so damage there costs only the
// entries that it touches.
void Archive::note_damage(uint64_t offset) {
  if (kind_ != ArchiveKind::kRecording || session_.id().empty()) damaged_at(offset);
  if (!first_damage_) first_damage_ = offset;
}

// The end of the file if there is none. A head is valid only at its own offset, so nothing inside
// an object passes for one.
uint64_t Archive::find_entry_after(uint64_t offset, uint64_t file_bytes) const {
  for (uint64_t start = offset + 1; start + kEntryHeadBytes <= file_bytes; start += kSearchBytes) {
    const Bytes bytes =
        read_at_(start, std::min(file_bytes - start, kSearchBytes + kEntryHeadBytes - 1));
    for (size_t at = 0; at + kEntryHeadBytes <= bytes.size(); ++at) {
      const BytesView head = BytesView(bytes).substr(at, kEntryHeadBytes);
      const auto type = ByteReader(head).fixed<uint32_t>();
      if (type >= kSession && type <= kEnd && is_sealed(head, start + at)) return start + at;
    }
  }
  return file_bytes;
}

// A mark's window stays, so that opening it says what it lacks and no other mark stands in for it.
void Archive::forget_what_lacks_objects() {
  const auto lacks_objects = [&](const Piece& piece) {
    return !std::ranges::all_of(piece.objects(),
                                [&](const Bytes& id) { return objects_.contains(ObjectId(id)); });
  };
  std::erase_if(pieces_, lacks_objects);
  std::erase_if(holds_, [&](const Hold& hold) {
    return !is_window(hold.purpose()) && std::ranges::any_of(hold.pieces(), lacks_objects);
  });
}

std::optional<Object> Archive::read_content(Place place, const ObjectId& id) const {
  Object content(read_at_(place.offset, place.size));
  if (content.id() != id) return std::nullopt;
  return content;
}

std::optional<Object> Archive::object(const ObjectId& id) const {
  const auto found = objects_.find(id);
  if (found == objects_.end()) return std::nullopt;
  std::optional<Object> content = read_content(found->second, id);
  if (!content) damaged_at(found->second.offset);
  return content;
}

bool is_archive(const std::filesystem::path& path) {
  return read_start(path, kMagic.size()) == kMagic;
}

ArchiveWriter::ArchiveWriter(WriteAt write_at, ArchiveKind kind, const SessionInfo& session)
    : write_at_(std::move(write_at)), size_(kHeaderBytes) {
  Bytes header(kMagic);
  ByteWriter(header).fixed(kVersion);
  ByteWriter(header).fixed(kind);
  seal(header, 0);
  write_at_(0, header);
  append(kSession, Object(session.SerializeAsString()));
}

ArchiveWriter::ArchiveWriter(WriteAt write_at, const Archive& recording)
    : write_at_(std::move(write_at)),
      objects_(recording.objects_),
      size_(recording.intact_bytes()) {}

void ArchiveWriter::forget_if_damaged(const ObjectId& id, const Archive::ReadAt& read_at) {
  const auto found = objects_.find(id);
  if (found == objects_.end()) return;
  const auto [offset, size] = found->second;
  const uint64_t head = offset - kEntryHeadBytes;
  if (!is_sealed(read_at(head, kEntryHeadBytes), head) || Object(read_at(offset, size)).id() != id)
    objects_.erase(found);
}

void ArchiveWriter::add(const Object& object) {
  if (has(object.id())) return;
  const Archive::Place place{size_ + kEntryHeadBytes,
                             static_cast<uint32_t>(object.content().size())};
  append(kObject, object);
  objects_.emplace(object.id(), place);
}

void ArchiveWriter::add(const Piece& piece) { append(kPiece, Object(piece.SerializeAsString())); }
void ArchiveWriter::add(const Hold& hold) { append(kHold, Object(hold.SerializeAsString())); }
void ArchiveWriter::add(const Fact& fact) { append(kFact, Object(fact.SerializeAsString())); }
void ArchiveWriter::finish() { append(kEnd, Object("")); }

void ArchiveWriter::append(uint32_t type, const Object& content) {
  Bytes entry;
  ByteWriter writer(entry);
  writer.fixed(type);
  writer.fixed(static_cast<uint32_t>(content.size()));
  writer.raw(content.id().view());
  seal(entry, size_);
  writer.raw(content.content());
  write_at_(size_, entry);
  size_ += entry.size();
}

}  // namespace tickrec::format
