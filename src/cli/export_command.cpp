#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/text.hpp"
#include "cli/table.hpp"
#include "cli/target.hpp"
#include "rerun/source/transfer.hpp"

namespace tickrec::cli {
namespace {

// Whether the last edit of each key in `earlier` is among `edits`, or has been followed by another.
bool has_edits(const std::vector<format::Fact>& edits, const std::vector<format::Fact>& earlier) {
  return std::ranges::all_of(rerun::latest_values(earlier), [&](const auto& entry) {
    int64_t made = 0;
    for (const format::Fact& edit : earlier) {
      if (edit.key() == entry.first) made = std::max<int64_t>(made, edit.unix_ms());
    }
    return std::ranges::any_of(edits, [&](const format::Fact& edit) {
      return edit.key() == entry.first &&
             (edit.value() == entry.second || std::cmp_greater(edit.unix_ms(), made));
    });
  });
}

struct Export {
  Target target;
  std::string output;
  bool window_only = false;

  void declare(Arguments& arguments) {
    arguments.required("MARK", target.name, "A mark's id, or a file that a room recorded to");
    arguments.optional("--mark", target.mark_in_file,
                       "Which of a file's marks (default: its last)");
    arguments.optional("-o,--output", output, "The file to write (default: MARK.tickrec)");
    arguments.flag("--window-only", window_only,
                   "Leave out the earlier steps, aftermath and screenshots");
  }

  // Whether all that the archive at `path` has can still be read where this command reads from:
  // in the cluster, in its file, or in the recording beside that.
  bool has_other_copy(Context& context, const std::filesystem::path& path) const try {
    const rerun::FileRecording earlier(path);
    if (earlier.archive().kind() != format::ArchiveKind::kExport || earlier.mark() == nullptr)
      return false;
    const std::string mark = to_hex(earlier.mark()->id());
    std::unique_ptr<rerun::Recording> other;
    if (names_a_file(target.name)) {
      std::filesystem::path file = target.name;
      if (rerun::FileRecording(file).session().id() != earlier.session().id())
        file = format::recording_in(file.parent_path(), SessionId(earlier.session().id()));
      if (equivalent(file, path)) return false;
      other = std::make_unique<rerun::FileRecording>(file, mark);
    } else {
      rerun::Cluster cluster = cluster_of(context);
      cluster.cache.reset();  // It is no copy: anything may be dropped from it.
      other = rerun::ClusterRecording::of_mark(cluster, mark);
    }
    rerun::Gaps gaps;  // They matter only if `earlier` has what they lack, which is seen below.
    if (!has_edits(other->gather(gaps, false), earlier.facts())) return false;
    std::vector<protocol::Wanted> wanted;
    for (const format::Hold& hold : earlier.holds()) {
      if (std::ranges::count(other->holds(), hold.id(), &format::Hold::id) == 0) return false;
    }
    other->want_every_piece();
    other->pieces_around(
        {Step(0), other->window().last + rerun::shown_reach_steps(other->session())});
    for (const format::Piece& piece : earlier.archive().pieces()) {
      // A shortcut only saves time.
      if (piece.kind() != format::Piece::SHORTCUT) protocol::want(wanted, piece);
    }
    other->fetch_all(std::move(wanted), [](const format::Object&) {}, "the other copy");
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    if (recording->mark() == nullptr) fail(Cause::kNotFound, "the file has no mark to export");
    const MarkId mark(recording->mark()->id());
    const std::string path =
        output.empty() ? fmt::format("{}{}", mark, format::kArchiveExtension) : output;
    if (names_open_file(path, STDOUT_FILENO))
      fail(Cause::kInvalid, "the export would be mixed with this command's output; name a file");
    if (format::is_archive(path) && !has_other_copy(context, path)) {
      fail(Cause::kRefused,
           "{} may be the only copy of what it has; choose another name, or remove it first",
           printable(path));
    }
    Context::progress(fmt::format("Exporting mark {}", mark));
    const rerun::Exported exported = rerun::export_mark(
        *recording, window_only ? rerun::Extent::kWindow : rerun::Extent::kEverything, path);
    Context::progress("");
    if (context.json()) {
      Context::print({{"mark", mark.hex()},
                      {"file", path},
                      {"bytes", exported.bytes},
                      {"has_start", exported.has_start},
                      {"missing_uploads", exported.missing_uploads},
                      {"gaps", exported.gaps.clauses()},
                      {"silent_recorders", recording->silent_recorders()}});
    } else {
      fmt::print("Wrote {0} ({1}). It needs no cluster: tickrec rerun {0}\n", printable(path),
                 format_size(exported.bytes));
      for (const std::string& gap : exported.gaps.clauses())
        fmt::print("But it may not be whole: {}.\n", gap);
    }
    return exported.gaps.empty() ? Exit::kOk : Exit::kRefused;
  }
};

struct Import {
  std::string file;
  std::string mark_in_file;

  void declare(Arguments& arguments) {
    arguments.required("FILE", file, "An export, or a file that a room recorded to");
    arguments.optional("--mark", mark_in_file, "Which of the file's marks (default: its last)");
  }

  Exit run(Context& context) const {
    rerun::FileRecording recording(file, mark_in_file);
    Context::progress("Importing " + printable(file));
    const rerun::Imported imported =
        rerun::import_mark(recording, cluster_of(context), context.settings().copies);
    Context::progress("");
    const StepRange window = imported.window;
    const Exit exit = imported.problems.empty() ? Exit::kOk : Exit::kRefused;
    if (context.json()) {
      Context::print({{"mark", imported.mark.hex()},
                      {"first_step", window.first.number()},
                      {"last_step", window.last.number()},
                      {"problems", imported.problems}});
      return exit;
    }
    fmt::print("Saved as mark {}, with {}.\n", imported.mark, window);
    for (const std::string& problem : imported.problems) fmt::print("But {}\n", printable(problem));
    return exit;
  }
};

const Registered<Export> kExport(Topic::kMarks, "export",
                                 "Write a mark to one file that re-runs with no cluster",
                                 "tickrec export 3fa9c2 -o regressions/no-damage.tickrec");
const Registered<Import> kImport(Topic::kMarks, "import",
                                 "Save a file's mark in the cluster, under a new id",
                                 "tickrec import regressions/no-damage.tickrec");

}  // namespace
}  // namespace tickrec::cli
