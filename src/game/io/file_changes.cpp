#include "game/io/file_changes.hpp"

#include "base/readings.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace tickrec::game {
namespace {

// Never none.
std::vector<std::string_view> parts_of(std::string_view path) {
  std::vector<std::string_view> parts;
  for (std::string_view rest = path; !rest.empty();) {
    const std::string_view part = rest.substr(0, rest.find('/'));
    if (!part.empty()) parts.push_back(part);
    rest.remove_prefix(std::min(part.size() + 1, rest.size()));
  }
  if (parts.empty()) parts.push_back(path);
  return parts;
}

// A folder's listing goes by a slash and the folder's name, which no file has. The names of the
// working folder and of those above it are not known.
constexpr const char* kAnyListing = "/";
constexpr const char* kUnnamedListing = "/.";
constexpr const char* kLinkedListing = "/..";  // Of a folder that was reached through a link.

// Stands for all that is done through links.
constexpr const char* kLinks = "//";

constexpr uint64_t kVersionsInTurn = 1 << 16;  // A file's making and its slot add less.
constexpr uint64_t kMostTurns = 1 << 24;       // A version further off is another digest.

bool is_relative(std::string_view path) { return !path.starts_with('/'); }

uint16_t short_hash(std::string_view name) {
  return static_cast<uint16_t>(XXH64(name.data(), name.size(), 0));
}

std::string listing_named(std::string_view name) {
  return name == "." || name == ".." ? kUnnamedListing : '/' + std::string(name);
}

// All that may be the folder's.
std::vector<std::string> listings_of(std::string_view folder) {
  const std::string own = listing_named(parts_of(folder).back());
  if (own == kUnnamedListing) return {kAnyListing};
  if (folder.starts_with('/') || folder.find("..") != folder.npos)
    return {own, kLinkedListing, kUnnamedListing};
  return {own, kLinkedListing};
}

void add(XXH64_state_t& digest, BytesView bytes) {
  XXH64_update(&digest, bytes.data(), bytes.size());
}

}  // namespace

FileChanges::Change& FileChanges::change_of(std::string_view path) {
  return changes_[std::string(parts_of(path).back())];
}

// However libc has cut the bytes up, they give one digest.
void FileChanges::note_write(std::string_view path, std::optional<uint64_t> offset,
                             BytesView bytes) {
  Change& change = change_of(path);
  if (offset != change.next_offset) add(change.digest, offset ? std::to_string(*offset) : "end");
  add(change.digest, bytes);
  change.next_offset = offset ? std::optional(*offset + bytes.size()) : std::nullopt;
}

void FileChanges::add_to_history(std::string_view path) {
  history_ = XXH64(path.data(), path.size(), history_);
}

void FileChanges::note_name(std::string_view path) {
  if (named_paths_.emplace(path).second) add_to_history(path);
  if (!std::exchange(change_of(path).is_named, true)) note_in_folder(path, {});
}

void FileChanges::note_change(std::string_view path, BytesView what) {
  Change& change = change_of(path);
  add(change.digest, what);
  change.is_named = false;
  named_paths_.clear();
  add_to_history(path);
  note_in_folder(path, what);
}

void FileChanges::note_working_folder(std::string_view path) {
  add(changes_[kWorkingFolder].digest, Bytes(path) + '\0');
  named_paths_.clear();
  add_to_history(path);
}

uint64_t FileChanges::version_of_working_folder() const { return version_by_name(kWorkingFolder); }

void FileChanges::note_in_folder(std::string_view path, BytesView what) {
  const std::vector<std::string_view> parts = parts_of(path);
  const std::string_view folder = parts.size() > 1 ? parts[parts.size() - 2] : ".";
  const std::string own = is_link(folder) ? kLinkedListing : listing_named(folder);
  for (const std::string& listing : {own, std::string(kAnyListing)})
    add(changes_[listing].digest, Bytes(what).append(path));
}

uint64_t FileChanges::version_by_name(std::string_view name) const {
  const auto found = changes_.find(name);
  if (found == changes_.end()) return 0;
  return XXH64_digest(&found->second.digest) + (found->second.is_named ? 1 : 0);
}

void FileChanges::note_link(std::string_view path, std::string_view other_names) {
  const auto [link, is_new] = links_.emplace(parts_of(path).back(), other_names);
  if (is_new || link->second.empty()) return;
  link->second = other_names.empty() ? "" : link->second.append(other_names);
}

