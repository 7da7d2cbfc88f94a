#include <sys/mman.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/text.hpp"
#include "base/text_file.hpp"
#include "cli/suite.hpp"
#include "cli/target.hpp"
#include "rerun/rebase/rebase.hpp"
#include "rerun/rebase/rename_file.hpp"
#include "rerun/source/transfer.hpp"
#include "rerun/trial/memory_turn.hpp"

namespace tickrec::cli {
namespace {

namespace fs = std::filesystem;

// Where a new mark goes: to the cluster if there is one, and otherwise to a file.
struct Destination {
  std::optional<rerun::Cluster> cluster;
  unsigned copies = 0;
  std::string file;  // Empty for ID.tickrec.
};

void require_no_recording_at(const std::string& path) {
  if (!format::is_archive(path)) return;
  fail(Cause::kRefused, "{} has a recording already; choose another name, or remove it first",
       printable(path));
}

// Adds to `json` where the new mark is.
void save(rerun::FileRecording& made, const rerun::Rebased& result, const Destination& to,
          Json& json) {
  if (to.cluster) {
    const rerun::Imported imported = rerun::import_mark(made, *to.cluster, to.copies);
    json.update({{"mark", imported.mark.hex()}, {"problems", imported.problems}});
    if (!result.why_no_check.empty()) json["problems"].push_back(result.why_no_check);
    return;
  }
  const fs::path path =
      to.file.empty() ? fmt::format("{}{}", result.mark, format::kArchiveExtension) : to.file;
  if (!result.why_no_check.empty()) {
    const fs::path beside = check_file_of(path);
    if (!fs::exists(beside)) write_file(beside, result.check->lua);
    if (read_text_file(beside) != result.check->lua)
      json["problems"].push_back(result.why_no_check);
  }
  rerun::export_mark(made, rerun::Extent::kEverything, path);
  json.update({{"mark", result.mark.hex()}, {"file", path.string()}});
}

// Returns what --json prints of it.
Json rebase_mark(rerun::Recording& recording, const rerun::Trial& trial,
                 const rerun::RebaseOptions& options, const Destination& to, os::Random& random) {
  if (recording.mark() == nullptr) fail(Cause::kNotFound, "that has no mark to rebase");
  const Fd file(memfd_create("tickrec-rebased", MFD_CLOEXEC), "make a memory file");
  const rerun::Rebased result = rerun::rebase(recording, trial, options, random, file.get());
  Json json{{"rebased", result.evidence.has_value()},
            {"evidence", result.evidence ? Json(name_of(*result.evidence)) : Json()},
            {"reason", result.explanation},
            {"advice", result.advice},
            {"converted", result.is_converted},
            {"carried_over", result.notes},
            {"from_mark", to_hex(recording.mark()->id())},
            {"first_step", result.steps.first.number()},
            {"last_step", result.steps.last.number()},
            {"mark", nullptr},
            {"file", nullptr},
            {"problems", Json::array()}};
  if (!result.evidence) return json;
  rerun::FileRecording made(fmt::format("/proc/self/fd/{}", file.get()));
  save(made, result, to, json);
  return json;
}

// What a command should call the new mark.
std::string name_in(const Json& result) {
  return printable(result.at(result.at("file").is_null() ? "mark" : "file").get<std::string>());
}

std::string lines_of(const Json& clauses, std::string_view prefix) {
  std::string text;
  for (const Json& clause : clauses)
    text += fmt::format("{}{}\n", prefix, printable(clause.get<std::string>()));
  return text;
}

// What became of the entries of a suite. Any thread may add to it.
class Tally {
 public:
  Tally(const Context& context, size_t entries) : context_(context), cases_(entries) {}

