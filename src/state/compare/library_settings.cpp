#include "state/compare/library_settings.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/types/lua_state.hpp"
#include "state/types/value.hpp"

namespace tickrec::types {
namespace {

using Settings = std::map<std::string, std::string>;  // In words, by what each is called.

// In libstdc++'s locale::_Impl.
constexpr uint64_t kFacets = 8, kFacetCount = 16;

// process_settings.cpp has their form.
void add_process_settings(const ingame::WorldHeader& header, Settings& settings) {
  std::string_view rest(header.working_folder, sizeof header.working_folder);
  const auto next_text = [&] {
    const std::string_view text = rest.substr(0, rest.find('\0'));
    rest.remove_prefix(std::min(text.size() + 1, rest.size()));
    return text;
  };
  if (const std::string_view folder = next_text(); !folder.empty() && folder != ".")
    settings["the working folder"] = folder;
  rest = {header.set_variables, sizeof header.set_variables};
  for (std::string_view entry; !(entry = next_text()).empty();) {
    const std::string value = fmt::format("\"{:.200}\"", next_text());
    settings[fmt::format("the variable {}", entry.substr(1))] =
        entry[0] == '-' ? "removed" : value + (entry[0] == '?' ? " unless it was set" : "");
  }
}

// Its class and its own members. The library's members count references.
std::string describe_facet(TypedWorld& world, const Catalogue& types, const elf::Symbol& vtable,
                           uint64_t facet) {
  std::string text = display_name(vtable);
  text.erase(0, text.starts_with("vtable for ") ? std::strlen("vtable for ") : 0);
  const Type* type = types.class_of(vtable);
  for (const Field& field : type != nullptr ? type->fields : std::span<const Field>()) {
    if (field.plain_name().starts_with("_M_") ||
        !(field.type->is_number() || field.type->is_string()))
      continue;
    text += fmt::format(" with {} {}", field.name,
                        Value(world, *field.type, facet + field.offset).text());
  }
  return text;
}

// The classic locale and its facets lie outside the world. Caches are left out, as any print fills
// one.
void add_locale(TypedWorld& world, const Catalogue& types, Settings& settings) {
  const elf::File& file = world.program().file();
  const elf::Symbol* global = file.symbol_named("tickrec_global_locale");
  const auto is_in_world = [&](uint64_t at) {
    return at >= ingame::kWorldAddress && world.has(at);
  };
  if (global == nullptr || !is_in_world(global->address) ||
      !is_in_world(world.read(global->address)))
    return;
  const uint64_t locale = world.read(world.read(global->address));
  if (!is_in_world(locale)) return;
  std::set<std::string> facets;
  for (uint64_t i = 0; i < world.read(locale + kFacetCount); ++i) {
    const uint64_t facet = world.read(world.read(locale + kFacets) + i * sizeof(uint64_t));
    const elf::Symbol* vtable = is_in_world(facet) ? file.symbol_at(world.read(facet)) : nullptr;
    // The library gives some facets a twin, for its older strings.
    if (vtable != nullptr && vtable->name.find("__facet_shims") == std::string_view::npos)
      facets.insert(describe_facet(world, types, *vtable, facet));
  }
  if (!facets.empty()) settings["the global locale"] = fmt::to_string(fmt::join(facets, ", "));
}

std::optional<std::string> first_unlike(Both<Settings> settings) {
  for (const Side side : kSides) {
    for (const auto& [name, value] : settings[side])
      settings[side == kOriginal ? kPatched : kOriginal].try_emplace(name, "as it started");
  }
  for (const auto& [name, value] : settings[kOriginal]) {
    if (value == settings[kPatched][name]) continue;
    return printable(fmt::format("{} is {} in the original and {} in the patch", name, value,
                                 settings[kPatched][name]));
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_unlike_setting(Walk& walk,
                                               const std::set<Both<uint64_t>>& lua_states) {
  try {
    for (const Both<uint64_t>& states : lua_states) {
      const auto readers = for_both([&](Side side) { return lua::Reader(walk.worlds[side]); });
      const auto is_open = [&](Side side) {
        const Part* part = firm_part_at(walk, side, states[side]);
        return part != nullptr && part->at == states && readers[side].is_state(states[side]);
      };
      if (!std::ranges::all_of(kSides, is_open)) continue;
      if (auto unlike = first_unlike(for_both([&](Side side) {
            return Settings{{"Lua's collector", readers[side].collector(states[side])}};
          })))
        return unlike;
    }
    // A build of an older SDK keeps none of the others in its world.
    if (!std::ranges::all_of(kSides, [&](Side side) {
          return walk.builds.program(side).file().symbol_named("tickrec_cxx_state") != nullptr;
        }))
      return std::nullopt;
    return first_unlike(for_both([&](Side side) {
      Settings settings;
      add_process_settings(walk.worlds[side].header(), settings);
      add_locale(walk.worlds[side], walk.builds.types(side), settings);
      return settings;
    }));
  } catch (const Error& error) {
    if (error.cause() != Cause::kDamaged) throw;
    return fmt::format("a library's settings cannot be read: {}", printable(error.what()));
  }
}

}  // namespace tickrec::types
