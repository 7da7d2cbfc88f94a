#include "rerun/replay/large_build.hpp"

#include <atomic>
#include <future>
#include <map>
#include <mutex>

#include "base/container.hpp"
#include "format/compression.hpp"
#include "rerun/source/build_cache.hpp"

namespace tickrec::rerun {
namespace {

using format::DebugInfo;

// More would wait for each other in the memory file.
constexpr unsigned kMostUnpackers = 4;

class LiveLibraries {
 public:
  SharedBytes find(const BuildId& id, DebugInfo debug_info) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(known_, [](const auto& one) { return one.second.lock().empty(); });
    auto found = known_.find({id, DebugInfo::kWith});
    if (found == known_.end()) found = known_.find({id, debug_info});
    return found != known_.end() ? found->second.lock() : SharedBytes();
  }

  void add(const BuildId& id, DebugInfo debug_info, const SharedBytes& library) {
    const std::scoped_lock lock(mutex_);
    known_[{id, debug_info}] = SharedBytes::Weak(library);
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<BuildId, DebugInfo>, SharedBytes::Weak> known_;
};

SharedBytes fetch(Recording& recording, const format::Piece& build,
                  const format::BuildManifest& manifest, DebugInfo debug_info) {
  std::vector<protocol::Wanted> wanted;
  for (const ObjectId& id : format::build_objects(manifest, debug_info))
    wanted.push_back({id, build.bytes() / build.objects_size()});
  std::map<ObjectId, format::Object> objects;
  recording.fetch_all(
      std::move(wanted), [&](format::Object object) { objects.emplace(object.id(), object); },
      "the build");

  std::vector<uint64_t> offsets{0};
  for (const format::BuildPart& part : manifest.parts)
    offsets.push_back(offsets.back() + part.bytes);
  SharedBytes::Writer library(offsets.back());
  std::atomic<size_t> next = 0;
  const auto unpack = [&] {
    Bytes plain;
    for (size_t place = 0; (place = next++) < manifest.parts.size();) {
      const format::BuildPart& part = manifest.parts[place];
      if (part.is_debug_info && debug_info == DebugInfo::kWithout) continue;
      plain.resize(part.bytes);
      format::decompress_into(objects.at(part.object).content(), plain);
      library.write(offsets[place], plain);
    }
  };
  std::vector<std::future<void>> helpers(std::min(usable_processors(), kMostUnpackers) - 1);
  for (auto& helper : helpers) helper = std::async(unpack);
  unpack();
  for (auto& helper : helpers) helper.get();
  return std::move(library).finish();
}

}  // namespace

bool is_large(const format::BuildManifest& manifest) {
  uint64_t bytes = 0;
  for (const format::BuildPart& part : manifest.parts) bytes += part.bytes;
  return bytes >= SharedBytes::kLargeBytes;
}

SharedBytes large_library(Recording& recording, const format::Piece& build,
                          const format::BuildManifest& manifest, DebugInfo debug_info) {
  if (recording.wants_stored_bytes()) return fetch(recording, build, manifest, debug_info);
  static LiveLibraries live;
  const BuildId id(recording.session().build());
  SharedBytes library = live.find(id, debug_info);
  if (!library.empty()) return library;
  // A plain re-run also shows that the mark is whole, so it takes nothing from an earlier command.
  const bool is_cached = debug_info == DebugInfo::kWith;
  if (is_cached) library = find_cached_build(id);
  if (library.empty()) {
    library = fetch(recording, build, manifest, debug_info);
    if (is_cached) cache_build(id, library);
  }
  live.add(id, debug_info, library);
  return library;
}

}  // namespace tickrec::rerun
