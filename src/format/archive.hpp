#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "format/archive_name.hpp"
#include "format/records.hpp"

// One session's pieces, marks and objects in one file, which re-runs with no cluster. See
// docs/formats/archive.md.
namespace tickrec::format {

enum class ArchiveKind : uint32_t {
  kExport = 1,     // Whole or refused: it must end as its writer ended it.
  kRecording = 2,  // Grows while a room runs, so it may be cut short or have holes.
  kBackup = 3,     // As an export, but its objects are in the folder of its backup.
};

// Reads an archive. Everything but the objects' bytes is kept in memory.
class Archive {
 public:
  // Returns exactly the bytes asked for, which are always inside the file.
  using ReadAt = std::function<Bytes(uint64_t offset, size_t size)>;

  // Throws kDamaged if it is not an archive, has no readable session, or is an export that was cut
  // short or damaged; and kRefused if it is of a newer version.
  Archive(ReadAt read_at, uint64_t file_bytes);

  ArchiveKind kind() const { return kind_; }
  const SessionInfo& session() const { return session_; }
  // Those of the holds too.
  const std::vector<Piece>& pieces() const { return pieces_; }
  const std::vector<Hold>& holds() const { return holds_; }
  const std::vector<Fact>& facts() const { return facts_; }
  // Nothing if it is not here. Throws kDamaged.
  std::optional<Object> object(const ObjectId& id) const;

  // Where the last whole entry ends.
  uint64_t intact_bytes() const { return intact_bytes_; }
  // Where a recording's first entry that was left out as damaged is.
  std::optional<uint64_t> first_damage() const { return first_damage_; }

 private:
  friend class ArchiveWriter;
  struct Place {
    uint64_t offset;
    uint32_t size;
  };
  void read_header(uint64_t file_bytes);
  bool read_entries(uint64_t file_bytes);
  void take_entry(uint32_t type, BytesView content);
  void note_damage(uint64_t offset);
  uint64_t find_entry_after(uint64_t offset, uint64_t file_bytes) const;
  void forget_what_lacks_objects();
  // Nothing if it is damaged.
  std::optional<Object> read_content(Place place, const ObjectId& id) const;

  ReadAt read_at_;
  ArchiveKind kind_{};
  SessionInfo session_;
  std::vector<Piece> pieces_;
  std::vector<Hold> holds_;
  std::vector<Fact> facts_;
  std::map<ObjectId, Place> objects_;
  uint64_t intact_bytes_ = 0;
  std::optional<uint64_t> first_damage_;
};

// Whether a file is there, and starts as an archive does.
bool is_archive(const std::filesystem::path& path);

// Appends to an archive. Add a piece or a hold after its objects, so that a recording that is cut
// short names nothing that it lacks. If `write_at` throws, nothing was added, but cut the file to
// size() before going on.
class ArchiveWriter {
 public:
  using WriteAt = std::function<void(uint64_t offset, BytesView bytes)>;

  // Starts an empty file.
  ArchiveWriter(WriteAt write_at, ArchiveKind kind, const SessionInfo& session);
  // Goes on with a recording, whose file has been cut to its intact_bytes().
  ArchiveWriter(WriteAt write_at, const Archive& recording);

  bool has(const ObjectId& id) const { return objects_.contains(id); }
  // Reads the object back. If the file no longer has it whole, it counts as not yet added.
  void forget_if_damaged(const ObjectId& id, const Archive::ReadAt& read_at);
  // Equal objects are stored once.
  void add(const Object& object);
  void add(const Piece& piece);
  void add(const Hold& hold);
  void add(const Fact& fact);
  // Ends an export.
  void finish();

  uint64_t size() const { return size_; }

 private:
  void append(uint32_t type, const Object& content);

  WriteAt write_at_;
  std::map<ObjectId, Archive::Place> objects_;
  uint64_t size_ = 0;
};

}  // namespace tickrec::format
