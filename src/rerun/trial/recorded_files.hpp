#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace tickrec::rerun {

constexpr std::string_view kFilesNotice =
    "Files came from the recording, so no edit to one was tried";

// Rule 48: the files that a patch was given as the live room had found them. It names the first
// thousand that it meets, and no device or file of the kernel's.
class RecordedFiles {
 public:
  void note(BytesView packed_readings);
  void add(const RecordedFiles& other);
  // Whether steps that were not played may have read others.
  void set_may_be_more(bool may_be_more) { may_be_more_ = may_be_more; }
  // Those that the patch brought along instead, and every way in which a log may spell them.
  void set_changed(const std::vector<std::string>& paths, const std::set<std::string>& spellings);
  void add_note(std::string sentence) { notes_.push_back(std::move(sentence)); }

  // Safe for a terminal, as the next two are.
  const std::vector<std::string>& changed() const { return changed_; }
  const std::vector<std::string>& notes() const { return notes_; }
  // Those that the room read come before those that it did not find.
  std::vector<std::string> names() const;
  // Whole lines, or nothing if there are no such files.
  std::string line() const;

 private:
  using Paths = std::set<std::string, std::less<>>;

  Paths read_;
  Paths missing_;
  std::vector<std::string> changed_, notes_;
  bool may_be_more_ = false;
};

}  // namespace tickrec::rerun
