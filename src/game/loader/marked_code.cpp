#include "game/loader/marked_code.hpp"

#include <sys/mman.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>

#include "base/error.hpp"
#include "game/loader/cards.hpp"
#include "game/loader/import_marks.hpp"
#include "game/loader/marks_header.hpp"

namespace tickrec::game {
namespace {

MarksHeader installed;  // Its sizes are zero if nothing is.
Bytes installed_map;

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }

// Its breakpoints would be in code that does not run.
bool has_debugger() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("TracerPid:")) return !line.ends_with("\t0");
  }
  return false;
}

void require(bool condition, const char* otherwise) {
  if (!condition) fail(Cause::kRefused, "{}", otherwise);
}

// A library can be changed after it was linked, as a control's is.
bool fits(const MarksHeader& header, const elf::File& library, size_t rest_bytes) {
  const uint64_t copy_end = header.copy_address + header.copy_bytes;
  const auto is_in_the_way = [&](const elf::Segment& segment) {
    return segment.address < copy_end &&
           header.copy_address < segment.address + segment.memory_bytes;
  };
  const BytesView code = library.from(header.code_address);
  return code.size() == header.code_bytes && code.size() <= rest_bytes &&
         header.copy_bytes <= rest_bytes - code.size() &&
         header.copy_address > header.code_address && copy_end <= ingame::kRuntimeAddress &&
         XXH3_64bits(code.data(), code.size()) == header.code_digest &&
         std::ranges::none_of(library.segments(), is_in_the_way);
}

// The dynamic loader has reserved the addresses between the library's segments.
bool map_copy(const MarksHeader& header, BytesView copy) {
  char* const place = at(header.copy_address);
  if (mmap(place, copy.size(), PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_POPULATE, -1, 0) != place) {
    return false;
  }
  std::ranges::copy(copy, place);
  return mprotect(place, copy.size(), PROT_READ | PROT_EXEC) == 0;
}

// The code stays executable throughout, so a system that forbids this refuses before any change.
bool overwrite_code(const MarksHeader& header, BytesView detours) {
  char* const place = at(header.code_address);
  if (mprotect(place, detours.size(), PROT_READ | PROT_WRITE | PROT_EXEC) != 0) return false;
  std::ranges::copy(detours, place);
  mprotect(place, detours.size(), PROT_READ | PROT_EXEC);
  return true;
}

// Where the jumps of a detour lead, if there is one at `address`.
uint64_t past_detour(uint64_t address) {
  if (address - installed.code_address >= installed.code_bytes || *at(address) != '\xe9')
    return address;
  int32_t distance = 0;
  std::memcpy(&distance, at(address + 1), sizeof distance);
  const uint64_t target = address + 1 + sizeof distance + distance;
  return target - installed.copy_address < installed.copy_bytes ? target : address;
}

}  // namespace

MarkedCode::MarkedCode(const elf::File& library) {
  const char* const setting = std::getenv("TICKREC_WRITE_MARKS");
  require(setting == nullptr || std::string_view(setting) != "off", "TICKREC_WRITE_MARKS is off");
  const elf::Section* section = library.section(kMarksSection);
  require(section != nullptr && section->data.size() >= sizeof(MarksHeader), "the build has none");
  ByteReader in(section->data);
  const auto header = in.fixed<MarksHeader>();
  require(header.magic == MarksHeader::kMagic, "the build's are of another version of tickrec");
  require(fits(header, library, in.rest().size()), "the build was changed after it was linked");
  require(__builtin_cpu_supports("bmi2") != 0, "the processor lacks BMI2");
  require(!has_debugger(), "a debugger is attached");
  require(cards::map_table(), "something is mapped where their table goes");
  const BytesView detours = in.raw(header.code_bytes);
  require(map_copy(header, in.raw(header.copy_bytes)) && overwrite_code(header, detours),
          "the system does not let a process change its code");

  installed_map = in.rest();
  installed = header;
  mark_imports(library);
}

MarkedCode::~MarkedCode() {
  remove();
  installed = {};
  cards::byte_at(cards::kUnseenForGoodAddress) = 0;
}

uint64_t MarkedCode::original_address(uint64_t address) {
  const uint64_t offset = past_detour(address) - installed.copy_address;
  if (offset >= installed.copy_bytes) return address;
  uint64_t original = installed.code_address;
  uint64_t copied = 0;
  for (ByteReader in(installed_map); !in.done();) {
    const uint64_t original_distance = in.varint();
    copied += in.varint();
    if (copied > offset) break;
    original += original_distance;
  }
  return original;
}

// The pages are a private mapping of the library's file, so dropping them undoes their changes.
bool MarkedCode::remove() {
  if (installed.code_bytes == 0) return false;
  cards::mark_unseen_for_good();
  return madvise(at(installed.code_address), installed.code_bytes, MADV_DONTNEED) == 0;
}

}  // namespace tickrec::game
