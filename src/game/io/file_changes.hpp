#pragma once

#include <xxhash.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace tickrec::game {

// What a game has done to its files. A re-run writes nothing, so a recorded reading of a file is
// true only for a build that has done to that file just what the live room did.
//
// Files go by the last part of their path, since one file can have many paths. Namesakes can only
// make a reading seem less certain than it is. Within a step, a link is taken to be any file.
class FileChanges {
 public:
  using Digests = std::map<std::string, uint64_t, std::less<>>;
  // Among those, it stands for every move to another working folder.
  static constexpr const char* kWorkingFolder = "//.";

  // With no offset, it appends.
  void note_write(std::string_view path, std::optional<uint64_t> offset, BytesView bytes);
  // That it may have been made. Once in a step is the same as many times.
  void note_name(std::string_view path);
  // Anything else. `what` tells it from other changes.
  void note_change(std::string_view path, BytesView what);

  // Every relative path may then lead to another file.
  void note_working_folder(std::string_view path);

  // Another process may have changed any file, so each has a new version for the rest of the step.
  void note_others_turn() { ++others_turns_; }
  uint64_t others_turns() const { return others_turns_; }
  // For each question of an engine's constructors: see is_constructors_version().
  void note_constructors_turn();
  void set_others_turns(uint64_t turns) { others_turns_ = turns; }
  // After how many of them the path, as the step has left it so far, had that version.
  std::optional<uint64_t> turns_of(std::string_view path, uint64_t version) const;

  // For this step. It comes before anything else that names the path. `other_names` are as
  // MachineFiles::names_behind_link() gives them.
  void note_link(std::string_view path, std::string_view other_names = {});
  bool is_link(std::string_view path) const;

  bool is_empty() const { return changes_.empty(); }
  // Of what this step has done so far to each part of the path. 0 if that is nothing.
  uint64_t own_version_of(std::string_view path) const;
  // The same, and of others' turns.
  uint64_t version_of(std::string_view path) const;
  // Whether, in an earlier step, it did other things to a part of the path than the live room.
  bool has_departed(std::string_view path) const;
  bool has_any_departed() const { return !departed_.empty(); }
  // As version_of() and has_departed(), of the names that a folder has.
  uint64_t version_of_listing(std::string_view folder) const;
  bool has_listing_departed(std::string_view folder) const;

  // Of all that this step has made, moved or removed so far, and of its working folders.
  uint64_t history() const { return history_; }
  uint64_t version_of_working_folder() const;

  // How many steps ago the file, or the folder's names, may first have been changed. 0 if never.
  uint64_t steps_since_first_change(std::string_view path, bool is_listed) const;

  // Whether a step had done nothing to a path of that version, but perhaps to make sure that it is
  // there. The second is the same of a step's digest.
  static bool is_untouched(uint64_t version);
  static bool is_only_named(uint64_t digest);
  // Those of a step's digests that may concern the path.
  static std::vector<std::string> names_behind(std::string_view path, bool is_listed);

  // Ends a step, and returns what it did.
  Digests take();
  void forget_step();
  void note_departures(const Digests& ours, const Digests& live);

 private:
  struct Change {
    Change() { XXH64_reset(&digest, 0); }

    XXH64_state_t digest{};
    std::optional<uint64_t> next_offset;
    bool is_named = false;
  };

  Change& change_of(std::string_view path);
  void add_to_history(std::string_view path);
  void note_in_folder(std::string_view path, BytesView what);
  uint64_t version_by_name(std::string_view name) const;
  uint64_t version_of_links() const;
  bool has_part_departed(std::string_view path) const;

  std::map<std::string, Change, std::less<>> changes_;
  std::set<std::string, std::less<>> departed_;
  std::map<std::string, std::string, std::less<>> links_;  // With their other names.
  std::set<std::string, std::less<>> named_paths_;         // Since the last other change.
  uint64_t history_ = 0;
  uint64_t others_turns_ = 0;
  uint64_t step_ = 0;
  std::map<uint16_t, uint64_t> first_changes_;  // By a short hash of the name, to bound its size.
};

}  // namespace tickrec::game
