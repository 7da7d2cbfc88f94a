#include "cli/suite.hpp"

#include <atomic>
#include <future>

#include "base/text.hpp"
#include "cli/table.hpp"
#include "cli/target.hpp"
#include "ledger/rows.hpp"
#include "rerun/rebase/lineage.hpp"
#include "rerun/source/transfer.hpp"

namespace tickrec::cli {
namespace {

namespace fs = std::filesystem;
using protocol::EditValues;

// Links are followed, but no folder is read twice.
void add_exports_in(const fs::path& folder, const fs::path& in_folder, std::set<fs::path>& read,
                    std::vector<SuiteEntry>& entries) {
  if (!read.insert(fs::canonical(folder)).second) return;
  const std::set<fs::path> paths(fs::directory_iterator(folder), {});
  for (const fs::path& path : paths) {
    if (path.filename().native().starts_with("._")) continue;  // A Mac leaves these beside files.
    std::error_code leads_nowhere;
    if (fs::is_directory(path, leads_nowhere)) {
      add_exports_in(path, in_folder / path.filename(), read, entries);
    } else if (path.extension() == format::kArchiveExtension) {
      entries.push_back({path, in_folder / path.filename()});
    } else if (leads_nowhere) {
      fmt::print(stderr, "Passed over {}: {}.\n", printable(path.string()),
                 leads_nowhere.message());
    }
  }
}

// Nothing if the gateway does not say.
std::optional<int64_t> time_of_last_edit(Context& context, const SuiteEntry& mark,
                                         std::string_view key) {
  protocol::DescribeMark question;
  question.set_mark(mark.name);
  auto described = context.run(os::attempt(context.gateways().call(question)));
  std::optional<int64_t> last;
  if (!described) return last;
  for (const format::Fact& edit : described->edits()) {
    if (edit.key() == key) last = std::max<std::optional<int64_t>>(last, edit.unix_ms());
  }
  return last;
}

// Whether `later`, of the same line of rebases, is shown to have taken over the check that `older`
// has now. If not, both are run.
bool stands_for(Context& context, const SuiteEntry& later, const SuiteEntry& older) {
  using protocol::value_of;
  const std::string check = value_of(*older.edits, protocol::kCheckKey);
  const std::string later_check = value_of(*later.edits, protocol::kCheckKey);
  if (later_check == check ||
      later_check.starts_with(check + std::string(protocol::kBeforeAddedRenames)))
    return true;
  if (const std::string taken = value_of(*later.edits, protocol::kRebasedChecksKey); !taken.empty())
    return taken.find(rerun::digest_of_check(*older.edits)) != taken.npos;
  // A rebase of 0.2.0 kept no such list.
  const auto edited = time_of_last_edit(context, older, protocol::kCheckKey);
  const auto rebased = time_of_last_edit(context, later, protocol::kRebasesKey);
  return edited && rebased && *edited < *rebased;
}

void add_latest_marks(Context& context, const protocol::SearchMarks::Reply& found,
                      std::vector<SuiteEntry>& entries) {
  // Marks with different checks are different tests, though they have one origin.
  using Test = std::pair<std::string, std::string>;
  const auto place_of = [](const SuiteEntry& mark) {
    const rerun::Lineage lineage = rerun::lineage_of(mark.name, *mark.edits);
    const Test test(lineage.first_mark, protocol::value_of(*mark.edits, protocol::kCheckNameKey));
    return std::pair(test, lineage.rebases);
  };
  std::vector<SuiteEntry> marks;
  std::map<Test, std::multimap<uint64_t, size_t>> by_rebases;
  for (const protocol::MarkSummary& summary : found.marks()) {
    marks.push_back({.name = to_hex(summary.mark().id()),
                     .edits = EditValues(summary.facts().begin(), summary.facts().end())});
    const auto [test, rebases] = place_of(marks.back());
    by_rebases[test].emplace(rebases, marks.size() - 1);
  }
  size_t passed_over = 0;
  for (const SuiteEntry& mark : marks) {
    const auto [test, rebases] = place_of(mark);
    const std::multimap<uint64_t, size_t>& line = by_rebases[test];
    const auto first_later = line.upper_bound(rebases);
    if (std::any_of(first_later, line.end(), [&](const auto& later) {
          return stands_for(context, marks[later.second], mark);
        })) {
      ++passed_over;
      continue;
    }
    if (first_later != line.end())
      fmt::print(stderr, "Mark {} is taken too, since no rebased one has its check.\n", mark.name);
    entries.push_back(mark);
  }
  if (passed_over > 0)
    fmt::print(stderr, "Passed over {} that rebased ones stand for.\n", count_of(passed_over));
}

protocol::ReadLedger question_for_edits(const MarkId& mark) {
  protocol::ReadLedger question;
  question.set_stale_will_do(true);
  protocol::ReadLedger::Range& range = *question.add_ranges();
  range.set_first(ledger::edits_prefix(mark));
  range.set_end(ledger::end_of(range.first()));
  return question;
}

}  // namespace

void SuiteChoice::declare(Arguments& arguments) {
  arguments.optional("TARGET", names, "Folders of exports, exports, or marks' ids");
  arguments.flag("--all", all, "Every mark; the flags below choose some");
  search.declare(arguments, "build");
}

std::vector<SuiteEntry> SuiteChoice::list(Context& context) const {
  if (names.empty() && search.empty() && !all) {
    fail(Cause::kInvalid,
         "name a mark or a folder of exports, or choose marks with --status, --tag or --all");
  }
  std::vector<SuiteEntry> entries;
  for (const std::string& name : names) {
    if (!is_hex(name) && !names_a_file(name) && !fs::is_directory(name))
      fail(Cause::kNotFound, "there is no folder or file {}", printable(name));
    std::set<fs::path> read;
    fs::is_directory(name) ? add_exports_in(name, "", read, entries)
                           : entries.push_back({name, fs::path(name).filename()});
  }
  if (all || !search.empty()) {
    const auto found = search_marks(context, search.filter());
    warn_of_silence(found.silent_recorders());
    warn_unless_confirmed(found.as_of());
    add_latest_marks(context, found, entries);
  }
  if (entries.empty()) fail(Cause::kNotFound, "no export or mark matches, so nothing was run");
  return entries;
}

fs::path check_file_of(const fs::path& file) { return fs::path(file).replace_extension(".lua"); }

std::optional<rerun::CheckSource> check_beside(const std::string& name) {
  if (!names_a_file(name) || !fs::exists(check_file_of(name))) return std::nullopt;
  return rerun::CheckSource::read(check_file_of(name));
}

SuiteReader::SuiteReader(const protocol::Settings* settings) {
  if (settings == nullptr) return;
  real_.emplace(settings->credentials);
  gateways_.emplace(real_->host(), settings->gateways);
  recorders_.emplace(real_->host(), settings->recorders);
  directory_.emplace(real_->host(), *gateways_, *settings);
}

os::Random& SuiteReader::random() {
  return (real_ ? *real_ : real_.emplace(os::Credentials())).host().random;
}

std::unique_ptr<rerun::Recording> SuiteReader::open(const SuiteEntry& entry) {
  if (names_a_file(entry.name)) return std::make_unique<rerun::FileRecording>(entry.name);
  return rerun::ClusterRecording::of_mark(cluster(), entry.name);
}

EditValues SuiteReader::edits_of(const SuiteEntry& entry, const rerun::Recording& recording) {
  if (names_a_file(entry.name)) return rerun::latest_values(recording.facts());
  return entry.edits ? *entry.edits : read_edits(MarkId(recording.mark()->id()));
}

// Gateways stand in if the settings name no recorder, or that cannot confirm its answer.
EditValues SuiteReader::read_edits(const MarkId& mark) {
  auto read = real_->run(os::attempt(recorders_->call(question_for_edits(mark))));
  if (!read || !read->confirmed()) {
    protocol::DescribeMark question;
    question.set_mark(mark.hex());
    auto described = real_->run(os::attempt(gateways_->call(question)));
    if (!read && !described) {
      fail(described.error().cause(), "its check could not be read, since {}",
           described.error().what());
    }
    if (!described || !described->as_of().confirmed())
      fmt::print(stderr, "The ledger did not answer, so mark {} may have a newer check.\n", mark);
    if (described)
      return {described->summary().facts().begin(), described->summary().facts().end()};
  }
  EditValues values;
  for (const protocol::LedgerRow& row : read->rows()) {
    const auto edit = ledger::parse_row<ledger::EditRow>(row.value());
    values[edit.key()] = edit.value();
  }
  return values;
}

void for_each_entry(Context& context, const std::vector<SuiteEntry>& entries, size_t threads,
                    const std::function<bool(SuiteReader&, size_t)>& job) {
  const bool all_files = std::ranges::all_of(entries, names_a_file, &SuiteEntry::name);
  const protocol::Settings* const settings = all_files ? nullptr : &context.settings();
  if (!all_files) context.gateways();  // Bad settings are thrown here, and not on a thread.
  allow_many_files();
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    SuiteReader reader(settings);
    for (size_t place = next++; place < entries.size(); place = next++) {
      if (!job(reader, place)) next = entries.size();
    }
  };
  std::vector<std::future<void>> running;
  while (running.size() < std::min(entries.size(), threads))
    running.push_back(std::async(std::launch::async, work));
  for (std::future<void>& thread : running) thread.get();
}

}  // namespace tickrec::cli
