#include "game/loader/former_folders.hpp"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/log.hpp"

namespace tickrec::game {
namespace {

namespace fs = std::filesystem;
using Path = fs::path;

// 0 if there is none.
unsigned type_of(const Path& path, int (*ask)(const char*, struct stat*) = lstat) {
  struct stat found{};
  return ask(path.c_str(), &found) == 0 ? found.st_mode & S_IFMT : 0;
}

std::optional<FormerFolders::Identity> identity_at(const Path& path) {
  struct stat found{};
  if (stat(path.c_str(), &found) != 0) return std::nullopt;
  return std::pair(found.st_dev, found.st_ino);
}

Path tidy(const Path& path) {
  const Path normal = path.lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

Path real(const Path& path) {
  std::error_code unknown;
  const Path whole = fs::absolute(path, unknown);
  const Path found = fs::weakly_canonical(whole, unknown);
  return tidy(unknown ? whole : found);
}

// Its last part may be a link that the game means itself.
Path in_real_folder(const Path& path) {
  const Path name = path.filename();
  if (name.empty() || name == "." || name == "..") return real(path);
  return real(path.has_parent_path() ? path.parent_path() : ".") / name;
}

bool is_within(const Path& path, const Path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

// Such as /dev/stdout, which may well be a plain file.
bool is_kernels(const Path& whole) {
  return is_within(whole, "/proc") || is_within(whole, "/sys") ||
         (is_within(whole, "/dev") && !is_within(whole, "/dev/shm"));
}

}  // namespace

const Path& FormerFolders::here() {
  if (here_.empty()) here_ = real(".");
  return here_;
}

void FormerFolders::keep_writes_here() { elsewhere_ = here() / "tickrec-elsewhere"; }

// The root is no room's own.
void FormerFolders::add_start(const Path& folder) {
  starts_.insert(folder);
  if (!folder.has_relative_path()) return;
  stand_ins_[folder] = here();
  if (folder != here()) start_ = {folder, here()};
}

void FormerFolders::add_value(const Path& value) {
  if (!value.is_absolute()) return;
  const Path whole = real(value);
  const Path known = type_of(whole) != 0 ? whole : whole.parent_path();
  if (known.has_relative_path() && type_of(known) != 0 && !stand_in_of(whole))
    stand_ins_[whole] = here() / whole.filename();
}

std::string FormerFolders::to_return_to(const Path& folder) {
  const Path whole = real(folder);
  // Two servers that start side by side get to the same folder by "..".
  const auto leads_there_too = [&](const Path& start) {
    return start != here() && tidy(folder).string().starts_with("..") &&
           real(start / folder) == whole;
  };
  if (folder.is_relative() && std::ranges::none_of(starts_, leads_there_too))
    return to_enter(folder.c_str());
  if (whole.has_relative_path() && !stand_in_of(whole)) stand_ins_[whole] = here();
  std::string own = to_enter(whole.c_str());
  if (own != whole)
    log::info("this room writes in a folder of its own", "in", own, "not_in", whole.string());
  return own;
}

std::string FormerFolders::to_enter(const char* folder) {
  if (!is_in_use() || *folder == '\0') return folder;
  const Path whole = real(folder), itself = Path(folder) / ".";
  if (const auto places = stand_in_of(whole);
      places && places->own != whole && type_of(whole) == S_IFDIR)
    entered_ = places;
  // The server moves too, so it stays in the real folder where it can.
  if (const auto places = places_of(itself);
      places && !elsewhere_.empty() && is_within(places->own, elsewhere_))
    return type_of(places->former) == S_IFDIR ? places->former : places->own;
  return to_write(itself.c_str(), Content::kNeeded);
}

// The innermost folder counts.
std::optional<FormerFolders::Places> FormerFolders::stand_in_of(const Path& whole) const {
  for (Path folder = whole; folder.has_relative_path(); folder = folder.parent_path()) {
    if (const auto found = stand_ins_.find(folder); found != stand_ins_.end())
      return Places{whole, tidy(found->second / whole.lexically_relative(folder))};
    if (folder == here_) break;
  }
  return std::nullopt;
}

std::optional<FormerFolders::Places> FormerFolders::known_places_of(const Path& whole,
                                                                    bool was_absolute) const {
  if (auto places = stand_in_of(whole); places && places->own != whole) return places;
  for (const std::optional<Places>& base : {entered_, start_}) {
    if (base && (!was_absolute || is_within(whole, base->own)))
      return Places{tidy(base->former / whole.lexically_relative(base->own)), whole};
  }
  return std::nullopt;
}

std::optional<FormerFolders::Places> FormerFolders::places_of(const Path& path) const {
  if (!is_in_use() || path.empty()) return std::nullopt;
  Path whole = in_real_folder(path);
  // The game may have been told such a path, as by getcwd().
  const bool names_stand_in = !elsewhere_.empty() && is_within(whole, elsewhere_);
  if (names_stand_in) whole = tidy("/" / whole.lexically_relative(elsewhere_));
  std::optional<Places> places = known_places_of(whole, path.is_absolute() || names_stand_in);
  if (!elsewhere_.empty() && !is_within(places ? places->own : whole, here_) &&
      whole.has_relative_path() && !is_kernels(whole)) {
    // A relative path that leaves the entered stand-in may mean what lies beside the former folder.
    const bool is_beside = places && type_of(whole) == 0 &&
                           type_of(places->former.parent_path()) != 0 &&
                           (type_of(places->former) != 0 || type_of(whole.parent_path()) == 0);
    places = {is_beside ? places->former : whole, elsewhere_ / whole.relative_path()};
  }
  if (!places) return names_stand_in ? std::optional(Places{whole, whole}) : std::nullopt;
  // A device, a pipe or a socket has nothing to lose.
  const unsigned type = type_of(places->former, stat);
  if (type != 0 && type != S_IFREG && type != S_IFDIR) places->own = places->former;
  return places;
}

void FormerFolders::note_gone(const char* path) {
  if (const auto places = places_of(path); places && type_of(places->former) != 0)
    gone_.insert(places->own);
}

bool FormerFolders::is_gone(const Path& own) const {
  for (Path path = own; !gone_.empty() && path.has_relative_path(); path = path.parent_path()) {
    if (gone_.contains(path)) return true;
  }
  return false;
}

bool FormerFolders::shows_former(const Places& places) const {
  return type_of(places.own) == 0 && !is_gone(places.own) && type_of(places.former) != 0;
}

FormerFolders::Identity FormerFolders::identity_of(Identity own) const {
  const auto found = originals_.find(own);
  return found != originals_.end() ? found->second : own;
}

void FormerFolders::copy(const Places& places, Content content) {
  const auto& [former, own] = places;
  if (former == own || former == here_ || is_gone(own)) return;
  std::error_code left_to_the_call;
  if (shows_former(places) && type_of(former, stat) == S_IFDIR) {
    fs::create_directory(own, left_to_the_call);
  } else if (shows_former(places)) {
    fs::copy_file(former, own, left_to_the_call);
  }
  // An earlier room that took over may have made the copy.
  if (const auto original = identity_at(former), copy = identity_at(own); original && copy)
    originals_[*copy] = *original;
  if (content != Content::kAllBelow || type_of(former) != S_IFDIR) return;
  for (fs::directory_iterator entry(former, left_to_the_call), end; entry != end;
       entry.increment(left_to_the_call))
    copy({entry->path(), own / entry->path().filename()}, content);
}

std::string FormerFolders::followed(const char* path) const {
  constexpr int kMostLinks = 40;  // As for the kernel.
  if (!is_in_use()) return path;
  Path next = path;
  for (int links = 0; links < kMostLinks && !is_kernels(in_real_folder(next)); ++links) {
    std::error_code is_no_link;
    const Path target = fs::read_symlink(to_read(next.c_str()), is_no_link);
    if (is_no_link) break;
    next = next.parent_path() / target;
  }
  return next;
}

std::string FormerFolders::to_read(const char* path) const {
  const auto places = places_of(path);
  return !places ? path : shows_former(*places) ? places->former : places->own;
}

std::string FormerFolders::to_write(const char* path, Content content) {
  const auto places = places_of(path);
  if (!places) return path;
  const auto& [former, own] = *places;
  if (!elsewhere_.empty() && is_within(own, elsewhere_) &&
      !std::exchange(has_written_elsewhere_, true))
    log::info("this room writes files from outside its folder", "in", elsewhere_.string());
  std::error_code left_to_the_call;
  if (type_of(former.parent_path(), stat) == S_IFDIR && !is_gone(own.parent_path()))
    fs::create_directories(own.parent_path(), left_to_the_call);
  if (content != Content::kNotNeeded) copy(*places, content);
  return own;
}

std::map<std::string, unsigned char> FormerFolders::former_entries(const char* folder) const {
  const auto places = places_of(Path(folder) / ".");
  if (!places) return {};
  std::map<std::string, unsigned char> types;
  std::error_code unreadable;
  for (fs::directory_iterator entry(places->former, unreadable), end; entry != end;
       entry.increment(unreadable)) {
    const Path name = entry->path().filename();
    if (shows_former({entry->path(), places->own / name}))
      types[name] = IFTODT(type_of(entry->path()));
  }
  return types;
}

}  // namespace tickrec::game
