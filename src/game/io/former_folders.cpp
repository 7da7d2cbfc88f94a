#include "game/io/former_folders.hpp"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <utility>

#include "base/log.hpp"
#include "game/io/database_copies.hpp"

namespace tickrec::game {
namespace {

namespace fs = std::filesystem;
using Path = fs::path;

constexpr int kMostLinks = 40;                  // As for the kernel.
constexpr size_t kMostNamesSearched = 100'000;  // For a file's hard links.
constexpr const char* kElsewhere = "tickrec-elsewhere";
// In that folder, for a room that takes over from this one. A zero ends each path, which is
// relative to where the server started.
constexpr const char* kGoneList = ".tickrec-removed";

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

std::optional<Path> new_folder_in(const Path& folder) {
  std::string name = folder / "tickrec-XXXXXX";
  return mkdtemp(name.data()) != nullptr ? std::optional(Path(name)) : std::nullopt;
}

// Such a path fails if it leads to anything else.
bool is_of_folder(std::string_view path) { return path.ends_with('/') || path.ends_with("/."); }

bool has_folder_of(const std::set<Path>& folders, Path path) {
  for (; !folders.empty() && path.has_relative_path(); path = path.parent_path()) {
    if (folders.contains(path)) return true;
  }
  return false;
}

void add_entries(const Path& folder, FormerFolders::Entries& entries) {
  std::error_code unreadable;
  for (fs::directory_iterator entry(folder, unreadable), end; entry != end;
       entry.increment(unreadable))
    entries[entry->path().filename()] = IFTODT(type_of(entry->path()));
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

const Path& FormerFolders::take_over_from(const std::vector<std::string>& starts,
                                          const Path& launch) {
  std::error_code none;
  const bool is_former = std::ranges::count(starts, here().native()) > 0;
  // It has gone by itself to where a recorded server worked, or may have.
  const bool has_moved_in =
      !launch.empty() && launch != here_ && (is_former || starts.front() == "/");
  const Path base = has_moved_in ? launch : here_;
  // Every room's files lie within the root.
  const auto probe = base.has_relative_path() ? new_folder_in(base) : std::nullopt;
  // A later room's files must hide those that an earlier one left here.
  const bool has_older_files = is_former && starts.back() != here_.native();
  if (probe && (has_moved_in || has_older_files)) {
    here_ = *probe;
    log::info("this room keeps its files apart from an earlier room's", "in", here_.string());
  } else if (probe) {
    fs::remove(*probe, none);
  } else if (const auto spare = new_folder_in(fs::temp_directory_path(none))) {
    unfit_ = std::exchange(here_, real(*spare));
    log::info("this room cannot keep its files where it started", "in", here_.string());
  }
  elsewhere_ = here_ / kElsewhere;
  bool goes_on_here = false;
  for (const std::string& name : starts) {
    const Path folder = name;
    starts_.insert(folder);
    if (!folder.has_relative_path()) continue;  // The root is no room's own.
    stand_ins_[folder] = here_;
    if (&name == &starts.front()) {
      if (folder != here_) start_ = {folder, here_};
    } else if (folder == here_) {
      goes_on_here = true;
    } else {
      layers_.insert(layers_.begin(), {folder, read_gone(folder)});
    }
  }
  if (goes_on_here) gone_ = read_gone(here_);
  if (!goes_on_here) fs::remove(elsewhere_ / kGoneList, none);
  return here_;
}

std::set<Path> FormerFolders::read_gone(const Path& folder) const {
  std::set<Path> gone;
  std::ifstream list(folder / kElsewhere / kGoneList);
  for (std::string path; std::getline(list, path, '\0');) gone.insert(here_ / path);
  return gone;
}

void FormerFolders::add_value(const Path& value) {
  if (!value.is_absolute() || keeps_folders_apart()) return;
  const Path whole = real(value);
  const Path known = type_of(whole) != 0 ? whole : whole.parent_path();
  if (known.has_relative_path() && type_of(known) != 0 && !stand_in_of(whole))
    stand_ins_[whole] = here() / whole.filename();
}

bool FormerFolders::shares_a_name_with_start(const Path& folder) const {
  Entries entries;
  add_entries(folder, entries);
  return start_ && std::ranges::any_of(entries, [&](const auto& entry) {
           return type_of(start_->former / entry.first) != 0;
         });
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
  const bool needs_stand_in = whole.has_relative_path() && !stand_in_of(whole);
  const bool stays_apart =
      needs_stand_in && (keeps_folders_apart() || shares_a_name_with_start(whole));
  if (needs_stand_in && !stays_apart) stand_ins_[whole] = here();
  std::string own =
      stays_apart ? to_write((whole / ".").c_str(), Content::kNeeded) : to_enter(whole.c_str());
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
    if (type_of(places->former) == S_IFDIR && !has_folder_of(gone_, places->own))
      return places->former;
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
  // This room's folder may lie in a former one, which the game cannot mean by "..".
  const bool has_climbed = !was_absolute && starts_.contains(here_.parent_path()) &&
                           stand_ins_.contains(here_.parent_path()) &&
                           is_within(whole, here_.parent_path()) && !is_within(whole, here_) &&
                           is_within(real("."), here_);
  if (auto places = stand_in_of(whole); places && places->own != whole && !has_climbed)
    return places;
  for (const std::optional<Places>& base : {entered_, start_}) {
    if (base && (!was_absolute || is_within(whole, base->own)))
      return Places{tidy(base->former / whole.lexically_relative(base->own)), whole};
  }
  return std::nullopt;
}

Path FormerFolders::in_plain_folder(const Path& path, bool& was_absolute) const {
  was_absolute = path.is_absolute();
  Path whole = was_absolute ? "/" : real(".");
  std::vector<Path> rest(path.begin(), path.end());
  std::ranges::reverse(rest);
  const auto shown = [&](const Path& plain) {
    const auto places = places_of_plain(plain, was_absolute);
    return places ? visible(*places) : plain;
  };
  bool is_named = false;  // By the part before.
  for (int links = 0; !rest.empty();) {
    Path part = std::move(rest.back());
    rest.pop_back();
    if (part.empty() || part == ".") continue;
    // There is no way back out of what is no folder. Any name below it fails as ".." would.
    if (part == ".." && is_named && type_of(shown(whole), stat) != S_IFDIR) part = "up";
    // absolute("../a") means what "../a" does.
    if (part == ".." && whole == here_ && links == 0) was_absolute = false;
    const Path next = part == ".." ? whole.parent_path() : whole / part;
    Path target;
    if (std::error_code is_no_link; !rest.empty() && part != ".." && links < kMostLinks)
      target = fs::read_symlink(shown(next), is_no_link);
    is_named = target.empty() && part != "..";
    if (target.empty()) {
      whole = next;
      continue;
    }
    ++links;
    was_absolute |= target.is_absolute();
    const std::vector<Path> parts(target.begin(), target.end());
    rest.insert(rest.end(), parts.rbegin(), parts.rend());
  }
  return whole;
}

std::optional<FormerFolders::Places> FormerFolders::places_of(const Path& path) const {
  if (!is_in_use() || path.empty()) return std::nullopt;
  bool was_absolute = false;
  const Path whole = past_unfit_folder(in_plain_folder(path, was_absolute));
  if (is_kernels(whole)) return std::nullopt;
  return places_of_plain(whole, was_absolute).value_or(Places{whole, whole});
}

std::optional<FormerFolders::Places> FormerFolders::places_of_plain(Path whole,
                                                                    bool was_absolute) const {
  whole = past_unfit_folder(whole);
  // The game may have been told such a path, as by getcwd().
  for (const Layer& layer : layers_) {
    if (is_within(whole, layer.folder / kElsewhere))
      whole = tidy(here_ / whole.lexically_relative(layer.folder));
  }
  const bool names_stand_in = !elsewhere_.empty() && is_within(whole, elsewhere_);
  if (names_stand_in) whole = tidy("/" / whole.lexically_relative(elsewhere_));
  std::optional<Places> places = known_places_of(whole, was_absolute || names_stand_in);
  if (!elsewhere_.empty() && !is_within(places ? places->own : whole, here_) &&
      whole.has_relative_path() && !is_kernels(whole)) {
    // A relative path that leaves the entered stand-in may mean what lies beside the former folder.
    const bool is_beside = places && type_of(whole) == 0 &&
                           type_of(places->former.parent_path()) != 0 &&
                           (type_of(places->former) != 0 || type_of(whole.parent_path()) == 0);
    places = {is_beside ? places->former : whole, own_place_of(whole, places)};
  }
  if (!places) return names_stand_in ? std::optional(Places{whole, whole}) : std::nullopt;
  // A device, a pipe or a socket has nothing to lose.
  const unsigned type = type_of(places->former, stat);
  if (type != 0 && type != S_IFREG && type != S_IFDIR) places->own = places->former;
  return places;
}

Path FormerFolders::past_unfit_folder(const Path& whole) const {
  if (unfit_.empty() || !is_within(whole, unfit_) || stand_in_of(whole)) return whole;
  const Path below = whole.lexically_relative(unfit_);
  return type_of(unfit_ / *below.begin()) == 0 ? here_ / below : whole;
}

Path FormerFolders::own_place_of(const Path& whole, const std::optional<Places>& beside) const {
  Path own = elsewhere_ / whole.relative_path();
  const std::optional<Places>& base = entered_ ? entered_ : start_;
  if (!base || !is_untouched(own)) return own;
  const Path other_name =
      beside ? beside->former : tidy(base->own / whole.lexically_relative(base->former));
  Path other = elsewhere_ / other_name.relative_path();
  const bool is_used = (beside || climbed_to_.contains(other)) && !is_untouched(other);
  return is_used && type_of(other) != S_IFDIR ? other : own;
}

void FormerFolders::note_gone(const char* path) {
  const auto places = places_of(path);
  if (!places || formers_of(*places).empty()) return;
  gone_.insert(places->own);
  if (elsewhere_.empty()) return;
  std::error_code unwritable;
  fs::create_directory(elsewhere_, unwritable);
  std::ofstream(elsewhere_ / kGoneList, std::ios::app)
      << places->own.lexically_relative(here_).native() << '\0';
}

std::vector<Path> FormerFolders::formers_of(const Places& places) const {
  std::vector<Path> formers;
  if (!is_within(places.own, here_) || has_folder_of(gone_, places.own)) return formers;
  // Where each room since a former one has it, and what that room has removed.
  std::vector<std::pair<Path, const std::set<Path>*>> later{{places.own, &gone_}};
  const auto add = [&](const Path& former) {
    const auto hides_it = [&](const auto& room) {
      return is_others_journal(former, room.first, room.second->contains(database_of(places.own)));
    };
    if (former != places.own && type_of(former) != 0 && std::ranges::none_of(later, hides_it))
      formers.push_back(former);
  };
  const Path relative = places.own.lexically_relative(here_);
  Path first = places.former;
  for (const Layer& layer : layers_) {
    const Path file = tidy(layer.folder / relative);
    add(file);
    later.emplace_back(file, &layer.gone);
    if (has_folder_of(layer.gone, places.own)) return formers;
    if (file == first) first = start_ ? tidy(start_->former / relative) : places.own;
  }
  add(first);
  return formers;
}

Path FormerFolders::visible(const Places& places) const {
  if (type_of(places.own) != 0) return places.own;
  const std::vector<Path> formers = formers_of(places);
  return formers.empty() ? places.own : formers.front();
}

FormerFolders::Identity FormerFolders::identity_of(Identity own) const {
  const auto found = originals_.find(own);
  return found != originals_.end() ? found->second : own;
}

void FormerFolders::give_identity(const char* path, Identity recorded) {
  const auto places = places_of(path);
  if (!places) return;
  std::vector<Path> files = formers_of(*places);
  files.push_back(places->own);
  for (const Path& file : files) {
    if (const auto found = identity_at(file)) originals_[*found] = recorded;
  }
}

bool FormerFolders::is_untouched(const Path& own) const {
  return type_of(own) == 0 && !gone_.contains(own);
}

void FormerFolders::link_other_names(const Path& former, const Path& own) {
  std::error_code unknown;
  const uintmax_t names = fs::hard_link_count(former, unknown);
  if (unknown || names == 1) return;
  const std::optional<Identity> identity = identity_at(former);
  std::vector<Path> folders{former.parent_path()};
  for (const auto& [folder, stand_in] : stand_ins_) folders.push_back(folder);
  uintmax_t linked = 1;
  size_t searched = 0;
  for (const Path& folder : folders) {
    for (fs::recursive_directory_iterator
             entry(folder, fs::directory_options::skip_permission_denied, unknown),
         end;
         entry != end && linked < names && ++searched <= kMostNamesSearched;
         entry.increment(unknown)) {
      const Path& name = entry->path();
      if (entry->is_symlink(unknown) || identity_at(name) != identity) continue;
      const std::optional<Places> places = places_of(name);
      if (!places || places->own == name || visible(*places) != name) continue;
      fs::create_directories(places->own.parent_path(), unknown);
      fs::create_hard_link(own, places->own, unknown);
      ++linked;
    }
  }
}

bool FormerFolders::copy(const Places& places, Content content) {
  const std::vector<Path> formers = formers_of(places);
  if (formers.empty() || formers.front() == here_) return true;
  const Path &former = formers.front(), &own = places.own;
  std::error_code left_to_the_call;
  if (type_of(own) != 0) {
    // This room has it already, or an earlier one that took over here.
  } else if (type_of(former) == S_IFDIR) {
    fs::create_directory(own, left_to_the_call);
  } else if (type_of(former) == S_IFLNK) {
    fs::copy_symlink(former, own, left_to_the_call);
  } else if (is_database(former) ? copy_database(former, own, is_untouched(log_of(own)))
                                 : fs::copy_file(former, own, left_to_the_call)) {
    fs::last_write_time(own, fs::last_write_time(former, left_to_the_call), left_to_the_call);
    link_other_names(former, own);
  } else if (is_database(former)) {
    return false;
  }
  if (type_of(own) == S_IFLNK) return true;
  if (const auto original = identity_at(formers.back()), copy = identity_at(own); original && copy)
    originals_.insert_or_assign(*copy, identity_of(*original));
  if (content != Content::kAllBelow || type_of(former) != S_IFDIR) return true;
  for (const auto& [name, type] : former_entries(places)) {
    if (!copy({places.former / name, own / name}, Content::kNeeded)) return false;
  }
  for (fs::directory_iterator entry(own, left_to_the_call), end; entry != end;
       entry.increment(left_to_the_call)) {
    if (type_of(entry->path()) == S_IFDIR &&
        !copy({places.former / entry->path().filename(), entry->path()}, content))
      return false;
  }
  // It is about to be moved, and the working folder must go with it.
  if (real(".") == places.former) fs::current_path(own, left_to_the_call);
  return true;
}

std::string FormerFolders::followed(const char* path) const {
  if (!is_in_use()) return path;
  Path next = path;
  for (int links = 0; links < kMostLinks && !is_kernels(past_unfit_folder(in_real_folder(next)));
       ++links) {
    std::error_code is_no_link;
    const Path target = fs::read_symlink(to_read(next.c_str()), is_no_link);
    if (is_no_link) break;
    next = next.parent_path() / target;
  }
  return next;
}

std::string FormerFolders::to_read(const char* path) const {
  const auto places = places_of(path);
  return places ? visible(*places).native() + (is_of_folder(path) ? "/" : "") : path;
}

std::string FormerFolders::to_write(const char* path, Content content) {
  const auto places = places_of(path);
  if (!places) return path;
  const auto& [former, own] = *places;
  if (!elsewhere_.empty() && is_within(own, elsewhere_)) {
    bool was_absolute = false;
    if (*path == '/') in_plain_folder(path, was_absolute);
    if (!was_absolute) climbed_to_.insert(own);
  }
  if (!elsewhere_.empty() && is_within(own, elsewhere_) &&
      !std::exchange(has_written_elsewhere_, true))
    log::info("this room writes files from outside its folder", "in", elsewhere_.string());
  std::error_code left_to_the_call;
  if (type_of(visible({former.parent_path(), own.parent_path()}), stat) == S_IFDIR)
    fs::create_directories(own.parent_path(), left_to_the_call);
  if (content != Content::kNotNeeded && !copy(*places, content)) return "";
  return own;
}

FormerFolders::Entries FormerFolders::former_entries(const Places& places) const {
  Entries entries;
  for (const Path& former : formers_of(places)) add_entries(former, entries);
  if (places.own == here_) entries.erase(kElsewhere);
  for (auto entry = entries.begin(); entry != entries.end();) {
    const Path own = places.own / entry->first;
    const Path shown = visible({places.former / entry->first, own});
    entry->second = IFTODT(type_of(shown));
    const bool is_a_rooms = places.own == here_ && (shown == here_ || starts_.contains(shown));
    entry = shown == own || is_a_rooms ? entries.erase(entry) : std::next(entry);
  }
  return entries;
}

FormerFolders::Entries FormerFolders::former_entries(const char* folder) const {
  const auto places = places_of(folder);
  return places && type_of(visible(*places)) == S_IFDIR ? former_entries(*places) : Entries();
}

void FormerFolders::add_entries_by_other_path(const Path& folder, Entries& entries) const {
  const std::optional<Places>& base = entered_ ? entered_ : start_;
  if (!base || elsewhere_.empty()) return;
  bool was_absolute = false;
  const Path whole = in_plain_folder(folder / ".", was_absolute);
  Entries others;
  for (const Path& other : {base->former / whole.lexically_relative(base->own),
                            base->own / whole.lexically_relative(base->former)})
    add_entries(elsewhere_ / tidy(other).relative_path(), others);
  for (const auto& [name, unused] : others) {
    const auto places = places_of(folder / name);
    if (const unsigned type = places ? type_of(places->own) : 0; type != 0)
      entries[name] = IFTODT(type);
  }
}

std::optional<FormerFolders::Entries> FormerFolders::all_entries(const char* folder) const {
  const bool is_unfit = !unfit_.empty() && real(folder) == unfit_ && !stand_in_of(unfit_);
  const auto places = places_of((is_unfit ? here_ : Path(folder)) / ".");
  if (!places || (!is_unfit && formers_of(*places).empty())) return std::nullopt;
  Entries entries = former_entries(*places);
  add_entries(places->own, entries);
  add_entries_by_other_path(folder, entries);
  if (places->own == here_) entries.erase(kElsewhere);
  if (is_unfit) add_entries(unfit_, entries);
  entries["."] = entries[".."] = DT_DIR;
  return entries;
}

}  // namespace tickrec::game
