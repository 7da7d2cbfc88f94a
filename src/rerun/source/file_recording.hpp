#pragma once

#include <filesystem>
#include <string>

#include "base/fd.hpp"
#include "format/archive.hpp"
#include "rerun/source/object_folder.hpp"
#include "rerun/source/recording.hpp"

namespace tickrec::rerun {

// An export, a mark of a backup, or what a room recorded to a local folder.
class FileRecording : public Recording {
 public:
  // `mark` is a prefix of a mark's id, in hex. If it is empty, the mark of the latest step is
  // chosen, if there is one. Throws as format::Archive does, and kNotFound.
  explicit FileRecording(const std::filesystem::path& path, const std::string& mark = "");

  const format::Archive& archive() const { return archive_; }
  // As format::Archive::object().
  std::optional<format::Object> object(const ObjectId& id) const;
  bool is_an_excerpt() const override;

  std::vector<ObjectId> fetch(std::vector<protocol::Wanted> wanted,
                              const protocol::Fetcher::Take& take, os::Duration patience) override;

 private:
  Found look_for(StepRange /*steps*/) override { return {.pieces = archive_.pieces()}; }

  Fd file_;
  format::Archive archive_;
  std::optional<ObjectFolder> backup_;
};

}  // namespace tickrec::rerun