  void add(size_t place, const std::string& name, Json result) {
    if (!result.contains("outcome")) {
      result["outcome"] = !result.at("rebased")           ? "not_rebased"
                          : result.at("problems").empty() ? "rebased"
                                                          : "error";
    }
    result["name"] = name;
    const std::lock_guard lock(mutex_);
    Context::progress("");
    if (!context_.json()) {
      const bool is_saved = !result["mark"].is_null();
      fmt::print("{:<11} {}{}  {}\n{}", result.value("outcome", ""), printable(name),
                 is_saved ? " as " + name_in(result) : "", result.value("reason", ""),
                 lines_of(result["problems"], "  But "));
    }
    Context::progress(fmt::format("{} of {} done", ++finished_, cases_.size()));
    cases_[place] = std::move(result);
  }

  Exit finish() const {
    Context::progress("");
    if (context_.json()) {
      Context::print({{"rebased", count("rebased")},
                      {"up_to_date", count("up_to_date")},
                      {"not_rebased", count("not_rebased")},
                      {"errors", count("error")},
                      {"cases", cases_}});
    } else {
      std::set<std::string> notes;
      for (const Json& one : cases_)
        notes.merge(one.value("carried_over", std::set<std::string>()));
      fmt::print("{}{} rebased, {} up to date, {} not rebased, {} could not be run.\n",
                 lines_of(notes, "  "), count("rebased"), count("up_to_date"), count("not_rebased"),
                 count("error"));
    }
    if (count("error") > 0) return Exit::kCouldNotRun;
    return count("not_rebased") > 0 ? Exit::kInconclusive : Exit::kOk;
  }

 private:
  size_t count(const char* outcome) const {
    return std::ranges::count_if(cases_,
                                 [&](const Json& one) { return one.at("outcome") == outcome; });
  }

  const Context& context_;
  std::mutex mutex_;
  std::vector<Json> cases_;
  size_t finished_ = 0;
};

struct Rebase {
  SuiteChoice suite;
  Target target;  // Its name is one of the suite's.
  std::string build;
  std::string check;
  std::vector<std::string> renames;
  std::string rename_file;
  std::string output;
  std::optional<uint64_t> jobs;

  void declare(Arguments& arguments) {
    arguments.required("--build", build, "The library to move the marks to, which has their bugs");
    arguments.optional("--check", check,
                       "A Lua file that describes the bug (default: each one's own check)");
    arguments.optional("--renamed", renames, "A field or an enumerator, as in Enemy::hp=health");
    arguments.optional("--renames", rename_file,
                       "A file of those, oldest first. Each mark takes the ones that it needs");
    arguments.optional("--ignore", target.ignored_paths,
                       "A path to leave out when values are compared");
    arguments.optional("-o,--output", output,
                       "The file to write, or a folder for several (default: new marks in the "
                       "cluster, or for one file, ID.tickrec)");
    arguments.optional("--jobs", jobs, "Marks at once (default: one for each core)");
    target.declare_all_but_name(arguments);
    suite.declare(arguments);
  }

  Exit run(Context& context) const {
    rerun::RebaseOptions options{.renames = renames};
    for (const std::string& text : renames) types::Rename::parse(text);
    if (!rename_file.empty()) options.listed_renames = rerun::read_rename_file(rename_file);
    const bool is_one = suite.names.size() == 1 && !suite.all && suite.search.empty() &&
                        !fs::is_directory(suite.names[0]);
    return is_one ? rebase_one(context, options) : rebase_suite(context, options);
  }

  Exit rebase_one(Context& context, rerun::RebaseOptions options) const {
    if (!output.empty() && names_open_file(output, STDOUT_FILENO))
      fail(Cause::kInvalid, "the new mark would be mixed with this command's output; name a file");
    if (!output.empty()) require_no_recording_at(output);
    Target one = target;
    one.name = suite.names[0];
    const auto recording = one.open(context);
    options.check_beside = check_beside(one.name);
    const Destination to = output.empty() && !names_a_file(one.name)
                               ? Destination{cluster_of(context), context.settings().copies}
                               : Destination{.file = output};
    const Json result = rebase_mark(*recording, one.trial(context, *recording, build, check),
                                    options, to, context.host().random);
    Context::progress("");
    context.json() ? Context::print(result) : print_one(result);
    if (!result.at("rebased")) return Exit::kInconclusive;
    return result.at("problems").empty() ? Exit::kOk : Exit::kRefused;
  }

