#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/table.hpp"
#include "cli/target.hpp"
#include "rerun/backup/back_up.hpp"
#include "rerun/backup/bucket_backup.hpp"
#include "rerun/backup/restore.hpp"
#include "rerun/backup/revocations.hpp"
#include "rerun/backup/silent_recorders.hpp"

namespace tickrec::cli {
namespace {

using rerun::BackupFolder;
using Shelf = BackupFolder::Shelf;

constexpr uint64_t kUsualJobs = 4;

rerun::MarkJobs mark_jobs(Context& context, uint64_t jobs, std::string_view doing) {
  allow_many_files();
  return {context.settings(), job_count(jobs), [doing](size_t done, size_t all) {
            Context::progress(fmt::format("{}: {} of {} marks", doing, done, all));
          }};
}

Exit report(const Context& context, Json json, const std::string& sentences,
            const rerun::MarkJobs& jobs) {
  Context::progress("");
  json["problems"] = Json::array();
  for (const auto& [mark, why] : jobs.problems) {
    json["problems"].push_back({{"mark", mark.hex()}, {"why", why}});
    if (!context.json()) fmt::print("Mark {}: {}\n", mark.hex(), printable(why));
  }
  context.json() ? Context::print(json) : fmt::print("{}\n", sentences);
  return jobs.problems.empty() ? Exit::kOk : Exit::kRefused;
}

// Only a release moves a mark aside. One that the cluster merely lacks is what a backup is for.
std::vector<MarkId> marks_to_set_aside(Context& context, const BackupFolder& folder) {
  protocol::MarkFilter filter;
  filter.add_states(protocol::MarkSummary::RELEASED);
  const protocol::SearchMarks::Reply released = search_marks(context, filter);
  std::vector<MarkId> marks;
  if (!released.as_of().confirmed()) return marks;
  for (const protocol::MarkSummary& summary : released.marks()) {
    if (const MarkId mark(summary.mark().id()); exists(folder.file_of(mark))) marks.push_back(mark);
  }
  return marks;
}

struct Chosen {
  std::set<MarkId> marks;  // By id: neighbours in time share a world, which jobs would fetch twice.
  std::set<MarkId> in_bin;  // Those of them that only an undo would let it copy.
  bool is_confirmed = true;
  bool may_lack_marks = false;        // That only silent recorders know of.
  protocol::SearchMarks::Reply live;  // Whatever the filter.
};

// A filter chooses which marks enter the backup. Those that are in it are kept up to date anyway.
Chosen choose(Context& context, const MarkChoice& choice, const BackupFolder& folder) {
  Chosen chosen;
  // Those that are silent for the list may be back a moment later.
  const bool could_hide_before = rerun::SilentRecorders(cluster_of(context)).could_hide_a_mark();
  protocol::SearchMarks::Reply found = search_marks(context, choice.filter());
  warn_of_silence(found.silent_recorders());
  chosen.is_confirmed = found.as_of().confirmed();
  chosen.may_lack_marks =
      found.silent_recorders() > 0 &&
      (could_hide_before || rerun::SilentRecorders(cluster_of(context)).could_hide_a_mark());
  for (const protocol::MarkSummary& summary : found.marks()) {
    const MarkId mark(summary.mark().id());
    chosen.marks.insert(mark);
    if (summary.restorable_until_unix_ms() != 0 && !exists(folder.file_of(mark)) &&
        !exists(folder.file_of(mark, Shelf::kReleased)))
      chosen.in_bin.insert(mark);
  }
  chosen.live = choice.empty() ? std::move(found) : search_marks(context, {});
  if (choice.empty()) return chosen;
  const protocol::SearchMarks::Reply& live = chosen.live;
  chosen.is_confirmed = chosen.is_confirmed && live.as_of().confirmed();
  for (const protocol::MarkSummary& summary : live.marks()) {
    const MarkId mark(summary.mark().id());
    if (exists(folder.file_of(mark)) || exists(folder.file_of(mark, Shelf::kReleased)))
      chosen.marks.insert(mark);
  }
  return chosen;
}

struct Backup {
  std::string path;
  MarkChoice choice;
  bool verifies = false;
  bool prunes = false;
  uint64_t at_once = kUsualJobs;

