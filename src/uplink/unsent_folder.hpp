#pragma once

#include <map>
#include <vector>

#include "uplink/live_session.hpp"

namespace tickrec::uplink {

// The sessions that a machine's uplinks could not send, a file each. Whoever is sending one has its
// file locked. They are in the folder that the settings name, in its spares, or in any that an
// uplink of the same cluster has noted in the index.
class UnsentFolder {
 public:
  enum class Content : uint8_t {
    kHistory,  // It takes no spare folder for want of room.
    kMarks,
  };

  UnsentFolder(os::Disk& disk, const UplinkOptions& options);

  struct Copy {
    os::Path path;
    std::shared_ptr<os::File> file;  // Locked.
  };
  // Copies a session to the first folder that takes it, and then removes its earlier copies, but
  // none from a disk for one in memory. Once
  // this has first suspended, the copy survives the process. To make room, it removes the oldest
  // sessions that have no mark to save. Throws the first folder's error if none takes it.
  os::Task<Copy> keep(const LiveSession& session, Content content);
  void remove(const LiveSession& session);
  // From now on its copies pass for another session's, so those two leave them.
  void disown(const SessionId& session, os::Random& random);

  // This writer's: those that may have marks first, and then the oldest.
  std::vector<os::Path> sessions() const;
  // Whether one of those names the RescueFiles of a room that was killed with its uplink.
  static bool needs_rescue(const os::Path& path);
  std::vector<os::Path> other_writers_sessions() const;
  std::vector<os::Path> all_sessions() const;
  std::vector<os::Path> damaged_sessions() const;
  // Other users' files in a folder that they share. All else leaves them out.
  std::vector<os::Path> forbidden_sessions() const;
  // Noted folders that can no longer be listed, each with its note. All else leaves them out.
  std::map<os::Path, os::Path> closed_folders() const;
  // Null if the file is locked or gone.
  std::shared_ptr<os::File> claim(const os::Path& path) const;
  // It is no longer among sessions(), and is the first to go for want of room.
  void set_aside(os::Path path);

  // An empty file that other users can see, which is there while this one may have sessions.
  os::Path sign() const;
  void remove_sign_if_empty();

 private:
  using Extensions = std::initializer_list<std::string_view>;

  os::Task<Copy> keep_in(os::Path folder, const LiveSession& session, Content content);
  void make_room(const os::Path& folder, uint64_t bytes);
  void remove_copy(const os::Path& path);
  void note_in_index(const os::Path& folder);
  std::map<os::Path, os::Path> noted_folders() const;
  bool can_list(const os::Path& folder) const;
  std::vector<os::Path> all_folders() const;
  std::vector<os::Path> copies_of(const SessionId& session) const;
  std::vector<os::Path> files(const os::Path& folder, Extensions extensions,
                              bool forbidden = false) const;
  std::vector<os::Path> files_of_all_folders(Extensions extensions, bool forbidden = false) const;
  bool is_ours(const os::Path& path) const { return path.stem().string().ends_with(writer_); }

  os::Disk& disk_;
  std::vector<os::Path> folders_;  // To write to, best first.
  os::Path volatile_folder_;
  os::Path index_;
  std::string writer_;
  std::string cluster_;
  uint64_t limit_bytes_;
};

}  // namespace tickrec::uplink
