#include "format/archive.hpp"

#include <xxhash.h>

#include "base/limits.hpp"

namespace tickrec::format {
namespace {

constexpr std::string_view kMagic = "tickrec archive\n";
constexpr uint32_t kVersion = 1;
constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr size_t kHeaderBytes = kMagic.size() + 2 * sizeof(uint32_t) + kChecksumBytes;
constexpr size_t kEntryHeadBytes = 2 * sizeof(uint32_t) + ObjectId::kSize + kChecksumBytes;

enum EntryType : uint32_t { kSession = 1, kObject, kPiece, kHold, kFact, kEnd };

// Seeded by the offset, so that an entry is valid only where it was written.
uint64_t checksum(BytesView fields, uint64_t offset) {
  return XXH3_64bits_withSeed(fields.data(), fields.size(), offset);
}

void seal(Bytes& fields, uint64_t offset) { ByteWriter(fields).fixed(checksum(fields, offset)); }

[[noreturn]] void damaged_at(uint64_t offset) {
  fail(Cause::kDamaged, "the archive is damaged at byte {}; copy or export it again", offset);
}

void check_seal(BytesView sealed, uint64_t offset) {
  ByteReader reader(sealed);
  const BytesView fields = reader.raw(sealed.size() - kChecksumBytes);
  if (reader.fixed<uint64_t>() != checksum(fields, offset)) damaged_at(offset);
}

[[noreturn]] void cut_short(uint64_t file_bytes) {
  fail(Cause::kDamaged, "the archive is cut short after {} bytes; copy or export it again",
       file_bytes);
}

}  // namespace

Archive::Archive(ReadAt read_at, uint64_t file_bytes) : read_at_(std::move(read_at)) {
  read_header(file_bytes);
  const bool ended = read_entries(file_bytes);
  if (session_.id().empty() || (kind_ == ArchiveKind::kExport && !ended)) cut_short(file_bytes);
  if (ended && intact_bytes_ != file_bytes) damaged_at(intact_bytes_);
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
  check_seal(header, 0);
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
  while (file_bytes - intact_bytes_ >= kEntryHeadBytes) {
    const Bytes head = read_at_(intact_bytes_, kEntryHeadBytes);
    check_seal(head, intact_bytes_);
    ByteReader reader(head);
    const auto type = reader.fixed<uint32_t>();
    const Place place{intact_bytes_ + kEntryHeadBytes, reader.fixed<uint32_t>()};
    const ObjectId id(reader.raw(ObjectId::kSize));
    if (place.size > limits::kMessageBytes) damaged_at(intact_bytes_);
    if (place.size > file_bytes - place.offset) break;
    intact_bytes_ = place.offset + place.size;

    if (type == kObject) objects_.emplace(id, place);
    // A recording may be hours long, so its objects are checked only when they are used.
    if (type == kObject && kind_ == ArchiveKind::kRecording) continue;
    const Object entry = read_content(place, id);
    if (type == kSession) session_ = parse<SessionInfo>(entry.content(), "the archive's session");
    if (type == kPiece) pieces_.push_back(parse<Piece>(entry.content(), "a piece in the archive"));
    if (type == kHold) holds_.push_back(parse<Hold>(entry.content(), "a mark in the archive"));
    if (type == kFact) facts_.push_back(parse<Fact>(entry.content(), "an edit in the archive"));
    if (type == kEnd) return true;
  }
  return false;
}

Object Archive::read_content(Place place, const ObjectId& id) const {
  Object content(read_at_(place.offset, place.size));
  if (content.id() != id) damaged_at(place.offset);
  return content;
}

std::optional<Object> Archive::object(const ObjectId& id) const {
  const auto found = objects_.find(id);
  if (found == objects_.end()) return std::nullopt;
  return read_content(found->second, id);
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
    : write_at_(std::move(write_at)), size_(recording.intact_bytes()) {
  for (const auto& [id, place] : recording.objects_) objects_.insert(id);
}

void ArchiveWriter::add(const Object& object) {
  if (has(object.id())) return;
  append(kObject, object);
  objects_.insert(object.id());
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
