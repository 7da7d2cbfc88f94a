#include "rerun/doctor/library_checks.hpp"

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "base/text.hpp"
#include "game/loader/import_rules.hpp"
#include "game/loader/obstacles.hpp"
#include "rerun/doctor/call_graph.hpp"
#include "rerun/doctor/server_checks.hpp"

namespace tickrec::doctor {
namespace {

using game::Hazard;

// Says who uses an import. Empty if only the runtime does, for itself.
std::vector<std::string> uses_of(const elf::Import& import, const elf::File& file,
                                 const CallGraph& graph) {
  const std::string name = printable(elf::demangle(import.name));
  std::vector<std::string> uses;
  for (const std::string& user : graph.users_of(import.slot)) {
    uses.push_back(fmt::format("{} calls {}", user, name));
  }
  if (const elf::Symbol* table = file.symbol_at(import.slot)) {
    uses.push_back(fmt::format("{} points to {}", printable(elf::demangle(table->name)), name));
  }
  // The graph misses some calls, such as virtual ones.
  if (uses.empty() && !game::is_runtimes_own(import.name)) uses.push_back("it imports " + name);
  return uses;
}

void check_imports(const elf::File& file, const CallGraph& graph,
                   const std::vector<std::string>& allowed, std::vector<Finding>& findings) {
  std::multimap<const Hazard*, elf::Import> hazardous;
  for (const elf::Import& import : file.imports()) {
    if (import.is_absent) continue;
    if (const Hazard* hazard = game::hazard_of(import.name, file))
      hazardous.emplace(hazard, import);
  }
  for (const Hazard& hazard : game::hazards()) {
    Finding finding{
        .is_fault = false,
        .kind = hazard.kind,
        .what = fmt::format("It {}.", hazard.what),
        .remedy = fmt::format("{} If its result never reaches the world, name it with --allow.",
                              is_server(file) ? game::hazards().back().remedy : hazard.remedy),
        .risk = Finding::Risk::kAllowed};
    const auto [first, last] = hazardous.equal_range(&hazard);
    for (const auto& [same, import] : std::ranges::subrange(first, last)) {
      for (std::string& use : uses_of(import, file, graph)) {
        finding.places.push_back(std::move(use));
        if (std::ranges::count(allowed, import.name) == 0) finding.is_fault = true;
      }
    }
    if (!finding.places.empty()) findings.push_back(std::move(finding));
  }
}

void check_replaced_clocks(const elf::File& file, const CallGraph& graph,
                           std::vector<Finding>& findings) {
  Finding finding{.is_fault = false,
                  .kind = "game_time",
                  .what = "It tries to read a clock, and gets the room's age in game time instead.",
                  .remedy =
                      "That re-runs exactly. For real time, build with this SDK and call time() or "
                      "clock_gettime()."};
  for (const std::string name : {"time", "clock"}) {
    if (name == "time" && file.symbol_named("tickrec_open_files") != nullptr) continue;
    const elf::Symbol* replacement = file.symbol_named("__wrap_" + name);
    if (replacement == nullptr) continue;
    for (const std::string& user : graph.users_of(replacement->address)) {
      finding.places.push_back(fmt::format("{} calls {}", user, name));
    }
  }
  if (!finding.places.empty()) findings.push_back(std::move(finding));
}

void check_needed_libraries(const elf::File& file, std::vector<Finding>& findings) {
  Finding finding{
      .kind = "shared_library",
      .what = "It needs shared libraries, whose code and state are not recorded.",
      .remedy = is_server(file)
                    ? "Build each with tickrec-cc --server, install a static archive of "
                      "position-independent code, or configure the server without it."
                    : "Give their static archives to LINKS in tickrec_add_game()."};
  for (const std::string_view library : game::foreign_libraries(file)) {
    finding.places.push_back(printable(library));
  }
  if (!finding.places.empty()) findings.push_back(std::move(finding));
}

}  // namespace

std::vector<std::string> globals_outside_world(const types::Program& program) {
  const elf::Section* marked = program.file().section(".tickrec.outside");
  std::vector<std::string> names;
  for (const elf::Symbol& symbol : program.file().symbols()) {
    if (symbol.kind == elf::Symbol::Kind::kThreadLocal && !is_runtime(symbol)) {
      if (!program.definition().keeps_thread_locals)
        names.push_back("thread_local " + printable(elf::demangle(symbol.name)));
    } else if (marked != nullptr && symbol.address - marked->address < marked->data.size()) {
      names.push_back("global " + printable(elf::demangle(symbol.name)));
    }
  }
  return names;
}

std::vector<Finding> check_library(const types::Program& program,
                                   const std::vector<std::string>& allowed) {
  std::vector<Finding> findings;
  const CallGraph graph(program.file());
  check_imports(program.file(), graph, allowed, findings);
  check_replaced_clocks(program.file(), graph, findings);
  if (is_server(program.file())) check_server(program.file(), graph, findings);
  check_needed_libraries(program.file(), findings);
  if (game::has_stray_thread_locals(program.file(), program.definition())) {
    findings.push_back({.kind = "thread_local",
                        .what = "Some of its thread_local variables stay outside the world.",
                        .remedy = "Compile them through tickrec-cc, with no tls_model attribute."});
  }
  if (!program.types().has_debug_information()) {
    findings.push_back({.is_fault = false,
                        .kind = "no_debug_information",
                        .what = "It has no debug information, so a patch cannot take its world "
                                "over, and only described fields have names.",
                        .remedy = "Do not strip the library."});
  }
  return findings;
}

}  // namespace tickrec::doctor
