// The exports and marks of a command that takes many, as `batch` and `rebase` do.
#pragma once

#include "cli/mark_choice.hpp"
#include "protocol/edit_keys.hpp"
#include "rerun/checks/check.hpp"
#include "rerun/source/cluster_recording.hpp"

namespace tickrec::cli {

struct SuiteEntry {
  std::string name;                           // A file's path or a mark's id.
  std::filesystem::path in_folder;            // A file's path from the folder that was named.
  std::optional<protocol::EditValues> edits;  // A mark's, if a list has given them.
};

// The arguments that choose them.
struct SuiteChoice {
  std::vector<std::string> names;
  MarkChoice search;
  bool all = false;

  // After the command's own options, since the filters are many.
  void declare(Arguments& arguments);
  // Where a filter matches a mark and others that were rebased from it, the latest stand for the
  // rest, unless those have been given another check since. Throws if that gives no entry.
  std::vector<SuiteEntry> list(Context& context) const;
};

// NAME.lua for NAME.tickrec, whether or not it is there.
std::filesystem::path check_file_of(const std::filesystem::path& file);
// Nothing for a mark's id.
std::optional<rerun::CheckSource> check_beside(const std::string& name);

// How one thread reads entries.
class SuiteReader {
 public:
  // `settings` must outlive this. It is null if every entry is a file.
  explicit SuiteReader(const protocol::Settings* settings);

  // Only with settings.
  rerun::Cluster cluster() { return {*real_, *gateways_, *directory_}; }
  os::Random& random();
  std::unique_ptr<rerun::Recording> open(const SuiteEntry& entry);
  // Of the entry's mark. That needs no gateway (rule 24).
  protocol::EditValues edits_of(const SuiteEntry& entry, const rerun::Recording& recording);

 private:
  protocol::EditValues read_edits(const MarkId& mark);

  std::optional<os::RealHost> real_;
  std::optional<protocol::Gateways> gateways_;
  std::optional<protocol::Gateways> recorders_;
  std::optional<protocol::Directory> directory_;
};

// Calls `job` with the place of each entry, on up to `threads` threads. Once it returns false, no
// more begin.
void for_each_entry(Context& context, const std::vector<SuiteEntry>& entries, size_t threads,
                    const std::function<bool(SuiteReader&, size_t)>& job);

}  // namespace tickrec::cli