bool FileChanges::is_link(std::string_view path) const {
  return !links_.empty() && links_.contains(parts_of(path).back());
}

uint64_t FileChanges::version_of_links() const {
  uint64_t version = 0;
  for (const auto& [link, other_names] : links_) version += version_by_name(link);
  return version;
}

uint64_t FileChanges::version_of_listing(std::string_view folder) const {
  uint64_t version = version_of(folder);
  for (const std::string& listing : listings_of(folder)) version += version_by_name(listing);
  return version;
}

bool FileChanges::has_listing_departed(std::string_view folder) const {
  if (is_link(folder) && has_any_departed()) return true;
  return std::ranges::any_of(
      listings_of(folder), [&](const std::string& listing) { return departed_.contains(listing); });
}

void FileChanges::note_constructors_turn() {
  others_turns_ = std::max(others_turns_ + 1, kFirstConstructorsVersion / kVersionsInTurn);
}

uint64_t FileChanges::version_of(std::string_view path) const {
  return own_version_of(path) + kVersionsInTurn * others_turns_;
}

std::optional<uint64_t> FileChanges::turns_of(std::string_view path, uint64_t version) const {
  const uint64_t turns = (version - own_version_of(path)) / kVersionsInTurn;
  return turns < kMostTurns ? std::optional(turns) : std::nullopt;
}

uint64_t FileChanges::own_version_of(std::string_view path) const {
  if (changes_.empty()) return 0;
  uint64_t version = version_of_links();
  if (is_relative(path)) version += version_by_name(kWorkingFolder);
  for (const std::string_view part : parts_of(path)) version += version_by_name(part);
  if (is_link(path)) {
    for (const auto& [name, change] : changes_) version += version_by_name(name);
  }
  return version;
}

bool FileChanges::has_departed(std::string_view path) const {
  if (departed_.empty()) return false;
  const auto link = links_.find(parts_of(path).back());
  return (link != links_.end() && (link->second.empty() || has_part_departed(link->second))) ||
         departed_.contains(kLinks) || (is_relative(path) && departed_.contains(kWorkingFolder)) ||
         has_part_departed(path);
}

bool FileChanges::has_part_departed(std::string_view path) const {
  return std::ranges::any_of(parts_of(path),
                             [&](std::string_view part) { return departed_.contains(part); });
}

bool FileChanges::is_untouched(uint64_t version) {
  constexpr uint64_t kMostAdded = kVersionsInTurn * kMostTurns;
  return version < kMostAdded || version - XXH64("", 0, 0) < kMostAdded;
}

bool FileChanges::is_only_named(uint64_t digest) { return digest == XXH64("", 0, 0); }

std::vector<std::string> FileChanges::names_behind(std::string_view path, bool is_listed) {
  std::vector<std::string> names = is_listed ? listings_of(path) : std::vector<std::string>();
  names.emplace_back(kLinks);
  if (is_relative(path)) names.emplace_back(kWorkingFolder);
  for (const std::string_view part : parts_of(path)) names.emplace_back(part);
  return names;
}

uint64_t FileChanges::steps_since_first_change(std::string_view path, bool is_listed) const {
  uint64_t first = step_;
  for (const std::string& name : names_behind(path, is_listed)) {
    const auto found = first_changes_.find(short_hash(name));
    if (found != first_changes_.end()) first = std::min(first, found->second);
  }
  if (is_link(path)) {
    for (const auto& [hash, step] : first_changes_) first = std::min(first, step);
  }
  return step_ - first;
}

FileChanges::Digests FileChanges::take() {
  Digests digests;
  for (const auto& [name, change] : changes_) digests[name] = XXH64_digest(&change.digest);
  if (const uint64_t version = version_of_links()) digests[kLinks] = version;
  for (const auto& [name, digest] : digests) first_changes_.try_emplace(short_hash(name), step_);
  ++step_;
  forget_step();
  return digests;
}

void FileChanges::forget_step() {
  changes_.clear();
  links_.clear();
  named_paths_.clear();
  history_ = others_turns_ = 0;
}

void FileChanges::note_departures(const Digests& ours, const Digests& live) {
  std::vector<std::pair<std::string, uint64_t>> others;
  std::ranges::set_symmetric_difference(ours, live, std::back_inserter(others));
  for (const auto& [name, digest] : others) departed_.insert(name);
}

}  // namespace tickrec::game
