#include "game/loader/obstacles.hpp"

#include <elf.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "base/text.hpp"
#include "game/loader/import_rules.hpp"
#include "game/loader/processor_readings.hpp"
#include "game/runtime/gates.h"
#include "game/runtime/import_traits.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::game {
namespace {

// The rest of the sentence must fit a tickrec_answer too.
constexpr size_t kMostNameBytes = 200;

constexpr const char* kThread =
    "the game leaves a thread of its own running, which a re-run would lack. Use "
    "tickrec::parallel_for, or start a thread that never touches the world in an OutsideWorld "
    "scope";
constexpr const char* kLoadedLibrary =
    "the game loads a library with dlopen, which a re-run cannot. Link it statically";
constexpr const char* kOwnStream =
    "the game leaves a stream from fopencookie open, which a re-run would lack. Close it in the "
    "same step, or open it in an OutsideWorld scope";
constexpr const char* kThreadsResult =
    "a thread of the game's own uses an instruction such as rdtsc, which a room cannot record "
    "there. "
    "If nothing of it reaches the world, name rdtsc in TICKREC_ALLOW_IMPORTS";
constexpr const char* kStrayThreadLocals =
    "the game has thread_local variables that stay outside its world. Compile them through "
    "tickrec-cc, with no tls_model attribute";

std::string unrecorded_call(std::string_view import) {
  return fmt::format(
      "the game calls {:.{}}, which a room cannot record. If nothing of it reaches the world, use "
      "an "
      "OutsideWorld scope or name it in TICKREC_ALLOW_IMPORTS",
      printable(import), kMostNameBytes / 2);
}

// Such as a variable of libc's.
std::string unwatchable(std::string_view import) {
  return fmt::format(
      "the game imports {:.{}}, which a room can neither record nor watch. If nothing of it "
      "reaches "
      "the world, name it in TICKREC_ALLOW_IMPORTS",
      printable(import), kMostNameBytes / 2);
}

std::string kept_processor_reading(uint64_t instruction) {
  return fmt::format(
      "the game keeps the result of an instruction such as rdtsc or rdrand in its world, which a "
      "re-run cannot repeat. addr2line finds it at {:#x}. Build the game with this version of "
      "tickrec, which records it",
      instruction);
}

std::string unrecorded_instruction(uint64_t address) {
  return fmt::format(
      "the game has an instruction such as rdtsc with no room to be recorded, or in assembly that "
      "may be data. addr2line finds it "
      "at {:#x}. Put three nops after it, and give its function a .type. If nothing of it reaches "
      "the world, name rdtsc in "
      "TICKREC_ALLOW_IMPORTS",
      address);
}

bool scans(std::string_view import) {
  return import.ends_with("sscanf") || import.ends_with("fscanf");
}

bool is_allowed(std::string_view import, const Definition& game) {
  // Such an engine starts its threads again as it loads, and they wait through syscall().
  constexpr std::array kThreading{"pthread_", "thrd_", "sem_", "syscall"};
  if (game.owns_its_memory &&
      std::ranges::any_of(kThreading, [&](const char* part) { return import.starts_with(part); })) {
    return true;
  }
  const char* const names = std::getenv("TICKREC_ALLOW_IMPORTS");
  return names != nullptr &&
         fmt::format(",{},", names).find(fmt::format(",{},", import)) != std::string::npos;
}

}  // namespace

std::vector<std::string_view> foreign_libraries(const elf::File& library) {
  constexpr std::array kLibc{"libc.so", "libm.so", "ld-linux", "libpthread.so", "libdl.so"};
  std::vector<std::string_view> names = library.needed_libraries();
  std::erase_if(names, [&](std::string_view name) {
    return std::ranges::any_of(kLibc, [&](const char* part) { return name.starts_with(part); });
  });
  return names;
}

bool is_watched(std::string_view import, const elf::File& library) {
  return scans(import) || hazard_of(import, library) != nullptr;
}

bool has_stray_thread_locals(const elf::File& library, const Definition& game) {
  if (!game.keeps_thread_locals) return false;
  for (const elf::Section& section : library.sections()) {
    if (section.type != SHT_RELA) continue;
    for (ByteReader in(section.data); !in.done();) {
      const uint64_t type = ELF64_R_TYPE(in.fixed<Elf64_Rela>().r_info);
      if (type == R_X86_64_TPOFF64 || type == R_X86_64_TLSDESC) return true;
    }
  }
  return false;
}

