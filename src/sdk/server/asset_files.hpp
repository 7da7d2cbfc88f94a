#pragma once

#include <sys/stat.h>

#include <map>
#include <tuple>

#include "base/bytes.hpp"

namespace tickrec::server {

// An asset stands for the file that its name meant as the server started. Once the server is in
// another folder, or that file has changed, the name may mean other bytes.
class AssetFiles {
 public:
  AssetFiles();

  // Whether the server by itself would now read other bytes at `path`. It reads a file at most once
  // for each change.
  bool has_other_bytes(const char* path, BytesView asset);

 private:
  using Version = std::tuple<dev_t, ino_t, time_t, int64_t>;
  struct Look {
    Version version;
    bool differs = false;
  };

  struct stat first_folder_{};
  timespec started_{};
  std::map<const char*, Look> looks_;  // By the asset's address.
};

}  // namespace tickrec::server
