#pragma once

#include <memory>

#include "cli/command.hpp"
#include "rerun/source/cluster_recording.hpp"
#include "rerun/trial/trial.hpp"

// What the commands that re-run something have in common.
namespace tickrec::cli {

// The arguments that name a recording and some of its steps.
struct Target {
  std::string name;
  std::string mark_in_file;
  rerun::StepChoice choice;
  std::string step_timeout = "10s";
  bool game_output = false;
  std::vector<std::string> files;
  std::vector<std::string> ignored_paths;
  bool afresh = false;

  // Call one of these before declaring other positional arguments.
  void declare_without_steps(Arguments& arguments);
  void declare_with_step(Arguments& arguments);
  void declare_with_steps(Arguments& arguments);
  // As the last, for a command that sets `name` itself.
  void declare_all_but_name(Arguments& arguments);

  std::unique_ptr<rerun::Recording> open(Context& context) const;
  // The same, but it waits for no ledger. If the result is_provisional(), confirm() it before any
  // verdict.
  std::unique_ptr<rerun::Recording> find(Context& context) const;
  rerun::PlayerOptions player() const;
  // With the steps, the player and progress filled in. Empty paths are left out.
  rerun::Trial trial(Context& context, rerun::Recording& recording, const std::string& build_path,
                     const std::string& check_path) const;
};

// What Target::open() would have given in place of `found`.
std::unique_ptr<rerun::Recording> confirm(Context& context, const rerun::Recording& found);

void declare_patch_options(Arguments& arguments, std::vector<std::string>& ignored_paths,
                           bool& afresh);
void declare_files(Arguments& arguments, std::vector<std::string>& files);
// Of --build and --file. It leaves the trial with no patch if neither is given.
void read_patch(Context& context, const std::string& build_path,
                const std::vector<std::string>& files, rerun::Trial& trial);
// Whether it could be the start of an id.
bool is_hex(const std::string& name);
bool names_a_file(const std::string& name);
// Where the worlds that patches make are kept. Empty if the settings cannot be read: a file needs
// none.
std::filesystem::path cache_folder(Context& context);
// It keeps what it fetches only if --cache is given.
rerun::Cluster cluster_of(Context& context);
// Throws kInvalid, naming the file, unless it is a game.
SharedBytes read_build(const std::string& given);
constexpr unsigned kMostJobs = 256;
// What --jobs asked for, or else the cores that this process may use, and at least two.
unsigned job_count(std::optional<uint64_t> asked);

// A line on standard error, in place of any progress.
void announce(const std::string& sentences);
// Shows progress on a terminal. Clear it with Context::progress("").
rerun::Progress progress_line();
// As Replay::catch_up(), with that line.
void catch_up(rerun::Replay& replay);

}  // namespace tickrec::cli
