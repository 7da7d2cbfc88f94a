#include "rerun/intervals/trail.hpp"

#include <fcntl.h>

#include "base/files.hpp"
#include "base/limits.hpp"
#include "base/log.hpp"
#include "base/trim_folder.hpp"
#include "format/compression.hpp"
#include "sdk/capture/hasher.hpp"

namespace tickrec::rerun {
namespace {

namespace fs = std::filesystem;
using capture::kPageBytes;

// It is part of each name, so that no release reads another's files.
constexpr int kVersion = 1;
constexpr uint64_t kSecondsBetweenStones = 30;
constexpr uint64_t kMostBytes = 2'000'000'000;
constexpr size_t kNameLetters = 32;

Stone stone_of(Step step, StateHash hash, BytesView world, const std::set<uint32_t>& pages) {
  Stone stone;
  stone.set_step(step.number());
  stone.set_hash(static_cast<uint64_t>(hash));
  stone.set_world_bytes(world.size());
  Bytes content;
  for (const uint32_t page : pages) {
    stone.add_pages(page);
    content.append(world.substr(page * kPageBytes, kPageBytes));
  }
  stone.set_content(format::compress(content));
  return stone;
}

}  // namespace

uint64_t steps_between_stones(const format::SessionInfo& session) {
  return kSecondsBetweenStones * session.steps_per_second();
}

Trail::Trail(const fs::path& cache_folder, BytesView name)
    : folder_(cache_folder.empty() ? fs::path() : cache_folder / "trails"),
      prefix_(format::object_id(fmt::format("{} {}", kVersion, name)).hex(), 0, kNameLetters) {}

fs::path Trail::file_of(Step step, StateHash hash) const {
  return folder_ / fmt::format("{}-{}-{}", prefix_, step.number(), static_cast<uint64_t>(hash));
}

std::map<Step, StateHash> Trail::stones() const {
  std::map<Step, StateHash> stones;
  std::error_code gone;
  for (const fs::directory_entry& file : fs::directory_iterator(folder_, gone)) {
    const std::string name = file.path().filename();
    if (!name.starts_with(prefix_)) continue;
    uint64_t step = 0, hash = 0;
    char dash = 0;
    std::istringstream(name.substr(prefix_.size())) >> dash >> step >> dash >> hash;
    if (file.path() == file_of(Step(step), StateHash{hash})) stones[Step(step)] = StateHash{hash};
  }
  return stones;
}

Stone Trail::read(Step step, StateHash hash) const try {
  auto stone = format::parse<Stone>(read_file(file_of(step, hash)), "a trail");
  std::error_code gone;
  fs::last_write_time(file_of(step, hash), fs::file_time_type::clock::now(), gone);
  return stone;
} catch (const Error& error) {
  log::debug("trail not read", "error", error.what());
  return {};
}

// Neither synced nor renamed into place: a partial file fails its hash.
void Trail::keep(const Stone& stone) const try {
  if (!can_keep()) return;
  fs::create_directories(folder_);
  const fs::path path = file_of(Step(stone.step()), StateHash{stone.hash()});
  const Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), "cache it");
  write_all(file.get(), stone.SerializeAsString());
  trim_folder(folder_, kMostBytes);
} catch (const std::runtime_error& error) {
  log::debug("trail not cached", "error", error.what());
}

void Trail::forget(Step step) const {
  const std::map<Step, StateHash> all = stones();
  std::error_code gone;
  if (all.contains(step)) fs::remove(file_of(step, all.at(step)), gone);
}

StoneCutter::StoneCutter(const Stone& start) : pages_(start.pages().begin(), start.pages().end()) {
  if (start.has_base_step()) base_step_ = start.base_step();
}

void StoneCutter::note(const Replay& replay) {
  pages_.insert(replay.answer().pages().begin(), replay.answer().pages().end());
}

Stone StoneCutter::cut(const Replay& replay) const {
  Stone stone = stone_of(replay.step(), StateHash{replay.answer().hash()},
                         replay.player().world().view(), pages_);
  if (base_step_) stone.set_base_step(*base_step_);
  return stone;
}

Stone stone_between(BytesView opened, const Snapshot& world) {
  const BytesView later = world.world->view();
  std::set<uint32_t> pages;
  for (uint64_t offset = 0; offset < later.size(); offset += kPageBytes) {
    if (offset >= opened.size() ||
        opened.substr(offset, kPageBytes) != later.substr(offset, kPageBytes))
      pages.insert(offset / kPageBytes);
  }
  return stone_of(world.step, world.hash, later, pages);
}

void lay(const Stone& stone, WorldFile& world) {
  const uint64_t size = stone.world_bytes();
  const auto lies_inside = [&](uint32_t page) { return page < size / kPageBytes; };
  if (size < world.view().size() || size > limits::kWorldBytes || size % kPageBytes != 0 ||
      std::cmp_greater(stone.pages_size(), size / kPageBytes) ||
      !std::ranges::all_of(stone.pages(), lies_inside))
    fail(Cause::kDamaged, "a cached world does not fit");
  Bytes content(stone.pages_size() * kPageBytes, '\0');
  format::decompress_into(stone.content(), content);
  world.grow(size);
  for (ByteReader in(content); const uint32_t page : stone.pages())
    world.write(page * kPageBytes, in.raw(kPageBytes));
  if (capture::hash_from_scratch(world.view()) != StateHash{stone.hash()})
    fail(Cause::kDamaged, "a cached world does not have its hash");
}

}  // namespace tickrec::rerun
