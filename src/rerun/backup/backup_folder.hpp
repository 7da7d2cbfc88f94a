#pragma once

#include "base/fd.hpp"
#include "format/records.hpp"
#include "protocol/settings.hpp"
#include "rerun/backup/backup_contents.hpp"

// The files of a backup. See docs/formats/backup.md.
namespace tickrec::rerun {

// What a backup has of one mark, besides the objects that its holds name.
struct BackedUpMark {
  std::vector<format::Hold> holds;
  std::vector<format::Fact> edits;

  // Throws kDamaged, and kNotFound if there is no such file. It then has at least one hold.
  static BackedUpMark read(const std::filesystem::path& file);
  Bytes encode() const;
  std::vector<ObjectId> objects() const;
};

// Whether they keep the same pieces for the same purpose. A hold gets a new id when it is restored.
bool keep_the_same(const format::Hold& one, const format::Hold& other);

class BackupFolder {
 public:
  enum class Use : uint8_t { kRead, kWrite };
  enum class Shelf : uint8_t { kMarks, kReleased };

  // To write, it makes a backup of an empty or absent folder. Throws kInvalid for any other that is
  // no backup, and kRefused if a writer would share it with anyone. If `place` is an s3:// URL,
  // path() is a temporary folder.
  BackupFolder(const std::string& place, Use use, const protocol::Settings& settings);

  std::vector<MarkId> marks(Shelf shelf = Shelf::kMarks) const;
  std::filesystem::path file_of(const MarkId& mark, Shelf shelf = Shelf::kMarks) const;
  // From the other shelf. False if it is not there. Even this can meet a full disk.
  bool move_to(Shelf shelf, const MarkId& mark) const;
  const std::filesystem::path& path() const { return path_; }
  BackupContents& contents() const { return *contents_; }
  // The one way to write a file in it. As an OutputFile does.
  void write(const std::filesystem::path& file, BytesView content) const;

 private:
  std::filesystem::path path_of(Shelf shelf) const;

  std::filesystem::path path_;
  Fd lock_;
  std::unique_ptr<BackupContents> contents_;
};

}  // namespace tickrec::rerun
