#include <mutex>
#include <nlohmann/json.hpp>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/mark_edit.hpp"
#include "cli/table.hpp"
#include "cli/target.hpp"
#include "gateway/api/json.hpp"
#include "rerun/backup/mark_jobs.hpp"
#include "rerun/checks/kept_check.hpp"

namespace tickrec::cli {
namespace {

using protocol::MarkSummary;

constexpr uint64_t kUsualJobs = 4;

// The marks of one command, and what became of them.
struct Chosen {
  std::map<MarkId, MarkSummary> marks;     // Those that are still to be edited, or have been.
  std::optional<uint64_t> version;         // Of the list, if a filter chose them.
  std::map<MarkId, std::string> left_out;  // Each with a clause that says why.

  std::vector<MarkId> ids() const {
    std::vector<MarkId> ids;
    for (const auto& [id, mark] : marks) ids.push_back(id);
    return ids;
  }
  void drop(const std::map<MarkId, std::string>& some) {
    for (const auto& [id, why] : some) marks.erase(id);
  }
};

Json with_reasons(const std::map<MarkId, std::string>& marks) {
  Json json = Json::array();
  for (const auto& [id, why] : marks) json.push_back({{"mark", id.hex()}, {"why", why}});
  return json;
}

// A duplicate's own original takes its place, so that no two marks are duplicates of each other.
std::string original_named(Context& context, const std::string& typed) {
  std::set<std::string> seen;
  for (std::string id = typed;;) {
    const MarkSummary mark = describe_mark(cluster_of(context), id);
    id = protocol::value_of(mark.facts(), protocol::kDuplicateOfKey);
    if (id.empty() || !seen.insert(id).second) return to_hex(mark.mark().id());
    // A link may lead to a mark that was purged, or never recovered.
    protocol::MarkFilter filter;
    filter.set_mark(id);
    if (search_marks(context, filter).marks().empty()) return id;
  }
}

struct Edit {
  std::vector<std::string> named;
  MarkChoice choice;
  std::map<std::string, std::optional<std::string>> texts;
  std::optional<std::string> check;
  std::optional<std::string> duplicate_of;
  std::vector<std::string> added_tags;
  std::vector<std::string> removed_tags;
  bool dry_run = false;
  bool yes = false;
  uint64_t at_once = kUsualJobs;

  void declare(Arguments& arguments) {
    arguments.optional("MARK", named, "Marks' ids; or choose them with the flags from --text on");
    arguments.optional("--owner", texts["owner"], "Who is looking into it; '' clears it");
    arguments.optional("--status", texts["status"], "Such as open, fixed or duplicate");
    arguments.optional("--ticket", texts["ticket"], "A link to its ticket");
    arguments.optional("--check", check,
                       "A Lua file for 'tickrec batch'. Only marks that fail it are edited");
    arguments.optional("--duplicate-of", duplicate_of,
                       "The mark that stands for this bug. It also sets the status");
    arguments.optional("--add-tag", added_tags, "A word to find it by; may be repeated");
    arguments.optional("--remove-tag", removed_tags, "One of its tags; may be repeated");
    arguments.flag("--dry-run", dry_run, "Only list the marks that it would edit");
    arguments.flag("--yes", yes, "Do not ask before an edit by filter");
    arguments.optional("--jobs", at_once, "Marks at once (default: 4)");
    choice.declare_as_conditions(arguments, {"owner", "status"});
  }

  Exit run(Context& context) const {
    if (named.empty() == choice.empty()) {
      fail(Cause::kInvalid,
           "give either marks' ids, or filters such as --tag shields. To add a tag, use --add-tag");
    }
    const MarkEdit edit = wanted_edit(context);
    look_up_typed_ids(context, named);
    return named.size() == 1 && !dry_run ? edit_one(context, edit) : edit_many(context, edit);
  }

  MarkEdit wanted_edit(Context& context) const {
    MarkEdit edit{.added_tags = added_tags, .removed_tags = removed_tags};
    if (check && !check->empty()) {
      edit.check = rerun::CheckSource::read(*check);
      const rerun::Check compiles(*edit.check);
    }
    if (check) edit.values = rerun::edits_to_keep(edit.check.value_or(rerun::CheckSource()));
    for (const auto& [key, text] : texts) {
      if (!text) continue;
      check_text("the " + key, *text, limits::kNoteBytes);
      edit.values[key] = *text;
    }
    std::ignore = protocol::tag_edits_for({}, added_tags);  // A bad tag is bad for every mark.
    if (duplicate_of) {
      const bool is_one = !duplicate_of->empty();
      edit.values[protocol::kDuplicateOfKey] = is_one ? original_named(context, *duplicate_of) : "";
      if (is_one) edit.values.emplace("status", "duplicate");
    }
    if (edit.values.empty() && added_tags.empty() && removed_tags.empty()) {
      fail(Cause::kInvalid,
           "give --owner, --status, --ticket, --check, --duplicate-of, --add-tag or --remove-tag");
    }
    const protocol::MarkFilter filter = choice.filter();
    for (const auto& [key, text] : texts) {
      if (filter.facts().contains(key)) edit.filtered_keys.push_back(key);
    }
    return edit;
  }

