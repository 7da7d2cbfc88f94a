#include "rerun/backup/backup_folder.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "base/files.hpp"
#include "base/text.hpp"
#include "rerun/backup/bucket_backup.hpp"
#include "rerun/source/file_recording.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLabel = "tickrec-backup-1";

bool is_unused(const fs::path& path) {
  const auto is_the_disks_own = [](const fs::path& file) {
    return file.filename() == "lost+found";
  };
  return !fs::exists(path) || (fs::is_directory(path) &&
                               std::ranges::all_of(fs::directory_iterator(path), is_the_disks_own));
}

}  // namespace

BackedUpMark BackedUpMark::read(const fs::path& file) {
  const FileRecording recording(file);
  if (recording.mark() == nullptr || to_hex(recording.mark()->id()) != file.stem())
    fail(Cause::kDamaged, "{} does not hold the mark that it names", printable(file.native()));
  return {recording.holds(), recording.facts()};
}

Bytes BackedUpMark::encode() const {
  Bytes content;
  format::ArchiveWriter archive([&](uint64_t /*offset*/, BytesView bytes) { content += bytes; },
                                format::ArchiveKind::kBackup, holds.at(0).session());
  for (const format::Hold& hold : holds) archive.add(hold);
  for (const format::Fact& edit : edits) archive.add(edit);
  archive.finish();
  return content;
}

std::vector<ObjectId> BackedUpMark::objects() const {
  std::vector<ObjectId> ids;
  for (const format::Hold& hold : holds) {
    for (const format::Piece& piece : hold.pieces()) {
      for (const Bytes& id : piece.objects()) ids.emplace_back(id);
    }
  }
  return ids;
}

bool keep_the_same(const format::Hold& one, const format::Hold& other) {
  const auto bytes_of = [](const format::Piece& piece) { return piece.SerializeAsString(); };
  return one.purpose() == other.purpose() && format::window_of(one) == format::window_of(other) &&
         std::ranges::equal(one.pieces(), other.pieces(), {}, bytes_of, bytes_of);
}

BackupFolder::BackupFolder(const std::string& place, Use use, const protocol::Settings& settings)
    : path_(place) {
  const bool writes = use == Use::kWrite;
  if (names_a_bucket(place)) {
    BucketBackup opened = open_bucket_backup(place, settings, writes);
    path_ = std::move(opened.folder);
    contents_ = std::move(opened.contents);
    return;
  }
  const fs::path& path = path_;
  const std::string name = printable(place);
  if (!fs::exists(path / kLabel)) {
    if (!writes) fail(Cause::kInvalid, "{} is not a backup; `tickrec backup` makes one", name);
    if (!is_unused(path)) fail(Cause::kInvalid, "{} is neither a backup nor an empty folder", name);
    if (fs::create_directories(path)) fs::permissions(path, fs::perms::owner_all);
    sync_name(fs::canonical(path));
  }
  lock_ =
      Fd(open((path / kLabel).c_str(), O_CLOEXEC | (writes ? O_RDWR | O_CREAT : O_RDONLY), 0600),
         "open " + name);
  if (flock(lock_.get(), LOCK_NB | (writes ? LOCK_EX : LOCK_SH)) != 0) {
    if (errno != EWOULDBLOCK) fail_errno("lock " + name);
    fail(Cause::kRefused, "another backup or restore is using {}", name);
  }
  for (const Shelf shelf : {Shelf::kMarks, Shelf::kReleased}) {
    if (writes) fs::create_directory(path_of(shelf));
  }
  contents_ = contents_in_folder(path, writes);
}

void BackupFolder::write(const fs::path& file, BytesView content) const {
  write_file(file, content, 0600);
  contents_->keep(file);
}

fs::path BackupFolder::path_of(Shelf shelf) const {
  return path_ / (shelf == Shelf::kMarks ? "marks" : "released");
}

std::vector<MarkId> BackupFolder::marks(Shelf shelf) const {
  std::vector<MarkId> marks;
  for (const fs::directory_entry& file : fs::directory_iterator(path_of(shelf))) {
    const auto id = id_in_name<MarkId>(file.path().stem());
    if (id && file.path().extension() == format::kArchiveExtension) marks.push_back(*id);
  }
  std::ranges::sort(marks);
  return marks;
}

fs::path BackupFolder::file_of(const MarkId& mark, Shelf shelf) const {
  return path_of(shelf) / fmt::format("{}{}", mark.hex(), format::kArchiveExtension);
}

bool BackupFolder::move_to(Shelf shelf, const MarkId& mark) const {
  const fs::path from = file_of(mark, shelf == Shelf::kMarks ? Shelf::kReleased : Shelf::kMarks);
  if (!fs::exists(from)) return false;
  if (std::rename(from.c_str(), file_of(mark, shelf).c_str()) != 0)
    fail_errno("move " + printable(from.native()));
  sync_name(file_of(mark, shelf));
  contents_->keep(file_of(mark, shelf));
  return true;
}

}  // namespace tickrec::rerun
