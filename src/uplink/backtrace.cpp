#include "uplink/backtrace.hpp"

#include <charconv>
#include <sstream>

#include "base/log.hpp"
#include "format/build.hpp"
#include "game/elf/file.hpp"

namespace tickrec::uplink {
namespace {

constexpr std::string_view kBeforeAddress = "[0x";
constexpr std::string_view kAfterAddress = "] ";
constexpr size_t kLongestName = 200;  // Templates' can run to pages.

SharedBytes library_of(const History& history, const BuildId& build) {
  Bytes content;
  const auto object = [&](const ObjectId& id) -> BytesView {
    return content = history.read(id).value_or("");
  };
  return format::unpack_build(format::parse_build(build, object(build)),
                              format::DebugInfo::kWithout, object);
}

std::string name_for(std::string_view line, bool is_caller, const elf::File& library) {
  const size_t start = line.rfind(kBeforeAddress);
  if (start == std::string_view::npos || !line.ends_with(kAfterAddress)) return "";
  uint64_t address = 0;
  std::from_chars(line.begin() + start + kBeforeAddress.size(), line.end(), address, 16);
  // A call that never returns can be its function's last instruction.
  const elf::Symbol* const function = library.symbol_at(is_caller ? address - 1 : address);
  return function != nullptr ? elf::demangle(function->name).substr(0, kLongestName) : "";
}

}  // namespace

std::string with_function_names(std::string backtrace, const History& history,
                                const BuildId& build) {
  if (backtrace.find(kBeforeAddress) == std::string::npos) return backtrace;
  try {
    const elf::File library(library_of(history, build));
    std::istringstream lines(backtrace);
    std::string named;
    for (std::string line; std::getline(lines, line);)
      named += line + name_for(line, !named.empty(), library) + '\n';
    return named;
  } catch (const Error& error) {
    log::warning("backtrace left without names", "why", error.what());
    return backtrace;
  }
}

}  // namespace tickrec::uplink