  void declare(Arguments& arguments) {
    arguments.required("FOLDER", path,
                       "An earlier backup, an empty or new folder, or s3://BUCKET/FOLDER");
    choice.declare(arguments);
    arguments.flag("--verify", verifies,
                   "In a bucket, read every pack. A folder is always read whole");
    arguments.flag("--prune", prunes, "Delete the backup's copies of released marks");
    arguments.optional("--jobs", at_once, "Marks at once (default: 4)");
  }

  Exit run(Context& context) const {
    if (prunes && !choice.empty()) fail(Cause::kInvalid, "--prune takes no filter");
    rerun::MarkJobs jobs = mark_jobs(context, at_once, "Backing up");
    context.ask(protocol::GetVersion());  // No folder is made for a cluster that is not there.
    BackupFolder folder(path, BackupFolder::Use::kWrite, context.settings());
    const uint64_t damaged = folder.contents().check(
        verifies ? rerun::BackupContents::Check::kThorough : rerun::BackupContents::Check::kUsual);
    const auto [chosen, in_bin, is_list_confirmed, may_lack_marks, live] =
        choose(context, choice, folder);
    for (const MarkId& mark : in_bin)
      jobs.problems[mark] = "it is released, and can be copied only after 'tickrec release --undo'";
    const std::vector<MarkId> marks(chosen.begin(), chosen.end());
    rerun::BackupCounts counts;
    uint64_t released = 0;
    uint64_t pruned = 0;
    bool is_confirmed = is_list_confirmed;
    const auto bring_up_to_date = [&] {
      back_up(marks, folder, jobs, counts);
      for (const MarkId& mark : marks_to_set_aside(context, folder))
        released += folder.move_to(Shelf::kReleased, mark) ? 1 : 0;
      if (!back_up_revocations(cluster_of(context), folder, context.settings()))
        is_confirmed = false;
    };
    try {
      bring_up_to_date();
    } catch (const Error& error) {
      if (error.cause() != Cause::kDiskFull || !prunes) throw;
      // There may be no room even for a name in released/.
      const size_t before = folder.marks().size();
      pruned = prune(folder, jobs, marks_to_set_aside(context, folder));
      released += before - folder.marks().size();
      counts.unchanged = 0;
      bring_up_to_date();
    }
    find_incomplete_marks(folder, Shelf::kMarks, jobs);
    if (prunes && is_confirmed && jobs.problems.empty()) pruned += prune(folder, jobs);
    find_incomplete_marks(folder, Shelf::kReleased, jobs);
    back_up_layout(cluster_of(context), folder, live.marks());

    const size_t total = folder.marks().size();
    std::string sentences = fmt::format(
        "Marks: {} added, {} updated, {} unchanged, {} released, {} failed. Copied {}. The backup "
        "has {} in all.",
        counts.added.load(), counts.updated.load(), counts.unchanged.load(), released,
        jobs.problems.size(), format_size(counts.bytes), total);
    if (verifies || damaged > 0) sentences += fmt::format(" Damaged objects: {}.", damaged);
    if (prunes) sentences += fmt::format(" Pruned: {}.", pruned);
    if (const size_t left = folder.marks(Shelf::kReleased).size(); prunes && left > 0)
      sentences += fmt::format(" Left in released/, with no release confirmed: {}.", left);
    if (!is_confirmed)
      sentences +=
          "\nThe ledger is out of reach, so new marks, edits and revocations may be missing.";
    if (may_lack_marks) {
      sentences +=
          "\nSo many recorders are silent that they may have a mark of which nobody else knows. "
          "Start them, or give them up with 'tickrec drain --lost'.";
    }
    const Exit exit = report(context,
                             {{"marks", total},
                              {"added", counts.added.load()},
                              {"updated", counts.updated.load()},
                              {"unchanged", counts.unchanged.load()},
                              {"released", released},
                              {"pruned", pruned},
                              {"copied_bytes", counts.bytes.load()},
                              {"damaged_objects", damaged},
                              {"confirmed", is_confirmed && !may_lack_marks}},
                             sentences, jobs);
    return is_confirmed && !may_lack_marks ? exit : Exit::kRefused;
  }
};

struct Recover {
  std::string path;
  std::vector<std::string> prefixes;
  std::string to;
  uint64_t at_once = kUsualJobs;

