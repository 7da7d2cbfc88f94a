#include "rerun/debug/line_log.hpp"

#include <fcntl.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "rerun/debug/debug_session.hpp"
#include "state/types/debug_index.hpp"

namespace tickrec::rerun {
namespace {

constexpr int kReportsFd = 3;  // As in gdb_commands.py.

// Returns the last report, or null if gdb ended before it.
Json read_reports(Fd pipe, const std::function<void(const LogLine&)>& on_line) {
  std::string unread;
  std::array<char, 4096> buffer;
  for (ssize_t count = 0;
       (count = TEMP_FAILURE_RETRY(read(pipe.get(), buffer.data(), buffer.size()))) > 0;) {
    unread.append(buffer.data(), count);
    for (size_t end = 0; (end = unread.find('\n')) != std::string::npos; unread.erase(0, end + 1)) {
      Json report = Json::parse(unread.substr(0, end));
      if (!report.contains("values")) return report;
      on_line(
          {Step(report["step"].get<uint64_t>()), report["values"].get<std::vector<std::string>>()});
    }
  }
  return {};
}

// g++ lists its options. Clang does not, but describes a function's calls only if it optimises.
bool is_optimised(Dwarf_Die unit) {
  Dwarf_Attribute attribute;
  const char* const text = dwarf_formstring(dwarf_attr(&unit, DW_AT_producer, &attribute));
  const std::string_view producer = text != nullptr ? text : "";
  if (producer.starts_with("GNU")) {
    const size_t level = producer.rfind(" -O");
    return level != producer.npos && !producer.substr(level).starts_with(" -O0");
  }
  return std::ranges::any_of(types::dwarf::children_of(unit, DW_TAG_subprogram),
                             [](Dwarf_Die function) {
                               return types::dwarf::has(function, DW_AT_call_all_calls) ||
                                      types::dwarf::has(function, DW_AT_GNU_all_call_sites);
                             });
}

bool is_any_optimised(const elf::File& library, const std::vector<uint64_t>& addresses) {
  return std::ranges::any_of(types::DebugIndex(library).units, [&](Dwarf_Die unit) {
    return std::ranges::any_of(addresses,
                               [&](uint64_t one) { return dwarf_haspc(&unit, one) == 1; }) &&
           is_optimised(unit);
  });
}

}  // namespace

LogEnd log_line(Seeker& seeker, const LogRequest& request,
                const std::function<void(const LogLine&)>& on_line) {
  DebugSession session(seeker, seeker.steps().first + 1);
  const Json asked{{"file", request.file},
                   {"line", request.line},
                   {"expressions", request.expressions},
                   {"condition", request.condition},
                   {"limit", request.limit}};
  const Fd nothing(open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null");
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("make a pipe");
  std::future<Json> last = std::async(std::launch::async, read_reports, Fd(ends[0]), on_line);
  Fd reports(ends[1]);
  const ProcessEnd gdb = session.run_gdb(
      {.arguments = {"gdb", "-nx", "-batch", "-iex=set may-call-functions off",
                     "-iex=set may-write-memory off", "-iex=set may-write-registers off",
                     "-iex=set auto-solib-add off", "-iex=set breakpoint always-inserted on"},
       .environment = {{"TICKREC_LOG_REQUEST", to_line(asked)}},
       .fds = {{STDIN_FILENO, nothing.get()},
               {STDOUT_FILENO, nothing.get()},
               {kReportsFd, reports.get()}}},
      {"python log()"});
  reports = Fd();
  const Json end = last.get();
  if (end.is_null()) fail(Cause::kSystem, "gdb {} before the last step", gdb.describe());
  if (end.contains("error"))
    fail(Cause::kInvalid, "{}", printable(end["error"].get<std::string>()));
  if (end["failure"] == kFailureOfOtherThread) fail(Cause::kRefused, "{}", kFailureOfOtherThread);
  return {end["line"].get<uint32_t>(), Step(end["step"].get<uint64_t>()), end["is_cut"].get<bool>(),
          end["failure"].get<std::string>(),
          is_any_optimised(seeker.start().program->file(),
                           end["addresses"].get<std::vector<uint64_t>>())};
}

}  // namespace tickrec::rerun
