#include <charconv>
#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/debug_target.hpp"
#include "rerun/debug/line_log.hpp"

namespace tickrec::cli {
namespace {

struct Log {
  DebugTarget target;
  std::string place;
  rerun::LogRequest request;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.required("PLACE", place, "A line of the game's C or C++, such as enemies.cpp:109");
    arguments.optional("EXPRESSION", request.expressions,
                       "What to print before that line runs: an expression, or a path");
    arguments.optional("--if", request.condition, "Print only when this expression is true");
    arguments.optional("--limit", request.limit, "The most lines to print (default: 1,000)");
    target.declare_build(arguments);
  }

  void read_place() {
    const size_t colon = place.rfind(':');
    const std::string_view line = std::string_view(place).substr(colon + 1);
    const auto [end, error] = std::from_chars(line.begin(), line.end(), request.line);
    if (colon == std::string::npos || colon == 0 || end != line.end() || request.line == 0)
      fail(Cause::kInvalid, "'{}' is not FILE:LINE, such as enemies.cpp:109", printable(place));
    request.file = place.substr(0, colon);
    if (request.file.ends_with(".lua"))
      fail(Cause::kInvalid, "only a line of C or C++ can be logged, and not one of a script");
  }

  void print(const rerun::LogLine& line) const {
    std::string text = fmt::format("step {}", line.step);
    for (size_t i = 0; i < line.values.size(); ++i)
      text += fmt::format("{} {} = {}", i == 0 ? ':' : ',', request.expressions[i], line.values[i]);
    fmt::print("{}\n", printable(text));
    Context::flush();
  }

  Exit run(Context& context) {
    read_place();
    const auto recording = target.open(context);
    // The first step is played too, if the world before it is kept.
    const StepRange asked = recording->steps(target.choice);
    const Step before = asked.first == Step(0)
                            ? asked.first
                            : recording->runnable_end_of({asked.first - 1, asked.first}).first;
    if (before == asked.last)
      fail(Cause::kInvalid, "step {} cannot be played: no earlier world is kept", before);
    const StepRange played{before + 1, asked.last};
    const auto seeker = target.seeker(context, *recording, {before, asked.last});

    Json lines = Json::array();
    uint64_t count = 0;
    const rerun::LogEnd end = rerun::log_line(*seeker, request, [&](const rerun::LogLine& line) {
      ++count;
      if (!context.json()) return print(line);
      lines.push_back({{"step", line.step.number()}, {"values", line.values}});
    });
    const StepSet unverified = recording->unhashed(played);
    if (context.json()) {
      Context::print({{"file", request.file},
                      {"line", end.line},
                      {"expressions", request.expressions},
                      {"first_step", played.first.number()},
                      {"last_step", end.step.number()},
                      {"hits", lines},
                      {"reached_limit", end.is_cut},
                      {"exact", !end.is_optimised},
                      {"stopped", end.failure.empty() ? Json() : Json(end.failure)},
                      {"unverified_steps", rerun::to_json(unverified)}});
      return end.failure.empty() ? Exit::kOk : Exit::kDiffers;
    }
    if (end.line != request.line)
      fmt::print("Line {} has no code, so this is of line {}.\n", request.line, end.line);
    if (count == 0 && !end.is_cut) {
      fmt::print("The line {} in steps {} to {}{}.\n",
                 end.is_optimised ? "was not seen to run" : "did not run", played.first, end.step,
                 request.condition.empty() ? "" : " with that condition true");
    }
    if (end.is_optimised)
      fmt::print(
          "This code is optimised, so runs may be missing or false. Give --build an -O0 build for "
          "exact ones.\n");
    if (end.is_cut) fmt::print("There is more, from step {}; raise --limit to see it.\n", end.step);
    if (!end.failure.empty()) fmt::print("The re-run ends here: {}.\n", end.failure);
    fmt::print("{}", rerun::unverified_lines(unverified));
    return end.failure.empty() ? Exit::kOk : Exit::kDiffers;
  }
};

const Registered<Log> kLog(Topic::kReruns, "log",
                           "Print values each time a line runs, with no rebuild",
                           "tickrec log 3fa9c2 enemies.cpp:109 slot damage --if 'damage == 0'");

}  // namespace
}  // namespace tickrec::cli
