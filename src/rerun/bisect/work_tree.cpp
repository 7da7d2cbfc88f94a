#include "rerun/bisect/work_tree.hpp"

#include <sys/mman.h>

#include <iterator>
#include <sstream>

#include "base/files.hpp"
#include "base/process.hpp"
#include "base/text.hpp"

namespace tickrec::rerun {
namespace {

std::string text_in(const Fd& file) {
  lseek(file.get(), 0, SEEK_SET);
  std::string text = read_to_end(file.get());
  text.resize(text.find_last_not_of('\n') + 1);
  return text;
}

std::string git(std::vector<std::string> arguments) {
  const Fd output(memfd_create("git-output", MFD_CLOEXEC), "make a memory file");
  const Fd errors(memfd_create("git-errors", MFD_CLOEXEC), "make a memory file");
  arguments.insert(arguments.begin(), "git");
  Process process({.arguments = arguments,
                   .fds = {{STDOUT_FILENO, output.get()}, {STDERR_FILENO, errors.get()}},
                   .own_session = true});  // Ctrl-C must not leave half a checkout.
  if (!process.wait().succeeded())
    fail(Cause::kInvalid, "git {} says: {}", arguments[1], printable(text_in(errors)));
  return text_in(output);
}

std::vector<std::string> split(const std::string& text, char separator) {
  std::vector<std::string> parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, separator);) parts.push_back(part);
  return parts;
}

}  // namespace

WorkTree::WorkTree() {
  if (!git({"status", "--porcelain", "--untracked-files=no"}).empty())
    fail(Cause::kRefused, "a bisect checks out other commits, so commit or stash your changes");
  first_ = git({"branch", "--show-current"});
  if (first_.empty()) first_ = find("HEAD").id;
}

WorkTree::~WorkTree() {
  try {
    if (has_moved_) git({"checkout", "--quiet", "--no-overwrite-ignore", first_, "--"});
  } catch (const Error& error) {
    std::fprintf(stderr, "Could not go back to %s: %s\n", printable(first_).c_str(), error.what());
  }
}

Commit WorkTree::find(const std::string& revision) const {
  std::string id;
  try {
    id = git({"rev-parse", "--verify", "--end-of-options", revision + "^{commit}"});
  } catch (const Error& error) {
    if (error.cause() != Cause::kInvalid) throw;
  }
  if (id.empty() || id.starts_with('^'))
    fail(Cause::kInvalid, "git knows no commit '{}'", printable(revision));
  // The first line names the commit.
  auto lines = split(git({"rev-list", "--max-count=1", "--format=%P%n%an%n%s", id, "--"}), '\n');
  lines.resize(4);
  return {id, lines[3], lines[2], split(lines[1], ' ')};
}

std::vector<std::string> WorkTree::between(const std::vector<std::string>& known,
                                           const std::string& last) const {
  std::vector<std::string> arguments{"rev-list", "--bisect-all", last};
  for (const std::string& id : known) arguments.push_back("^" + id);
  arguments.emplace_back("--");
  std::vector<std::string> counting = arguments;
  counting[1] = "--count";
  if (git(counting) == "0") return {};  // To --bisect-all that is an error.
  std::vector<std::string> ids = split(git(arguments), '\n');
  for (std::string& line : ids) line = line.substr(0, line.find(' '));
  return ids;
}

void WorkTree::check_out(const Commit& commit) {
  has_moved_ = true;
  git({"checkout", "--quiet", "--no-overwrite-ignore", "--detach", commit.id, "--"});
}

}  // namespace tickrec::rerun