  static void print_one(const Json& result) {
    const std::string details = result.value("reason", "") + "\n" +
                                lines_of(result.at("carried_over"), "  ") +
                                lines_of(result.at("problems"), "But ");
    if (!result.at("rebased"))
      return fmt::print("Not rebased. {}{}\n", details, result.value("advice", ""));
    const StepRange steps{Step(result.at("first_step").get<uint64_t>()),
                          Step(result.at("last_step").get<uint64_t>())};
    const std::string name = name_in(result);
    fmt::print("Rebased {} as {}. {}", steps, name, details);
    fmt::print("Try your fix on it: tickrec rerun {} --build PATCHED.so\n", name);
  }

  // Empty for a mark that stays in the cluster.
  std::string file_for(const SuiteEntry& entry) const {
    if (output.empty()) return "";
    if (names_a_file(entry.name)) return output / entry.in_folder;
    return fs::path(output) / fmt::format("{}{}", entry.name, format::kArchiveExtension);
  }

  void make_folders_for(const std::vector<SuiteEntry>& entries) const {
    if (output.empty() && std::ranges::any_of(entries, names_a_file, &SuiteEntry::name))
      fail(Cause::kInvalid, "name a folder for the new exports with -o");
    if (output.empty()) return;
    std::set<fs::path> files;
    for (const SuiteEntry& entry : entries) {
      require_no_recording_at(file_for(entry));
      if (!files.insert(file_for(entry)).second)
        fail(Cause::kInvalid, "two of them would be written to {}", printable(file_for(entry)));
    }
    for (const fs::path& file : files) fs::create_directories(file.parent_path());
  }

  Exit rebase_suite(Context& context, const rerun::RebaseOptions& for_all) const {
    if (!target.mark_in_file.empty()) fail(Cause::kInvalid, "--mark is only for one file");
    rerun::Trial trial{.patched = read_build(build),
                       .ignored_paths = target.ignored_paths,
                       .player = target.player()};
    if (!check.empty()) trial.check = rerun::CheckSource::read(check);
    if (trial.check) const rerun::Check compiles(*trial.check);
    const std::vector<SuiteEntry> entries = suite.list(context);
    make_folders_for(entries);
    const bool stays_in_cluster = output.empty();
    const unsigned copies = stays_in_cluster ? context.settings().copies : 0;
    const Bytes build_id = stays_in_cluster ? format::pack_build(*trial.patched).id.bytes() : "";

    const auto rebase_entry = [&](SuiteReader& reader, const SuiteEntry& entry) -> Json {
      const auto recording = reader.open(entry);
      if (stays_in_cluster && recording->session().build() == build_id)
        return {{"outcome", "up_to_date"}, {"reason", "It is of that build already."}};
      rerun::Trial own = trial;
      own.steps = recording->steps(target.choice);
      own.first_step_is_chosen = target.choice.from.has_value();
      rerun::RebaseOptions options = for_all;
      options.check_beside = check_beside(entry.name);
      const rerun::MemoryTurn turn(*recording, own);
      return rebase_mark(*recording, own, options,
                         stays_in_cluster ? Destination{reader.cluster(), copies}
                                          : Destination{.file = file_for(entry)},
                         reader.random());
    };
    Tally tally(context, entries.size());
    for_each_entry(context, entries, job_count(jobs), [&](SuiteReader& reader, size_t place) {
      Json result;
      try {
        result = rebase_entry(reader, entries[place]);
      } catch (const std::exception& error) {
        result = {{"outcome", "error"}, {"reason", printable(error.what())}};
      }
      tally.add(place, entries[place].name, std::move(result));
      return true;
    });
    return tally.finish();
  }
};

const Registered<Rebase> kRebase(
    Topic::kReruns, "rebase", "Move marks to a later build, so that they can test changes to that",
    "tickrec rebase --status fixed --build unfixed.so --renames renames.txt");

}  // namespace
}  // namespace tickrec::cli
