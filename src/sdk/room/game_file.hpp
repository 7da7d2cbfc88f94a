#pragma once

#include <string>

#include "base/fd.hpp"

namespace tickrec::room {

// A game's library as it was just before it was loaded. A build may put another at its path at any
// time, and the one that runs must be the one that is stored.
class GameFile {
 public:
  // If `path` is no library, loading it will say why.
  explicit GameFile(std::string path);

  // Call it once the game is loaded. Throws kUnavailable if that may have been another file.
  void require_still_at_path() const;

  const std::string& path() const { return path_; }
  int fd() const { return file_.get(); }
  // The uplink checks it, since a file can also be overwritten in place.
  uint64_t digest() const { return digest_; }

 private:
  std::string path_;
  Fd file_;
  uint64_t digest_ = 0;
};

}  // namespace tickrec::room
