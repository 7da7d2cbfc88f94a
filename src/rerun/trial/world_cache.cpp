#include "rerun/trial/world_cache.hpp"

#include <map>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/trim_folder.hpp"
#include "format/compression.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;

// It is part of each name, so that no release reads another's files.
constexpr int kVersion = 2;
constexpr uint64_t kMostBytes = 2'000'000'000;
// Each costs a graft to try.
constexpr size_t kMostTried = 4;
constexpr size_t kNameLetters = 32;
constexpr uint64_t kNoDoubt = UINT64_MAX;

std::string name_for(BytesView bytes) {
  return format::object_id(bytes).hex().substr(0, kNameLetters);
}

}  // namespace

WorldCache::WorldCache(const fs::path& cache_folder, const format::SessionInfo& session,
                       const Snapshot& recorded, std::string_view terms)
    : folder_(cache_folder / "worlds"),
      recorded_(recorded),
      prefix_(name_for(fmt::format("{} {} {} {} {} {}", kVersion, to_hex(session.id()),
                                   to_hex(session.build()), recorded.step,
                                   static_cast<uint64_t>(recorded.hash), terms))) {}

fs::path WorldCache::file_of(BytesView library) const {
  return folder_ / (prefix_ + "-" + name_for(library));
}

std::vector<fs::path> WorldCache::recent_files() const {
  std::error_code gone;
  std::multimap<fs::file_time_type, fs::path, std::greater<>> best_first;
  for (const fs::directory_entry& file : fs::directory_iterator(folder_, gone)) {
    if (!file.path().filename().native().starts_with(prefix_)) continue;
    best_first.emplace(file.last_write_time(gone), file.path());
  }
  std::vector<fs::path> files;
  for (const auto& [time, file] : best_first) {
    if (files.size() < kMostTried) files.push_back(file);
  }
  return files;
}

// A file starts with a checksum of the rest.
std::optional<OwnWorld> WorldCache::read(const fs::path& file) const {
  try {
    const Bytes content = read_file(file);
    ByteReader reader(content);
    const BytesView checksum = reader.raw(kNameLetters);
    if (checksum != name_for(BytesView(content).substr(kNameLetters))) return std::nullopt;
    const auto sized = [&] { return reader.raw(reader.fixed<uint64_t>()); };
    Snapshot cached = recorded_;
    cached.hash = StateHash{reader.fixed<uint64_t>()};
    cached.world = std::make_shared<WorldFile>();
    cached.world->clear(reader.fixed<uint64_t>());
    cached.library = SharedBytes::for_processes(Bytes(sized()));
    cached.program = std::make_shared<types::Program>(cached.library);
    format::decompress_into(sized(), cached.world->bytes());
    OwnPast past;
    if (const auto doubt = reader.fixed<uint64_t>(); doubt != kNoDoubt) past.doubt = Step(doubt);
    while (past.prints.size() <= cached.step.number())
      past.prints.push_back(reader.fixed<uint64_t>());
    return OwnWorld{std::move(cached), std::move(past)};
  } catch (const Error& error) {
    log::debug("cached world not read", "error", error.what());
    return std::nullopt;
  }
}

void WorldCache::note_use(const fs::path& file) {
  std::error_code gone;
  fs::last_write_time(file, fs::file_time_type::clock::now(), gone);
}

void WorldCache::keep(const OwnWorld& world) const {
  const auto& [reached, past] = world;
  try {
    Bytes content;
    ByteWriter writer(content);
    const auto add_sized = [&](BytesView part) {
      writer.fixed<uint64_t>(part.size());
      content.append(part);
    };
    writer.fixed(static_cast<uint64_t>(reached.hash));
    writer.fixed<uint64_t>(reached.world->view().size());
    add_sized(reached.library);
    add_sized(format::compress(reached.world->view()));
    writer.fixed<uint64_t>(past.doubt ? past.doubt->number() : kNoDoubt);
    for (const uint64_t print : past.prints) writer.fixed(print);
    fs::create_directories(folder_);
    write_file(file_of(reached.library), name_for(content) + content, 0600);
    trim_folder(folder_, kMostBytes);
  } catch (const std::runtime_error& error) {
    log::debug("world not cached", "error", error.what());
  }
}

}  // namespace tickrec::rerun
