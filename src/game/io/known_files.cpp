#include "game/io/known_files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "game/io/folder_names.hpp"

namespace tickrec::game {
namespace {

// Beyond the first, only what the game writes is kept. Beyond the second, that file is forgotten.
constexpr uint64_t kMostLearntBytes = 16 << 20;
constexpr uint64_t kMostKeptBytes = 64 << 20;
constexpr unsigned kUsualMask = 022;

// To `changes_`, these are the entries of any folder, and of one whose name is not known.
constexpr const char* kAnyEntries = "//";
constexpr const char* kUnnamedEntries = "/";

uint64_t usual_mode_of(unsigned char type) {
  return DTTOIF(type) | ((type == DT_DIR ? ACCESSPERMS : DEFFILEMODE) & ~kUsualMask);
}

}  // namespace

KnownFiles::Place KnownFiles::find(std::string_view path) {
  std::filesystem::path whole = (folder_ / path).lexically_normal();
  if (whole.is_absolute() && !first_folder_.empty()) {
    auto within = whole.lexically_relative(first_folder_);
    if (!within.empty() && *within.begin() != "..") whole = std::move(within);
  }
  Place place;
  auto part = whole.begin();
  for (; part != whole.end() && (*part == "/" || *part == ".."); ++part) place.root += *part;
  std::shared_ptr<File>& root = roots_[place.root];
  if (!root) root = new_file(S_IFDIR, ACCESSPERMS, false);
  place.file = root;
  for (; part != whole.end(); ++part) {
    if (part->empty() || *part == ".") continue;
    const bool is_kernels =
        place.root == "/" && !place.folder && (*part == "dev" || *part == "proc" || *part == "sys");
    place.is_below_doubt |=
        is_kernels || place.file->is_doubted || may_differ(place.name, place.root);
    place.folder = std::move(place.file);
    place.folder_name = std::exchange(place.name, *part);
    std::shared_ptr<File>& entry = place.folder->entries[place.name];
    if (!entry) {
      entry = std::make_shared<File>();
      if (place.folder->has_all_entries || place.folder->exists == false) entry->exists = false;
    }
    place.file = entry;
  }
  return place;
}

KnownFiles::Place KnownFiles::look_for(std::string_view path) {
  Place place = find(path);
  if (!place.folder || !place.folder->names) return place;
  File& file = *place.file;
  const auto found = place.folder->names->find(folder_names::entry_of(place.name));
  if (found == place.folder->names->end()) {
    file.exists = file.exists.value_or(false);
  } else if ((found->second == DT_REG || found->second == DT_DIR) && file.exists != false) {
    file.exists = true;
    if (file.status.mode == 0 && !file.is_new) file.status.mode = usual_mode_of(found->second);
  }
  return place;
}

void KnownFiles::learn_folders_of(std::string_view path) {
  std::filesystem::path folder = std::filesystem::path(path).lexically_normal();
  if (!folder.has_filename()) folder = folder.parent_path();
  while ((folder = folder.parent_path()).has_relative_path()) {
    File& known = *find(folder.native()).file;
    if (known.exists) return;
    known.exists = true;
    known.status.mode = usual_mode_of(DT_DIR);
  }
}

void KnownFiles::learn_fact(const Reading& fact) {
  // What is known already by a whole path would be lost.
  if (is_working_folder(fact) && folder_.empty() && fact.answer != "/" && !roots_.contains("/"))
    first_folder_ = fact.answer;
  if (fact.number != folder_names::kFact) return;
  learn({.kind = ReadingKind::kAccess, .path = fact.path});
  std::optional<std::map<uint64_t, unsigned char>>& names = find(fact.path).file->names;
  if (names) return;
  names.emplace();
  for (ByteReader in(fact.answer); !in.done();) {
    const auto entry = in.fixed<folder_names::Entry>();
    (*names)[entry & ~folder_names::kTypeMask] = entry & folder_names::kTypeMask;
  }
}

// One that was opened before these steps may or may not be what they have since put at its path.
KnownFiles::Place& KnownFiles::find_open(std::string_view path, const Handle& file) {
  const auto [opened, is_first_use] = opened_.try_emplace(file.slot);
  Place& place = opened->second;
  if (!is_first_use) return place;
  place = find(path);
  place.file->is_doubted |= place.file->is_new;
  if (place.file->is_new || place.file->exists == false) place.file = std::make_shared<File>();
  place.file->exists = true;
  return place;
}

KnownFiles::Place KnownFiles::find(std::string_view path, const Handle* file) {
  return file != nullptr ? find_open(path, *file) : find(path);
}

bool KnownFiles::was_changed_from_other_root(const std::string& name,
                                             const std::string& root) const {
  const auto roots = changes_.find(name);
  return roots != changes_.end() && roots->second.size() > roots->second.count(root);
}

bool KnownFiles::may_differ(const std::string& name, const std::string& root) const {
  return !name.empty() &&
         (first_.changed_by_others.contains(name) || was_changed_from_other_root(name, root));
}

bool KnownFiles::is_known(const Place& place) const {
  return !first_.has_links && place.file->exists && !place.file->is_doubted &&
         !place.is_below_doubt && !may_differ(place.name, place.root);
}

std::shared_ptr<KnownFiles::File> KnownFiles::new_file(uint64_t type, unsigned permissions,
                                                       bool is_new) const {
  const auto file = std::make_shared<File>();
  file->exists = true;
  file->status = {.mode = type | (permissions & ALLPERMS & ~kUsualMask),
                  .modified_unix_ns = now_ns_};
  file->is_new = is_new;
  file->has_all_entries = is_new && type == S_IFDIR;
  return file;
}

// The earliest look counts, and the later ones may be of a file that a step had only made.
void KnownFiles::start_as_recorded() {
  is_starting_ = true;
  const Bytes looks = std::exchange(first_.looks, {});
  for (const Reading& look : unpack_readings(looks)) learn(look);
  is_starting_ = false;
}

void KnownFiles::learn(const Reading& reading, const Handle* file) {
  if (reading.kind == ReadingKind::kFact) return learn_fact(reading);
  const std::optional<bool> is_there = reading.kind == ReadingKind::kBytes && reading.error == 0
                                           ? std::optional(true)
                                           : was_there(reading);
  if (!is_there || first_.has_links) return;
  if (file == nullptr && (*is_there || reading.error == 0)) learn_folders_of(reading.path);
  File& known = *find(reading.path, file).file;
  if (known.exists.value_or(*is_there) != *is_there) {
    known.is_doubted |= !is_starting_;
    return;
  }
  known.exists = is_there;
  if (reading.error != 0) return;
  if (reading.kind == ReadingKind::kStatus) {
    reading.answer.copy(reinterpret_cast<char*>(&known.status), sizeof known.status);
    if (!S_ISREG(known.status.mode)) return;
    known.is_doubted |= known.size.value_or(known.status.size) != known.status.size;
    known.bytes.cut(known.size.emplace(known.status.size));
  } else if (reading.kind == ReadingKind::kFolder) {
    learn_entries(known, reading.answer);
  } else if (reading.kind == ReadingKind::kBytes && kept_bytes() < kMostLearntBytes) {
    known.bytes.put(reading.number, reading.answer, tally_);
    const bool follows_a_byte =
        !known.size && (reading.number == 0 || !known.bytes.get(reading.number - 1, 1).empty());
    if (reading.answer.empty() && follows_a_byte)
      known.bytes.cut(known.size.emplace(reading.number));
  }
}

void KnownFiles::learn_entries(File& folder, BytesView listing) {
  std::map<BytesView, unsigned char> types;
  while (!listing.empty()) {
    const BytesView entry = listing.substr(0, listing.find('\0', 1));
    if (entry.substr(1) != "." && entry.substr(1) != "..") types[entry.substr(1)] = entry[0];
    listing.remove_prefix(std::min(entry.size() + 1, listing.size()));
  }
  for (const auto& [name, type] : types) {
    std::shared_ptr<File>& entry = folder.entries[std::string(name)];
    if (!entry) entry = std::make_shared<File>();
    if (entry->status.mode == 0 && (type == DT_REG || type == DT_DIR))
      entry->status.mode = usual_mode_of(type);
  }
  for (const auto& [name, entry] : folder.entries) {
    entry->is_doubted |= entry->exists.value_or(types.contains(name)) != types.contains(name);
    entry->exists = types.contains(name);
  }
  if (folder.status.mode == 0) folder.status = new_file(S_IFDIR, ACCESSPERMS, false)->status;
  folder.has_all_entries = true;
}

void KnownFiles::note_working_folder(std::string_view path) {
  folder_ = (folder_ / path).lexically_normal();
}

void KnownFiles::note_change(const Place& place) {
  changes_[place.name].insert(place.root);
  place.file->status.modified_unix_ns = now_ns_;
}

// If the recording has a change work where the folder seemed missing, that is in doubt.
void KnownFiles::replace(Place& place, std::shared_ptr<File> file) {
  if (!place.folder)
    return note_link(place.root, {});  // It is a root, so no path means what it did.
  for (const std::string& name : {place.name, "/" + place.folder_name, std::string(kAnyEntries)})
    changes_[name].insert(place.root);
  place.folder->is_doubted |= place.folder->exists == false;
  place.folder->status.modified_unix_ns = now_ns_;
  file->is_doubted |= place.file->is_doubted;
  place.file = place.folder->entries[place.name] = std::move(file);
}

void KnownFiles::note_open(std::string_view path, const Handle& file, unsigned permissions) {
  learn_folders_of(path);
  Place& place = opened_[file.slot] = find(path);
  if ((file.flags & O_CREAT) != 0 && (place.file->exists != true || (file.flags & O_EXCL) != 0)) {
    const bool is_new =
        (place.file->exists == false && is_known(place)) || (file.flags & O_EXCL) != 0;
    if (place.file->exists || is_new) {
      replace(place, new_file(S_IFREG, permissions, is_new));
    } else {
      place.file->exists = true;  // Another descriptor may have it open already.
      place.file->status = new_file(S_IFREG, permissions, false)->status;
      replace(place, place.file);
    }
    if (is_new) note_size(path, file, 0);
  }
  if ((file.flags & O_TRUNC) != 0) note_size(path, file, 0);
}

void KnownFiles::note_duplicate(std::string_view path, const Handle& file, int32_t original_slot) {
  opened_[file.slot] = find_open(path, {original_slot, file.flags});
}

void KnownFiles::note_write(std::string_view path, const Handle& file,
                            std::optional<uint64_t> offset, std::optional<BytesView> bytes) {
  const Place& place = find_open(path, file);
  note_change(place);
  File& known = *place.file;
  if (!offset) offset = known.size;
  if (!offset && bytes) return;  // They come after all that are known.
  if (bytes && kept_bytes() + bytes->size() < kMostKeptBytes && !first_.has_links) {
    known.bytes.put(*offset, *bytes, tally_);
  } else {
    known.bytes = {};
  }
  if (!bytes) known.size.reset();
  if (known.size) known.size = std::max(*known.size, *offset + bytes->size());
}

void KnownFiles::note_overwrite(std::string_view path, const Handle& file, uint64_t offset,
                                BytesView bytes) {
  const std::optional<uint64_t> size = find_open(path, file).file->size;
  if (!size) return note_write(path, file, offset, std::nullopt);
  if (offset < *size) note_write(path, file, offset, bytes.substr(0, *size - offset));
}

void KnownFiles::note_size(std::string_view path, const Handle& file, uint64_t size) {
  const Place& place = find_open(path, file);
  note_change(place);
  place.file->bytes.cut(place.file->size.emplace(size));
  if (place.file->status.mode == 0)
    place.file->status.mode = new_file(S_IFREG, DEFFILEMODE, false)->status.mode;
}

void KnownFiles::note_mode(std::string_view path, const Handle* file, unsigned permissions) {
  const Place place = find(path, file);
  changes_[place.name].insert(place.root);
  uint64_t& mode = place.file->status.mode;
  if (mode != 0) mode = (mode & S_IFMT) | (permissions & ALLPERMS);
}

void KnownFiles::note_folder(std::string_view path, unsigned permissions) {
  Place place = find(path);
  replace(place, new_file(S_IFDIR, permissions, true));
}

void KnownFiles::note_removal(std::string_view path) {
  Place place = find(path);
  const auto none = std::make_shared<File>();
  none->exists = false;
  // Whoever made it may make it again.
  none->is_doubted = !place.file->exists && !first_.changed_by_others.empty();
  replace(place, none);
}

void KnownFiles::note_rename(std::string_view path, std::string_view new_path) {
  const Place from = find(path);
  from.file->is_doubted |=
      from.file->exists != true || from.is_below_doubt || may_differ(from.name, from.root);
  from.file->exists = from.file->is_new = true;
  note_removal(path);
  Place to = find(new_path);
  replace(to, from.file);
  for (auto& [slot, place] : opened_) {
    if (place.file == from.file) place = to;
  }
}

bool KnownFiles::may_be_locked(std::string_view path, const Handle& file) {
  const Place& wanted = find_open(path, file);
  return first_.has_locks_of_others || std::ranges::any_of(opened_, [&](const auto& opened) {
           const auto& [slot, held] = opened;
           return slot != file.slot && held.holds_lock &&
                  (held.file == wanted.file ||
                   (first_.changed_by_others.contains(held.name) &&
                    first_.changed_by_others.contains(wanted.name)) ||
                   (held.name == wanted.name && (first_.has_links || held.root != wanted.root ||
                                                 held.folder == wanted.folder)));
         });
}

std::optional<bool> KnownFiles::exists(std::string_view path) {
  const Place place = look_for(path);
  if (!place.folder) return true;
  return is_known(place) ? place.file->exists : std::nullopt;
}

std::optional<bool> KnownFiles::has_folder_for(std::string_view path) {
  return exists(std::string(path) + "/..");
}

std::optional<int> KnownFiles::error_of_rename(std::string_view path, std::string_view new_path) {
  if (exists(path) == false || has_folder_for(new_path) == false) return ENOENT;
  const auto is_file = [&](std::string_view one) {
    return exists(one) == true && S_ISREG(find(one).file->status.mode);
  };
  const bool is_free = exists(new_path) == false && has_folder_for(new_path) == true;
  return (exists(path) == true && is_free) || (is_file(path) && is_file(new_path))
             ? std::optional(0)
             : std::nullopt;
}

std::optional<int> KnownFiles::error_of_open(std::string_view path, int flags) {
  const Place place = look_for(path);
  if (!is_known(place) || (flags & O_CREAT) != 0) return std::nullopt;
  if (place.file->exists == false) return ENOENT;
  const uint64_t mode = place.file->status.mode;
  if (S_ISDIR(mode)) return (flags & O_ACCMODE) == O_RDONLY ? 0 : EISDIR;
  if (S_ISREG(mode)) return (flags & O_DIRECTORY) == 0 ? 0 : ENOTDIR;
  return std::nullopt;
}

std::optional<int> KnownFiles::error_of_access(std::string_view path, int wanted) {
  const Place place = look_for(path);
  if (!is_known(place)) return std::nullopt;
  if (place.file->exists == false) return ENOENT;
  constexpr int kOwnersShift = 6;
  const bool is_allowed = (wanted & ~(place.file->status.mode >> kOwnersShift)) == 0;
  return wanted == F_OK || (is_allowed && place.file->is_new) ? std::optional(0) : std::nullopt;
}

std::optional<int> KnownFiles::error_of_removal(std::string_view path, int flags) {
  const Place place = look_for(path);
  if (!is_known(place)) return std::nullopt;
  if (place.file->exists == false) return ENOENT;
  const uint64_t mode = place.file->status.mode;
  if (mode == 0) return std::nullopt;
  if ((flags & AT_REMOVEDIR) == 0) return S_ISDIR(mode) ? EISDIR : 0;
  if (!S_ISDIR(mode)) return ENOTDIR;
  const auto is_there = [&](const auto& entry) {
    return exists(std::string(path) + "/" + entry.first) == true;
  };
  if (std::ranges::any_of(place.file->entries, is_there)) return ENOTEMPTY;
  return list(path) ? std::optional(0) : std::nullopt;
}

std::optional<KnownFiles::Answer> KnownFiles::status(std::string_view path, const Handle* file) {
  const Place place = file != nullptr ? find_open(path, *file) : look_for(path);
  if (!is_known(place)) return std::nullopt;
  File& known = *place.file;
  if (known.exists == false) return Answer{ENOENT};
  if (!S_ISDIR(known.status.mode) && !(S_ISREG(known.status.mode) && known.size))
    return std::nullopt;
  if (known.status.inode == 0) known.status.inode = next_inode_++;
  known.status.links = std::max<uint64_t>(known.status.links, 1);
  known.status.size = known.size.value_or(known.status.size);
  Answer answer;
  ByteWriter(answer.bytes).fixed(known.status);
  return answer;
}

std::optional<KnownFiles::Answer> KnownFiles::list(std::string_view path) {
  const Place place = find(path);
  // A new folder cannot be the first working one, whose name is not known.
  if (!is_known(place) || !place.file->has_all_entries ||
      was_changed_from_other_root(place.name.empty() ? kAnyEntries : "/" + place.name,
                                  place.root) ||
      (!place.file->is_new && was_changed_from_other_root(kUnnamedEntries, place.root)))
    return std::nullopt;
  std::map<std::string, unsigned char> types{{".", DT_DIR}, {"..", DT_DIR}};
  for (const auto& [name, entry] : place.file->entries) {
    if (!entry->exists || entry->is_doubted || may_differ(name, place.root)) return std::nullopt;
    if (entry->exists == true) types[name] = IFTODT(entry->status.mode);
  }
  Answer answer;
  for (const auto& [name, type] : types) answer.bytes += static_cast<char>(type) + name + '\0';
  return answer;
}

std::optional<Bytes> KnownFiles::read(std::string_view path, const Handle& file, uint64_t offset,
                                      uint64_t size, std::optional<char> last) {
  const Place& place = find_open(path, file);
  if (!is_known(place)) return std::nullopt;
  const uint64_t end = place.file->size.value_or(UINT64_MAX);
  if (offset >= end) return Bytes();
  Bytes bytes = place.file->bytes.get(offset, std::min(size, end - offset), last);
  return bytes.empty() ? std::nullopt : std::optional(std::move(bytes));
}

}  // namespace tickrec::game
