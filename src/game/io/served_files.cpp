#include "game/io/served_files.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <filesystem>

#include "base/text.hpp"
#include "game/io/calls.hpp"

namespace tickrec::game {
namespace {

using ingame::Fact;
using ingame::Request;
using enum ServedFile::Kind;

// What the recording says. Nothing if it does not, or if the room had no such file.
std::optional<int64_t> recorded_answer(IoSource& source, const CallRule& rule, const IoCall& call) {
  std::optional<std::string> earlier = source.state.unrecorded;
  const int64_t result = source.answer(rule, call);
  source.state.unrecorded = std::move(earlier);
  return result == ingame::kUnrecorded || result == -ENOENT ? std::nullopt : std::optional(result);
}

int64_t read_from(BytesView bytes, const IoCall& call) {
  BytesView rest = bytes.substr(std::min<uint64_t>(call.number, bytes.size()), call.size);
  const size_t newline = call.request == Request::kReadLine ? rest.find('\n') : rest.npos;
  if (newline != rest.npos) rest = rest.substr(0, newline + 1);
  return call.give(rest);
}

int64_t list_from(BytesView listing, const IoCall& call) {
  return call.request == Request::kList ? call.give(calls::entry_at(listing, call.number))
                                        : calls::place_in(listing, call.text());
}

bool is_a_link(IoSource& source, const CallRule& rule, const IoCall& call) {
  uint64_t mode = 0;
  if (call.number != 1 || recorded_answer(source, rule, call) != 0) return false;
  std::memcpy(&mode, call.data, sizeof mode);
  return S_ISLNK(mode);
}

// Nothing if the call does not depend on what the file has in it.
std::optional<int64_t> serve(const ServedFile& file, IoSource& source, const CallRule& rule,
                             const IoCall& call) {
  const bool is_a_folder = file.kind == kNewFolder;
  switch (call.request) {
    case Request::kOpen: {
      recorded_answer(source, rule, call);  // It keeps count of the open files.
      const int flags = call.file->flags;
      if ((flags & O_CREAT) != 0 && (flags & O_EXCL) != 0) return -EEXIST;
      return (flags & O_DIRECTORY) != 0 && !is_a_folder ? -ENOTDIR : 0;
    }
    case Request::kStatus:
      if (!is_a_link(source, rule, call))
        call.give({reinterpret_cast<const char*>(&file.status), sizeof file.status});
      return 0;
    case Request::kAccess:
      return recorded_answer(source, rule, call)
          .value_or((call.number & X_OK) != 0 && !is_a_folder ? -EACCES : 0);
    case Request::kRead:
    case Request::kReadLine:
      return read_from(file.bytes, call);
    case Request::kReadShared:
      return 0;  // Nobody else changes it.
    case Request::kList:
    case Request::kPlaceAfter:
      return is_a_folder ? list_from(file.bytes, call) : -ENOTDIR;
    case Request::kFact: {
      const auto fact = static_cast<Fact>(call.number);
      if (fact != Fact::kRealPath && fact != Fact::kLinkTarget) return std::nullopt;
      if (const auto recorded = recorded_answer(source, rule, call)) return recorded;
      if (fact == Fact::kLinkTarget) return -EINVAL;
      call.give(file.path);
      return static_cast<int64_t>(file.path.size());
    }
    default:
      return std::nullopt;
  }
}

}  // namespace

void append_served_file(Bytes& packed, const ServedFile& file) {
  ByteWriter out(packed);
  out.fixed(file.kind);
  out.sized(file.path);
  out.varint(file.spellings.size());
  for (const std::string& spelling : file.spellings) out.sized(spelling);
  out.fixed(file.status);
  out.sized(file.bytes);
}

std::string plain_path(std::string_view path) {
  std::string plain = std::filesystem::path(path).lexically_normal();
  while (plain.size() > 1 && plain.ends_with('/')) plain.pop_back();
  while (plain.starts_with("//")) plain.erase(0, 1);
  return plain;
}

Bytes merge_listings(BytesView first, BytesView second) {
  std::map<BytesView, BytesView> by_name;
  for (const BytesView listing : {first, second}) {
    BytesView entry;
    for (uint64_t at = 0; !(entry = calls::entry_at(listing, at)).empty(); at += entry.size() + 1)
      by_name.emplace(entry.substr(1), entry);
  }
  Bytes merged;
  for (const auto& [name, entry] : by_name) merged.append(entry).push_back('\0');
  return merged;
}

ServedFiles::ServedFiles(Bytes packed) : packed_(std::move(packed)) {
  for (ByteReader in(packed_); !in.done();) {
    ServedFile& file = files_.emplace_back();
    file.kind = in.fixed<ServedFile::Kind>();
    file.path = in.sized();
    for (uint64_t count = in.varint(); count > 0; --count) file.spellings.emplace(in.sized());
    file.status = in.fixed<ingame::FileStatus>();
    file.bytes = in.sized();
  }
  for (const ServedFile& file : files_) {
    for (const std::string& spelling : file.spellings) {
      const ServedFile*& known = by_spelling_[spelling];  // A file may be given by two names.
      if (known == nullptr || known->kind == kUnchanged) known = &file;
    }
  }
}

const ServedFile* ServedFiles::find(const char* path) {
  if (path == nullptr) return nullptr;
  if (last_path_ != path) {
    last_path_ = path;
    const auto found = by_spelling_.find(plain_path(path));
    last_found_ = found != by_spelling_.end() ? found->second : nullptr;
  }
  return last_found_;
}

// A recording could not say what would be read back afterwards.
const ServedFile* ServedFiles::changed_by(const IoCall& call) {
  const auto if_new = [this](const char* path) {
    const ServedFile* const file = find(path);
    return file != nullptr && (file->kind == kChanged || file->kind == kNewFolder) ? file : nullptr;
  };
  const auto either = [&](const char* other) {
    const ServedFile* const file = if_new(call.path);
    return file != nullptr ? file : if_new(other);
  };
  switch (call.request) {
    case Request::kOpen:
      return (call.file->flags & O_TRUNC) != 0 ? if_new(call.path) : nullptr;
    case Request::kWrite:
    case Request::kWriteShared:
    case Request::kResize:
    case Request::kRemove:
      return if_new(call.path);
    case Request::kRename:
    case Request::kMakeLink:
      return either(call.text());
    case Request::kCopy:
      return either(static_cast<const ingame::CopySource*>(call.data)->path);
    default:
      return nullptr;
  }
}

int64_t ServedFiles::list_with_new_names(IoSource& source, const CallRule& rule, const IoCall& call,
                                         const ServedFile& names) {
  const int64_t result = source.answer(rule, call);
  IoState::Listing& listing = source.state.progress.listings[call.file->slot];
  IoAnswer& merged = listings_[call.file->slot];
  if (result < 0 || listing.entries == &merged) return result;
  listing.entries = &merged.keep({0, merge_listings(listing.entries->bytes, names.bytes)});
  used_.insert(names.path);
  return list_from(merged.bytes, call);
}

int64_t ServedFiles::answer(IoSource& source, const CallRule& rule, const IoCall& call) {
  if (const ServedFile* const file = changed_by(call)) {
    source.state.unrecorded = fmt::format(
        "writes, moves or copies {}, which is one of its changed files", printable(file->path));
    return ingame::kUnrecorded;
  }
  const ServedFile* const file =
      rule.subject != CallRule::Subject::kOther ? find(call.path) : nullptr;
  if (file == nullptr) return source.answer(rule, call);
  if (file->kind == kNewNames) {
    const bool lists = call.request == Request::kList || call.request == Request::kPlaceAfter;
    return lists ? list_with_new_names(source, rule, call, *file) : source.answer(rule, call);
  }
  if (file->kind == kUnchanged) {
    const FileChanges& changes = source.state.changes;
    if (changes.own_version_of(call.path) != 0 || changes.has_departed(call.path))
      return source.answer(rule, call);
    if (const auto recorded = recorded_answer(source, rule, call)) return *recorded;
  }
  const std::optional<int64_t> served = serve(*file, source, rule, call);
  if (!served) return source.answer(rule, call);
  if (file->kind != kUnchanged && !used_.contains(file->path)) used_.insert(file->path);
  return *served;
}

}  // namespace tickrec::game
