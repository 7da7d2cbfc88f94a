#include "state/types/type_store.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <array>
#include <atomic>

namespace tickrec::types {
namespace {

std::atomic<std::shared_ptr<const TypeStore>> the_store;

}  // namespace

void TypeStore::use(std::shared_ptr<const TypeStore> store) { the_store = std::move(store); }

std::shared_ptr<const TypeStore> TypeStore::in_use() { return the_store; }

// No release then reads what another has decoded, and no format needs a version.
std::string TypeStore::key_for(BytesView library) {
  struct stat own{};
  stat("/proc/self/exe", &own);
  const std::array<int64_t, 4> reader{static_cast<int64_t>(own.st_ino), own.st_size,
                                      own.st_mtim.tv_sec, own.st_mtim.tv_nsec};
  const XXH128_hash_t digest = XXH3_128bits_withSeed(library.data(), library.size(),
                                                     XXH3_64bits(reader.data(), sizeof reader));
  return fmt::format("types.{:016x}{:016x}", digest.high64, digest.low64);
}

}  // namespace tickrec::types
