#include "gateway/api/part_store.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <unordered_set>

#include "base/files.hpp"
#include "base/trim_folder.hpp"
#include "format/compression.hpp"
#include "format/object.hpp"
#include "format/upload.hpp"

namespace tickrec::api {
namespace {

namespace fs = std::filesystem;

// Some dozens of a large engine's builds.
constexpr uint64_t kMostBytes = 8'000'000'000;
constexpr uint64_t kBytesBetweenTrims = 128 * limits::kMiB;
constexpr uint64_t kLeastFileBytes = 4096;

Bytes checksum_of(BytesView frame) {
  Bytes checksum;
  ByteWriter(checksum).fixed(XXH3_64bits(frame.data(), frame.size()));
  return checksum;
}

bool note_use(const fs::path& file) { return utimensat(AT_FDCWD, file.c_str(), nullptr, 0) == 0; }

}  // namespace

// Each part is read, since one that a power cut has torn must be sent again now.
std::vector<uint32_t> PartStore::offer(BytesView list) {
  const std::vector<format::UploadPart> parts = format::parse_upload_list(list);
  put(list);
  std::unordered_set<ObjectId> seen;
  std::vector<uint32_t> missing;
  for (uint32_t place = 0; place < parts.size(); ++place) {
    if (seen.insert(parts[place].hash).second && frame_of(parts[place].hash).empty())
      missing.push_back(place);
  }
  return missing;
}

void PartStore::put_frame(BytesView frame) {
  limits::check_bytes("a compressed part", frame.size(), limits::kObjectBytes);
  Bytes part;
  try {
    part = format::decompress(frame, format::kUploadPartBytes);
  } catch (const Error& error) {
    fail(Cause::kInvalid, "a part of the patch cannot be read: {}", error.what());
  }
  write(format::object_id(part), frame);
}

void PartStore::put(BytesView part) {
  limits::check_bytes("a part of the patch", part.size(), format::kUploadPartBytes);
  write(format::object_id(part), format::compress(part));
}

Bytes PartStore::frame_of(const ObjectId& hash) const {
  const fs::path path = folder_ / hash.hex();
  const Fd file(note_use(path) ? open(path.c_str(), O_RDONLY | O_CLOEXEC) : -1);
  const Bytes stored = file ? read_to_end(file.get()) : Bytes();
  const BytesView frame = BytesView(stored).substr(std::min(sizeof(uint64_t), stored.size()));
  return stored.starts_with(checksum_of(frame)) ? Bytes(frame) : Bytes();
}

void PartStore::write(const ObjectId& hash, BytesView frame) {
  if (folder_.empty())
    fail(Cause::kUnavailable, "this gateway takes no uploads; give it the setting 'cache'");
  std::string draft = folder_ / "draft.XXXXXX";
  try {
    if (fs::create_directories(folder_)) fs::permissions(folder_, fs::perms::owner_all);
    // The disk may also have the index, so the folder never keeps more than it leaves.
    untrimmed_bytes_ += std::max(kLeastFileBytes, frame.size());
    if (untrimmed_bytes_ >= kBytesBetweenTrims) {
      untrimmed_bytes_ = 0;
      trim_folder(folder_, std::min<uint64_t>(kMostBytes, fs::space(folder_).available));
    }
    const Fd file(mkostemp(draft.data(), O_CLOEXEC), "make its file");
    write_all(file.get(), checksum_of(frame).append(frame));
    fs::rename(draft, folder_ / hash.hex());
  } catch (const std::runtime_error& error) {
    unlink(draft.c_str());
    fail(Cause::kUnavailable, "the gateway cannot keep a part of the patch: {}", error.what());
  }
}

}  // namespace tickrec::api