Obstacles::Obstacles(const elf::File& library, const Definition& game, ingame::Leftovers* leftovers)
    : leftovers_(leftovers) {
  if (const auto names = foreign_libraries(library); !names.empty()) {
    report(fmt::format(
        "the game needs the shared library {:.{}}, which is not recorded. Link it statically",
        printable(names.front()), kMostNameBytes));
  } else if (has_stray_thread_locals(library, game)) {
    report(kStrayThreadLocals);
  }
  if (const elf::Section* const places = library.section(ingame::kPlacesSection)) {
    const uint64_t address = ByteReader(places->data).fixed<ingame::PlacesHeader>().unrecorded;
    if (address != 0 && !is_allowed("rdtsc", game)) report(unrecorded_instruction(address));
  }
  watches_streams_ = library.symbol_named(ingame::Leftovers::kStreamsSymbol) != nullptr &&
                     !is_allowed("fopencookie", game);
  watches_threads_results_ =
      library.symbol_named(ingame::Leftovers::kThreadsResultSymbol) != nullptr &&
      !is_allowed("rdtsc", game);
  watches_system_calls_ =
      library.symbol_named(ingame::kRecorderSymbol) != nullptr && !is_allowed("syscall", game);
}

void Obstacles::watch_imports(const elf::File& library, const Definition& game) {
  const elf::Symbol* const table = library.symbol_named("tickrec_imports");
  if (table == nullptr || library.symbol_named(ingame::Leftovers::kWatcherSymbol) == nullptr)
    return;
  gates_ = reinterpret_cast<ingame::Import*>(table->address);
  for (const elf::Import& import : library.imports()) {
    if (is_allowed(import.name, game) || !is_watched(import.name, library)) continue;
    if (import.number < GATE_COUNT && gates_[import.number].function != 0) {
      gates_[import.number].traits |= scans(import.name) ? WATCHED | SCANS : WATCHED;
      watched_.emplace(import.number,
                       std::string(import.name) + (scans(import.name) ? " with %m" : ""));
    } else if (*reinterpret_cast<const uint64_t*>(import.slot) != 0) {
      report(unwatchable(import.name));
    }
  }
}

void Obstacles::watch_processor_readings() {
  watches_processor_readings_ = true;
  processor_readings::worlds_note() = {};  // An earlier game of this process may have left one.
}

void Obstacles::look() {
  if (first_ != nullptr || leftovers_ == nullptr) return;
  if (const auto kept =
          watches_processor_readings_ ? processor_readings::take_kept() : std::nullopt) {
    return report(kept_processor_reading(*kept));
  }
  if (leftovers_->threads > 0) return report(kThread);
  if (leftovers_->libraries > 0) return report(kLoadedLibrary);
  if (watches_streams_ && leftovers_->streams > 0) return report(kOwnStream);
  if (watches_threads_results_ && leftovers_->has_threads_result) return report(kThreadsResult);
  if (watches_system_calls_ && leftovers_->system_call >= 0)
    return report(unrecorded_call(fmt::format("syscall {}", leftovers_->system_call.load())));
  if (!watched_.empty() && leftovers_->watched_import != 0)
    report(unrecorded_call(watched_.at(leftovers_->watched_import)));
}

std::optional<std::string> Obstacles::take_called_import() {
  const uint64_t gate = leftovers_ != nullptr ? leftovers_->watched_import.exchange(0) : 0;
  const auto called = gate != 0 ? watched_.find(gate) : watched_.end();
  if (called != watched_.end()) return called->second;
  if (!watches_system_calls_ || leftovers_ == nullptr || leftovers_->system_call < 0)
    return std::nullopt;
  watches_system_calls_ = false;
  return fmt::format("syscall {}", leftovers_->system_call.load());
}

void Obstacles::allow(std::string_view import) {
  if (import == "syscall") watches_system_calls_ = false;
  for (const auto& [gate, name] : watched_) {
    if (name.substr(0, name.find(' ')) == import) gates_[gate].traits &= ~WATCHED;
  }
}

void Obstacles::report(std::string text) {
  if (first_ != nullptr) return;
  text_ = std::move(text);
  first_ = text_.c_str();
}

}  // namespace tickrec::game
