#include "state/scripts/swap.hpp"

#include <algorithm>
#include <cstring>
#include <deque>

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/scripts/script_swap.hpp"

namespace tickrec::scripts {
namespace {

using Reason = Obstacle::Reason;

struct Wording {
  std::string_view name, advice;
};
constexpr auto kWordings = std::to_array<Wording>({
    {"asset", "Change it in a patch of its own."},
    {"script_syntax", "Correct the script."},
    {"script_top_level",
     "Change that in a patch of its own, or make the change inside a function."},
    {"script_new_state", "With --afresh it starts at its first value, in the window."},
    {"script_lost_variable",
     "Reach that value by way of something that the function uses already."},
    {"script_removed_function", "Rename, add or remove such functions in a patch of its own."},
    {"script_suspended_call",
     "Keep that call, and put new locals after it or in a `do` block of their own."},
    {"script_memory", "Call a new global function from there, or play the patch from step 0."},
});

template <typename T>
void drop_repeats(std::vector<T>& values) {
  std::set<T> seen;
  std::erase_if(values, [&](const T& value) { return !seen.insert(value).second; });
}

bool has_copy_of(const WorldEditor& world, const Script& script) {
  const BytesView all = world.world(), text = script.source();
  return !text.empty() && memmem(all.data(), all.size(), text.data(), text.size()) != nullptr;
}

// The original's scripts, and what a patch makes of those that it changes.
class ScriptPatch {
 public:
  ScriptPatch(const Assets& original, const Assets& patched, bool ignores_numerals,
              std::vector<Obstacle>& obstacles)
      : ignores_numerals_(ignores_numerals), obstacles_(obstacles) {
    for (const auto& [name, file] : original) {
      const Script* const script = try_to_compile(name, file, nullptr);
      if (script != nullptr) originals_.push_back(script);
      if (!patched.contains(name)) {
        refuse(Reason::kNotAScript, name, fmt::format("the patch removes the asset {}", name));
      } else if (patched.at(name) != file) {
        revise(name, script, patched.at(name));
      }
    }
  }

  void apply(WorldEditor& world, bool afresh, Swap& result) {
    if (revisions_.empty()) return;
    const std::vector<uint64_t> states = LiveState::find_all(world);
    if (states.empty()) {
      refuse(Reason::kNotAScript, revisions_.front().after().name(),
             fmt::format("the patch changes {}, and the world has no state of Lua 5.4",
                         revisions_.front().after().name()));
    }
    for (const uint64_t state : states) apply_to(world, state, afresh, result);
  }

 private:
  void refuse(Reason reason, std::string_view asset, std::string_view clause) {
    obstacles_.push_back({reason, printable(clause), printable(asset)});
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
    if (before == nullptr)
      return refuse(Reason::kNotAScript, name, "the patch changes the asset " + name);
    std::string why_not;
    const Script* const after = try_to_compile(name, file, &why_not);
    if (after == nullptr)
      return refuse(Reason::kDoesNotCompile, name,
                    "the patch's script does not compile: " + why_not);
    const Revision& revision = revisions_.emplace_back(*before, *after, ignores_numerals_);
    if (const std::optional<int> line = revision.first_changed_action()) {
      refuse(Reason::kTopLevel, name,
             fmt::format("the patch changes the top level of {}, at line {}", name, *line));
      revisions_.pop_back();
    }
  }

  void apply_to(WorldEditor& world, uint64_t address, bool afresh, Swap& result) {
    const LiveState state(world, address);
    if (!state.can_be_changed()) {
      return refuse(
          Reason::kMemory, "",
          "the patch changes a script, and Lua is older than 5.4.3 or has a pool of its own");
    }
    Origins origins =
        find_origins(world, state, find_live_objects(world, address).prototypes, originals_);
    for (const Revision& revision : revisions_) {
      const Script& script = revision.before();
      if (origins.unsure.contains(&script)) {
        refuse(Reason::kNotAScript, script.name(),
               fmt::format(
                   "the patch changes {}, and it is in doubt which of the world's functions came "
                   "from that",
                   script.name()));
      } else if (origins.by_script[&script].empty() && has_copy_of(world, script)) {
        refuse(
            Reason::kNotAScript, script.name(),
            fmt::format("the patch changes {}, and the world keeps its old text", script.name()));
      } else {
        swap_script(world, address, revision, origins.by_script[&script], afresh, result);
      }
    }
  }

  bool ignores_numerals_;
  std::vector<Obstacle>& obstacles_;
  std::deque<Script> scripts_;
  std::vector<const Script*> originals_;
  std::deque<Revision> revisions_;
};

}  // namespace

std::string_view name_of(Reason reason) { return kWordings.at(static_cast<size_t>(reason)).name; }
std::string_view advice_on(Reason reason) {
  return kWordings.at(static_cast<size_t>(reason)).advice;
}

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
  return !std::ranges::includes(assets_of(patched), assets_of(original));
}

Swap swap_scripts(std::span<char> world, const types::Program& original,
                  const types::Program& patched, bool afresh) {
  return swap_scripts(world, original, assets_of(original), assets_of(patched), afresh);
}

Swap swap_scripts(std::span<char> world, const types::Program& program, const Assets& original,
                  const Assets& patched, bool afresh, bool ignores_numerals) {
  Swap result;
  WorldEditor editor(program, world);
  try {
    ScriptPatch(original, patched, ignores_numerals, result.obstacles)
        .apply(editor, afresh, result);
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
