#include "rerun/source/object_cache.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>

#include "base/fd.hpp"
#include "base/files.hpp"
#include "base/limits.hpp"
#include "base/log.hpp"
#include "base/trim_folder.hpp"

namespace tickrec::rerun {

namespace fs = std::filesystem;

ObjectCache::ObjectCache(const fs::path& cache_folder, uint64_t bytes)
    : folder_(cache_folder / "fetched"), bytes_(bytes) {
  std::error_code ignored;
  fs::create_directories(folder_, ignored);
}

std::optional<format::Object> ObjectCache::find(const ObjectId& id) const {
  const Fd file(open((folder_ / id.hex()).c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!file || fstat(file.get(), &status) != 0) return std::nullopt;
  Bytes content(std::min<uint64_t>(status.st_size, limits::kObjectBytes), '\0');
  if (read(file.get(), content.data(), content.size()) != std::ssize(content)) return std::nullopt;
  format::Object object(std::move(content));
  if (object.id() != id) return std::nullopt;
  futimens(file.get(), nullptr);
  return object;
}

bool ObjectCache::may_have(const ObjectId& id) const {
  std::error_code unknown;
  return fs::exists(folder_ / id.hex(), unknown);
}

void ObjectCache::keep(const format::Object& object) const {
  try {
    // Neither synced nor renamed into place: a partial file fails its check, and is written again.
    const fs::path path = folder_ / object.id().hex();
    const Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), "cache it");
    write_all(file.get(), object.content());
    // Ids are random, so this trims about once for each twentieth of the cache that is written,
    // with no count shared between processes.
    if (std::hash<ObjectId>()(object.id()) % (bytes_ / 20 + 1) < object.size())
      trim_folder(folder_, bytes_);
  } catch (const std::runtime_error& error) {
    log::debug("object not cached", "error", error.what());
  }
}

}  // namespace tickrec::rerun
