#include "rerun/source/build_cache.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/trim_folder.hpp"
#include "state/types/type_store.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMostBytes = 4'000'000'000;

// A file is named by its key, a dash and the checksum of its bytes.
class Shelf final : public types::TypeStore {
 public:
  explicit Shelf(fs::path folder) : folder_(std::move(folder)) {}

  SharedBytes find(const std::string& key) const override {
    std::error_code gone;
    try {
      for (const fs::directory_entry& entry : fs::directory_iterator(folder_, gone)) {
        if (!entry.path().filename().native().starts_with(key + "-")) continue;
        const Fd file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC), "open it");
        SharedBytes bytes = SharedBytes::read(file.get());
        futimens(file.get(), nullptr);
        if (entry.path() == path_of(key, bytes)) return bytes;
        fs::remove(entry, gone);
      }
    } catch (const std::runtime_error& error) {
      log::debug("cached build not read", "error", error.what());
    }
    return {};
  }

  // It is not synced: after a power cut, a partial file fails its checksum.
  void keep(const std::string& key, BytesView bytes) const override {
    std::string draft = folder_ / "draft.XXXXXX";
    std::error_code gone;
    try {
      fs::create_directories(folder_);
      write_all(Fd(mkostemp(draft.data(), O_CLOEXEC), "cache it").get(), bytes);
      for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
        if (entry.path().filename().native().starts_with(key + "-")) fs::remove(entry, gone);
      }
      fs::rename(draft, path_of(key, bytes));
      trim_folder(folder_, kMostBytes);
    } catch (const std::runtime_error& error) {
      fs::remove(draft, gone);
      log::debug("build not cached", "error", error.what());
    }
  }

 private:
  fs::path path_of(const std::string& key, BytesView bytes) const {
    return folder_ / fmt::format("{}-{:016x}", key, XXH3_64bits(bytes.data(), bytes.size()));
  }

  const fs::path folder_;
};

}  // namespace

void cache_builds_in(const fs::path& cache_folder) {
  if (!cache_folder.empty())
    types::TypeStore::use(std::make_shared<Shelf>(cache_folder / "builds"));
}

SharedBytes find_cached_build(const BuildId& id) {
  const auto shelf = types::TypeStore::in_use();
  return shelf ? shelf->find(id.hex()) : SharedBytes();
}

void cache_build(const BuildId& id, const SharedBytes& library) {
  if (const auto shelf = types::TypeStore::in_use()) shelf->keep(id.hex(), library);
}

}  // namespace tickrec::rerun