  Exit edit_one(Context& context, const MarkEdit& edit) const {
    const rerun::Cluster cluster = cluster_of(context);
    if (edit.check || duplicate_of) {
      const MarkSummary mark = describe_mark(cluster, named[0]);
      if (const auto why = edit.why_not_for(cluster, mark))
        fail(Cause::kRefused, "mark {} was not edited: {}", short_id(mark.mark().id()), *why);
    }
    const MarkSummary edited = edit.apply(cluster, named[0]);
    if (context.json()) {
      Context::print(api::to_json(edited));
    } else {
      fmt::print("Saved the edit to mark {}.\n", to_hex(edited.mark().id()));
    }
    return Exit::kOk;
  }

  Chosen choose(Context& context, const MarkEdit& edit) const {
    Chosen chosen;
    for (const std::string& id : named) {
      const MarkSummary mark = describe_mark(cluster_of(context), id);
      chosen.marks.emplace(MarkId(mark.mark().id()), mark);
    }
    if (!named.empty()) return chosen;
    const protocol::SearchMarks::Reply found = search_marks(context, choice.filter());
    warn_of_silence(found.silent_recorders());
    dry_run ? warn_unless_confirmed(found.as_of()) : require_confirmed(found.as_of());
    chosen.version = found.as_of().version();
    for (const MarkSummary& mark : found.marks()) {
      const MarkId id(mark.mark().id());
      const std::string kept = protocol::value_of(mark.facts(), protocol::kCheckKey);
      if (edit.check && !kept.empty() && kept != edit.check->lua) {
        chosen.left_out[id] = "it keeps another check, which only an edit by id replaces";
      } else {
        chosen.marks.emplace(id, mark);
      }
    }
    return chosen;
  }

  Exit edit_many(Context& context, const MarkEdit& edit) const {
    Chosen chosen = choose(context, edit);
    allow_many_files();
    rerun::MarkJobs jobs{context.settings(), job_count(at_once), [](size_t done, size_t all) {
                           Context::progress(fmt::format("{} of {} marks", done, all));
                         }};
    std::mutex leaving_out;
    jobs.run(chosen.ids(), [&](const rerun::Cluster& cluster, const MarkId& id) {
      const std::optional<std::string> why = edit.why_not_for(cluster, chosen.marks.at(id));
      const std::lock_guard lock(leaving_out);
      if (why) chosen.left_out[id] = *why;
    });
    chosen.drop(chosen.left_out);
    chosen.drop(jobs.problems);
    Context::progress("");
    if (!dry_run) {
      if (chosen.version && !yes && !chosen.marks.empty())
        confirm(fmt::format("This would edit {}.", count_of(chosen.marks.size())), "edited");
      jobs.run(chosen.ids(), [&](const rerun::Cluster& cluster, const MarkId& id) {
        if (chosen.version)
          return edit.apply_as_listed(cluster, chosen.marks.at(id), *chosen.version);
        edit.apply(cluster, id.hex());
      });
      chosen.drop(jobs.problems);
    }
    print(context, chosen, jobs.problems);
    return jobs.problems.empty() ? Exit::kOk : Exit::kRefused;
  }

  void print(const Context& context, const Chosen& chosen,
             const std::map<MarkId, std::string>& problems) const {
    Context::progress("");
    if (context.json()) {
      Json ids = Json::array();
      for (const MarkId& id : chosen.ids()) ids.push_back(id.hex());
      return Context::print({{dry_run ? "would_edit" : "edited", ids},
                             {"left_out", with_reasons(chosen.left_out)},
                             {"problems", with_reasons(problems)}});
    }
    for (const auto& [id, mark] : chosen.marks) {
      if (dry_run) fmt::print("{}  {}\n", short_id(id.view()), printable(mark.mark().note()));
    }
    fmt::print("{} {}.\n", dry_run ? "This would edit" : "Edited", count_of(chosen.marks.size()));
    std::map<std::string, size_t> counts;
    for (const auto& [id, why] : chosen.left_out) ++counts[why];
    for (const auto& [why, count] : counts)
      fmt::print("Left out {}: {}.\n", count_of(count), printable(why));
    for (const auto& [id, why] : problems) fmt::print("Mark {}: {}\n", id.hex(), printable(why));
  }
};

const Registered<Edit> kEdit(Topic::kMarks, "edit",
                             "Set marks' owner, status, ticket, tags or check",
                             "tickrec edit 3fa9c2 --status fixed --check damage.lua");

}  // namespace
}  // namespace tickrec::cli
