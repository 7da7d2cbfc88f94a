#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "game/io/call_table.hpp"
#include "game/io/io_source.hpp"

namespace tickrec::game {

// A file or a folder that a patch brings along.
struct ServedFile {
  enum class Kind : uint8_t {
    kUnchanged,  // As far as the room read it. It answers only what the log does not.
    kChanged,
    kNewFolder,  // `bytes` is its listing.
    kNewNames,   // A recorded folder. `bytes` is a listing of what it gains.
  };

  Kind kind{};
  std::string path;                 // From the root of the room's machine.
  std::set<std::string> spellings;  // Each as plain_path() gives it.
  ingame::FileStatus status{};
  BytesView bytes;
};

void append_served_file(Bytes& packed, const ServedFile& file);
// With no "." or doubled slash, no slash at its end, and ".." only at its start.
std::string plain_path(std::string_view path);
// Of both listings, in order of name. An entry of `first` wins.
Bytes merge_listings(BytesView first, BytesView second);

// Rule 48: stands between a patch and its recording. However the game opens, reads, maps, lists or
// measures a changed file, it finds the new one and never a part of the old. A call that would
// change such a file, or copy it unseen, ends the play.
class ServedFiles {
 public:
  // Of append_served_file(). Throws kDamaged.
  explicit ServedFiles(Bytes packed);
  ServedFiles(const ServedFiles&) = delete;

  int64_t answer(IoSource& source, const CallRule& rule, const IoCall& call);
  // The paths of those that have given the game anything new, since the last time.
  std::set<std::string> take_used() { return std::exchange(used_, {}); }

 private:
  const ServedFile* find(const char* path);
  const ServedFile* changed_by(const IoCall& call);
  int64_t list_with_new_names(IoSource& source, const CallRule& rule, const IoCall& call,
                              const ServedFile& names);

  const Bytes packed_;
  std::vector<ServedFile> files_;
  std::map<std::string_view, const ServedFile*> by_spelling_;
  // A parser comes back for each character.
  std::string last_path_;
  const ServedFile* last_found_ = nullptr;
  std::map<int32_t, IoAnswer> listings_;  // By slot.
  std::set<std::string> used_;
};

}  // namespace tickrec::game
