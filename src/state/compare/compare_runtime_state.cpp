// Compares what the runtime keeps for the game, where later steps depend on it.
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "base/text.hpp"
#include "game/runtime/open_files.hpp"
#include "state/compare/comparison.hpp"
#include "state/compare/walk.hpp"

namespace tickrec::types {
namespace {

using ingame::OpenFile;

// How floats are rounded lasts from one step to the next, but in a build of an older SDK.
void compare_float_modes(Walk& walk) {
  const uint64_t address = ingame::kWorldAddress + offsetof(ingame::WorldHeader, float_modes);
  walk.graph.reads(address, sizeof(uint64_t));
  const auto modes = for_both([&](Side side) { return walk.worlds[side].read(address); });
  const auto keeps_them = [&](Side side) {
    return walk.builds.program(side).file().symbol_named("tickrec_cxx_state") != nullptr;
  };
  if (modes[kOriginal] == modes[kPatched] || !std::ranges::all_of(kSides, keeps_them)) return;
  const Walk::Within within(walk, PathPart{"(floating-point modes)"});
  walk.differs(address, [&] {
    return for_both([&](Side side) {
      return modes[side] == 0 ? "as at the start" : fmt::format("{:#x}", modes[side]);
    });
  });
}

// An engine that owns its memory has it in the header. Any other game has it among its globals.
void compare_rand(Walk& walk) {
  using State = std::array<char, sizeof(ingame::RandState)>;
  const auto uses_it = [&](Side side) {
    const Program& program = walk.builds.program(side);
    return program.definition().owns_its_memory && program.file().symbol_named(kRandSymbol);
  };
  if (!std::ranges::all_of(kSides, uses_it)) return;
  const uint64_t address = ingame::kWorldAddress + offsetof(ingame::WorldHeader, rand);
  walk.graph.reads(address, sizeof(State));
  const auto states = for_both([&](Side side) { return walk.worlds[side].read<State>(address); });
  if (states[kOriginal] == states[kPatched]) return;
  const Walk::Within within(walk, PathPart{"(state of rand)"});
  walk.differs(address, [&] {
    return for_both([&](Side side) {
      return fmt::format("{:#x}", XXH32(states[side].data(), states[side].size(), 0));
    });
  });
}

// In the order in which they will be read. streams.cpp keeps those after the first.
Bytes pushed_back_bytes(Walk& walk, Side side, const OpenFile& file, uint64_t slot) {
  if (file.pushed_back == 0) return {};
  Bytes first(1, static_cast<char>(file.pushed_back - 1));
  const elf::Symbol* table =
      walk.builds.program(side).file().symbol_named("tickrec_more_pushed_back");
  if (table == nullptr) return first;
  using Run = std::array<uint64_t, 2>;
  const uint64_t entry = table->address + slot * sizeof(Run);
  walk.graph.reads(entry, sizeof(Run));
  const auto [address, count] = walk.worlds[side].read<Run>(entry);
  if (count == 0) return first;
  walk.graph.reads(address, count);
  return first + Bytes(walk.worlds[side].bytes(address, count));
}

constexpr uint64_t kTableBytes = ingame::FileHandle::kCount * sizeof(OpenFile);

std::string_view path_of(const OpenFile& file) {
  return {file.path, strnlen(file.path, OpenFile::kPathBytes)};
}

// A patch may keep a few new logs open. One that keeps a file open twice over, or many more, is
// using up the room's.
void compare_open_counts(Walk& walk, Both<uint64_t> tables) {
  constexpr int kMostNewFiles = 4;
  std::map<std::string, Both<int>> by_path;
  Both<int> totals{};
  for (const Side side : kSides) {
    for (uint64_t offset = 0; offset < kTableBytes; offset += sizeof(OpenFile)) {
      const auto file = walk.worlds[side].read<OpenFile>(tables[side] + offset);
      if (file.kind == OpenFile::Kind::kClosed) continue;
      ++by_path[std::string(path_of(file))][side];
      ++totals[side];
    }
  }
  const auto is_leaked = [](const Both<int>& counts) {
    return counts[kPatched] > counts[kOriginal] + 1;
  };
  if (totals[kPatched] <= totals[kOriginal] + kMostNewFiles &&
      std::ranges::none_of(by_path | std::views::values, is_leaked))
    return;
  const Walk::Within within(walk, PathPart{kOpenFilesPath});
  walk.is_unsettled("the patch may leak them", [&] {
    return for_both([&](Side side) { return fmt::format("{} open", totals[side]); });
  });
}

// Positions count only in those that are open just to be read, since a longer log is no difference.
void compare_open_files(Walk& walk) {
  const auto tables = for_both([&](Side side) {
    return walk.builds.program(side).file().symbol_named("tickrec_open_files");
  });
  if (!std::ranges::all_of(kSides, [&](Side side) {
        return tables[side] != nullptr && walk.worlds[side].has(tables[side]->address, kTableBytes);
      }))
    return;
  const Both<uint64_t> starts{tables[kOriginal]->address, tables[kPatched]->address};
  walk.reads(starts, {kTableBytes, kTableBytes});
  compare_open_counts(walk, starts);
  for (uint64_t offset = 0; offset < kTableBytes; offset += sizeof(OpenFile)) {
    const auto files = for_both([&](Side side) {
      return walk.worlds[side].read<OpenFile>(tables[side]->address + offset);
    });
    const auto paths = for_both([&](Side side) { return path_of(files[side]); });
    const auto is_read = [](const OpenFile& file) {
      return (file.kind == OpenFile::Kind::kFile || file.kind == OpenFile::Kind::kAsset) &&
             (file.handle.flags & O_ACCMODE) == O_RDONLY;
    };
    if (!std::ranges::all_of(files, is_read) || paths[kOriginal] != paths[kPatched]) continue;
    const auto pushed = for_both([&](Side side) {
      return pushed_back_bytes(walk, side, files[side], offset / sizeof(OpenFile));
    });
    if (files[kOriginal].offset == files[kPatched].offset && pushed[kOriginal] == pushed[kPatched])
      continue;
    const Walk::Within within(walk, PathPart{kOpenFilesPath});
    walk.is_unsettled("one may only have read further ahead", [&] {
      return for_both([&](Side side) {
        const std::vector<uint8_t> bytes(pushed[side].begin(), pushed[side].end());
        return fmt::format(
            "at byte {} of {}{}", files[side].offset, printable(paths[side]),
            !bytes.empty() ? fmt::format(" with {} pushed back", fmt::join(bytes, ", ")) : "");
      });
    });
  }
}

}  // namespace

void compare_runtime_state(Walk& walk) {
  compare_float_modes(walk);
  compare_rand(walk);
  compare_open_files(walk);
  if (walk.compare_pointers_to_stacks)
    walk.leads_to({.form = Part::Form::kThreads}, Walk::Stage::kOwned);
}

}  // namespace tickrec::types
