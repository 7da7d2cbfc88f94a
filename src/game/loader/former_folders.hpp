#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

namespace tickrec::game {

// A world that is taken over remembers the recorded room's folders, which that room may still use.
// Each gets a stand-in where this server started. The game writes only there, and reads from the
// former folder what it has not written. Any other folder may be one that the world remembers, so
// one more stands in for all the rest. In any other room every path is itself.
// It never throws for the disk's sake.
class FormerFolders {
 public:
  using Path = std::filesystem::path;
  // kAllBelow is as kNeeded, and of a folder's files too.
  enum class Content : uint8_t { kNeeded, kNotNeeded, kAllBelow };
  using Identity = std::pair<uint64_t, uint64_t>;  // A device and an inode.

  // From now on the game writes only below this server's working folder.
  void keep_writes_here();
  // Where a recorded server started, the latest last. This one's working folder stands in for it.
  void add_start(const Path& folder);
  // The game had put this in a variable, and it may be a path.
  void add_value(const Path& value);
  // These two give the folder to enter: for one that the game was in as it was recorded, and for
  // one that it asks for now.
  std::string to_return_to(const Path& folder);
  std::string to_enter(const char* folder);

  // Where the path leads, if its last part is a link. That may be into a former folder.
  std::string followed(const char* path) const;
  std::string to_read(const char* path) const;
  std::string to_write(const char* path, Content content);
  // The game has removed it, or moved it or another in its place. Nothing former shows there now.
  void note_gone(const char* path);
  // A copy has its original's, which the world may remember.
  Identity identity_of(Identity own) const;
  // The former folder's entries that show in this one, with their types as readdir() has them.
  std::map<std::string, unsigned char> former_entries(const char* folder) const;

 private:
  struct Places {
    Path former, own;
  };

  const Path& here();
  bool is_in_use() const { return !stand_ins_.empty() || !elsewhere_.empty(); }
  std::optional<Places> stand_in_of(const Path& whole) const;
  // These two give nothing if it is only itself. The first leaves out `elsewhere_`.
  std::optional<Places> known_places_of(const Path& whole, bool was_absolute) const;
  std::optional<Places> places_of(const Path& path) const;
  bool is_gone(const Path& own) const;
  bool shows_former(const Places& places) const;
  void copy(const Places& places, Content content);

  Path here_;
  Path elsewhere_;  // The root's stand-in.
  bool has_written_elsewhere_ = false;
  std::set<Path> starts_;
  std::map<Path, Path> stand_ins_;
  // Paths into these stand-ins also find the former's files.
  std::optional<Places> entered_, start_;
  std::set<Path> gone_;
  std::map<Identity, Identity> originals_;
};

}  // namespace tickrec::game
