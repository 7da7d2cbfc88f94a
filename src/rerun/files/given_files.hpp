// The files that a user gives with a patch, before anything is known of the recording.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/shared_bytes.hpp"

namespace tickrec::rerun {

constexpr uint64_t kMostGivenFiles = 100'000;
constexpr uint64_t kMostGivenBytes = 512 << 20;

struct GivenFile {
  std::string path;  // Within its group's folder.
  Bytes bytes;
};

// One file, or all of a folder's. They lie together on the room's machine too.
struct GivenGroup {
  std::string folder;  // The end of that place's path. It may be empty.
  std::vector<GivenFile> files;
  bool is_a_folder = false;
};

using GivenFiles = std::vector<GivenGroup>;

// Each argument is `PATH=NEW` or `NEW`, of a file or a folder. Null if there are none. Throws
// kNotFound or kInvalid, and reads nothing if they are past a limit.
std::shared_ptr<const GivenFiles> read_given_files(const std::vector<std::string>& arguments);

// A patch on its way to a worker: docs/formats/patch.md.
struct Patch {
  SharedBytes build;  // Empty for the recorded one.
  std::shared_ptr<const GivenFiles> files;
};
// With no files it is the build itself.
Bytes pack_patch(BytesView build, const GivenFiles* files);
// Throws kInvalid.
Patch unpack_patch(const SharedBytes& packed);

}  // namespace tickrec::rerun
