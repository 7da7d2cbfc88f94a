#include "state/scripts/swap.hpp"

#include <algorithm>
#include <deque>

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/scripts/script_swap.hpp"

namespace tickrec::scripts {
namespace {

using Reason = Obstacle::Reason;

template <typename T>
void drop_repeats(std::vector<T>& values) {
  std::set<T> seen;
  std::erase_if(values, [&](const T& value) { return !seen.insert(value).second; });
}

// The original's scripts, and what a patch makes of those that it changes.
class ScriptPatch {
 public:
  ScriptPatch(const Assets& original, const Assets& patched, std::vector<Obstacle>& obstacles)
      : obstacles_(obstacles) {
    for (const auto& [name, file] : original) {
      const Script* const script = try_to_compile(name, file, nullptr);
      if (script != nullptr) originals_.push_back(script);
      if (!patched.contains(name)) {
        refuse(Reason::kNotAScript, fmt::format("it removes the asset {}", name));
      } else if (patched.at(name) != file) {
        revise(name, script, patched.at(name));
      }
    }
    for (const auto& [name, file] : patched) {
      if (!original.contains(name))
        refuse(Reason::kNotAScript, fmt::format("it adds the asset {}", name));
    }
  }

  void apply(WorldEditor& world, bool afresh, Swap& result) {
    if (revisions_.empty()) return;
    const std::vector<uint64_t> states = LiveState::find_all(world);
    if (states.empty()) {
      refuse(Reason::kNotAScript,
             fmt::format("it changes {}, and the world has no state of Lua 5.4",
                         revisions_.front().after().name()));
    }
    for (const uint64_t state : states) apply_to(world, state, afresh, result);
  }

 private:
  void refuse(Reason reason, std::string_view clause) {
    obstacles_.push_back({reason, printable(clause)});
  }

  const Script* try_to_compile(const std::string& name, BytesView file, std::string* why_not) {
    try {
      return &scripts_.emplace_back(name, file);
    } catch (const Error& error) {
      if (why_not != nullptr) *why_not = error.what();
      return nullptr;
    }
  }

  void revise(const std::string& name, const Script* before, BytesView file) {
    if (before == nullptr) return refuse(Reason::kNotAScript, "it changes the asset " + name);
    std::string why_not;
    const Script* const after = try_to_compile(name, file, &why_not);
    if (after == nullptr)
      return refuse(Reason::kDoesNotCompile, "its script does not compile: " + why_not);
    const Revision& revision = revisions_.emplace_back(*before, *after);
    if (const std::optional<int> line = revision.first_changed_action()) {
      refuse(Reason::kTopLevel,
             fmt::format("it changes the top level of {}, at line {}", name, *line));
      revisions_.pop_back();
    }
  }

  void apply_to(WorldEditor& world, uint64_t address, bool afresh, Swap& result) {
    const LiveState state(world, address);
    if (!state.can_be_changed()) {
      return refuse(Reason::kMemory,
                    "it changes a script, and Lua is older than 5.4.3 or has a pool of its own");
    }
    Origins origins =
        find_origins(world, state, find_live_objects(world, address).prototypes, originals_);
    for (const Revision& revision : revisions_) {
      const Script& script = revision.before();
      if (origins.unsure.contains(&script)) {
        refuse(Reason::kNotAScript,
               fmt::format("it changes {}, and it is in doubt which of the world's functions came "
                           "from that",
                           script.name()));
      } else {
        swap_script(world, address, revision, origins.by_script[&script], afresh, result);
      }
    }
  }

  std::vector<Obstacle>& obstacles_;
  std::deque<Script> scripts_;
  std::vector<const Script*> originals_;
  std::deque<Revision> revisions_;
};

}  // namespace

Assets assets_of(const types::Program& program) {
  Assets assets;
  for (const elf::Symbol& symbol : program.file().symbols()) {
    if (!symbol.name.starts_with(ingame::kAssetSymbolPrefix) || symbol.size == 0) continue;
    assets[from_hex(symbol.name.substr(ingame::kAssetSymbolPrefix.size()))] =
        program.file().from(symbol.address).substr(0, symbol.size - 1);  // A zero follows it.
  }
  return assets;
}

bool changes_assets(const types::Program& original, const types::Program& patched) {
  return assets_of(original) != assets_of(patched);
}

Swap swap_scripts(std::span<char> world, const types::Program& original,
                  const types::Program& patched, bool afresh) {
  return swap_scripts(world, original, assets_of(original), assets_of(patched), afresh);
}

Swap swap_scripts(std::span<char> world, const types::Program& program, const Assets& original,
                  const Assets& patched, bool afresh) {
  Swap result;
  WorldEditor editor(program, world);
  try {
    ScriptPatch(original, patched, result.obstacles).apply(editor, afresh, result);
  } catch (const Error& error) {
    editor.undo_all();
    if (error.cause() != Cause::kRefused) throw;
    result.obstacles.push_back({Reason::kMemory, error.what()});
  }
  drop_repeats(result.obstacles);
  drop_repeats(result.notes);
  if (result.obstacles.empty()) return result;
  editor.undo_all();
  return {.obstacles = std::move(result.obstacles)};
}

}  // namespace tickrec::scripts
