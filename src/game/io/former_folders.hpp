#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tickrec::game {

// A world that is taken over remembers the recorded room's folders, which that room may still use.
// The folder where this server started stands in for the one where that did. The game writes only
// there, and reads from the former folder what it has not written. Any other folder may be one that
// the world remembers, so one more stands in for all the rest. No two files share a stand-in. In
// any other room every path is itself.
// It never throws for the disk's sake.
class FormerFolders {
 public:
  using Path = std::filesystem::path;
  // kAllBelow is as kNeeded, and of a folder's files too.
  enum class Content : uint8_t { kNeeded, kNotNeeded, kAllBelow };
  using Identity = std::pair<uint64_t, uint64_t>;  // A device and an inode.
  using Entries = std::map<std::string, unsigned char>;

  // From now on the game writes only below this server's working folder, which stands in for those
  // where the recorded servers started. Each of them but the first had taken over from the last.
  // Gives that folder, or the new one that is used if it will not do. `launch` is where this
  // server was started, or empty if that is not known.
  const Path& take_over_from(const std::vector<std::string>& starts, const Path& launch);
  // A room of 0.2.0 let this server's folder stand in for the entered one too, and for those in
  // variables. Whoever takes over from such a room must look for its files there.
  void share_stand_in() { shares_stand_in_ = true; }
  bool keeps_folders_apart() const { return !shares_stand_in_ && !elsewhere_.empty(); }
  bool is_in_use() const { return !stand_ins_.empty() || !elsewhere_.empty(); }
  // The game had put this in a variable, and it may be a path.
  void add_value(const Path& value);
  // These two give the folder to enter: for one that the game was in as it was recorded, and for
  // one that it asks for now.
  std::string to_return_to(const Path& folder);
  std::string to_enter(const char* folder);

  // Where the path leads, if its last part is a link. That may be into a former folder.
  std::string followed(const char* path) const;
  std::string to_read(const char* path) const;
  // Empty, with which any call fails, if it is a database that cannot be copied whole now.
  std::string to_write(const char* path, Content content);
  // The game has removed it, or moved it or another in its place. Nothing former shows there now.
  void note_gone(const char* path);
  // A copy has its original's, which the world may remember.
  Identity identity_of(Identity own) const;
  // So has a file that someone has brought from the recorded room's machine.
  void give_identity(const char* path, Identity recorded);
  // The former folder's entries that show in this one, with their types as readdir() has them.
  Entries former_entries(const char* folder) const;
  // Those and its own. Nothing if the folder is only itself.
  std::optional<Entries> all_entries(const char* folder) const;

 private:
  struct Places {
    Path former, own;
  };
  // The folder of an earlier room that took over. Its files lie as this room's do.
  struct Layer {
    Path folder;
    std::set<Path> gone;  // By this room's paths.
  };

  const Path& here();
  std::optional<Places> stand_in_of(const Path& whole) const;
  // These two give nothing if it is only itself. The first leaves out `elsewhere_`.
  std::optional<Places> known_places_of(const Path& whole, bool was_absolute) const;
  std::optional<Places> places_of(const Path& path) const;
  // A name that `unfit_` lacks is one of this room's own folder.
  Path past_unfit_folder(const Path& whole) const;
  // As that, of a path whose folders are no links.
  std::optional<Places> places_of_plain(Path whole, bool was_absolute) const;
  // A file above the former folder has one place by its whole path and another by "..". Whichever
  // this room used first holds for both.
  Path own_place_of(const Path& whole, const std::optional<Places>& beside) const;
  // Follows the links among its folders, as the game sees them.
  Path in_plain_folder(const Path& path, bool& was_absolute) const;
  std::set<Path> read_gone(const Path& folder) const;
  // The files that the own one hides or would hide, the latest first.
  std::vector<Path> formers_of(const Places& places) const;
  Path visible(const Places& places) const;
  Entries former_entries(const Places& places) const;
  // The files that own_place_of() finds in the folder's other place.
  void add_entries_by_other_path(const Path& folder, Entries& entries) const;
  // Whether this room has neither made nor removed it.
  bool is_untouched(const Path& own) const;
  // False if it is, or has, a database that cannot be copied whole now.
  bool copy(const Places& places, Content content);
  // Gives the new copy each name that its original has, in the former folders or beside it.
  void link_other_names(const Path& former, const Path& own);
  bool shares_a_name_with_start(const Path& folder) const;

  Path here_;
  Path unfit_;      // Where the server started, if it cannot keep its files there.
  Path elsewhere_;  // The root's stand-in.
  bool has_written_elsewhere_ = false;
  bool shares_stand_in_ = false;
  std::set<Path> starts_;
  std::map<Path, Path> stand_ins_;
  // Paths into these stand-ins also find the former's files.
  std::optional<Places> entered_, start_;
  std::vector<Layer> layers_;  // The latest first.
  std::set<Path> gone_;
  std::set<Path> climbed_to_;  // The places in `elsewhere_` that relative paths have written.
  std::map<Identity, Identity> originals_;
};

}  // namespace tickrec::game