  void declare(Arguments& arguments) {
    arguments.required("FOLDER", path, "A backup: a folder, or s3://BUCKET/FOLDER");
    arguments.optional("--to", to,
                       "Copy them to this new folder, as a backup, and need no cluster");
    arguments.optional("MARKS", prefixes, "Their ids, or the first few digits (default: all)");
    arguments.optional("--jobs", at_once, "Marks at once (default: 4)");
  }

  std::vector<MarkId> chosen_of(const std::vector<MarkId>& all) const {
    if (prefixes.empty()) return all;
    std::set<MarkId> chosen;
    for (const std::string& prefix : prefixes) {
      const auto matches = [&](const MarkId& mark) { return mark.hex().starts_with(prefix); };
      if (const auto count = std::ranges::count_if(all, matches); count != 1)
        fail(Cause::kNotFound, "{} of the backup's marks start with {}", count, printable(prefix));
      chosen.insert(*std::ranges::find_if(all, matches));
    }
    return {chosen.begin(), chosen.end()};
  }

  Exit copy(Context& context, const BackupFolder& from, rerun::MarkJobs& jobs) const {
    std::vector<MarkId> all = from.marks();
    std::ranges::copy(from.marks(Shelf::kReleased), std::back_inserter(all));
    const std::vector<MarkId> marks = chosen_of(all);
    if (rerun::names_a_bucket(to) ||
        (std::filesystem::exists(to) && !std::filesystem::is_empty(to)))
      fail(Cause::kInvalid, "--to takes a new or empty folder");
    copy_backup(from, marks, BackupFolder(to, BackupFolder::Use::kWrite, context.settings()), jobs);
    const size_t copied = marks.size() - jobs.problems.size();
    return report(context, {{"copied", copied}},
                  fmt::format("Marks: {} copied to {}, {} failed.", copied, printable(to),
                              jobs.problems.size()),
                  jobs);
  }

  Exit run(Context& context) const {
    rerun::MarkJobs jobs = mark_jobs(context, at_once, "Recovering");
    BackupFolder folder(path, BackupFolder::Use::kRead, context.settings());
    if (!to.empty()) return copy(context, folder, jobs);
    const std::vector<MarkId> marks = chosen_of(folder.marks());
    context.ask(protocol::GetVersion());  // Or each mark would wait for gateways that are down.
    // First, so that no revoked token can reach a mark.
    try {
      restore_revocations(cluster_of(context), folder, context.settings());
    } catch (const Error& error) {
      fail(error.cause(), "no mark was recovered, since the backup's revocations were not: {}",
           error.what());
    }
    const rerun::RestoreCounts counts =
        restore(marks, folder, layout_to_restore(cluster_of(context), folder), jobs);
    Context::progress("");
    Json lost = Json::array();
    for (const auto& [mark, steps] : counts.lost_windows) {
      lost.push_back({{"mark", mark.hex()},
                      {"first_step", steps.first.number()},
                      {"last_step", steps.last.number()}});
      fmt::print(stderr, "Mark {} was widened to {} after this backup, and that is lost.\n",
                 mark.hex(), steps);
    }
    return report(
        context,
        {{"restored", counts.restored},
         {"present", counts.present},
         {"released", counts.released},
         {"lost_widenings", lost}},
        fmt::format("Marks: {} restored, {} already there, {} released since, {} failed.",
                    counts.restored, counts.present, counts.released, jobs.problems.size()),
        jobs);
  }
};

const Registered<Backup> kBackup(
    Topic::kCluster, "backup",
    "Copy marks and their edits to a folder or a bucket, or bring it up to date",
    "tickrec backup /mnt/backups/tickrec");
const Registered<Recover> kRecover(Topic::kCluster, "recover",
                                   "Put a backup's marks into the cluster, under their own ids",
                                   "tickrec recover /mnt/backups/tickrec");

}  // namespace
}  // namespace tickrec::cli
