#include "rerun/bisect/work_tree.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/text.hpp"
#include "rerun/bisect/git.hpp"

namespace tickrec::rerun {
namespace {

std::string git(std::vector<std::string> arguments) {
  return rerun::git(".", std::move(arguments));
}

bool try_to_put_back(Checkouts& checkouts) try {
  checkouts.put_back();
  return true;
} catch (const std::exception& error) {
  std::fprintf(stderr, "Could not go back to %s: %s\n", printable(checkouts.first()).c_str(),
               error.what());
  return false;
}

[[noreturn]] void guard(Checkouts& checkouts, int lifeline) {
  setsid();
  dup2(lifeline, STDIN_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  for (char nothing = 0; read(STDIN_FILENO, &nothing, 1) < 0 && errno == EINTR;) continue;
  _exit(try_to_put_back(checkouts) ? 0 : 1);
}

}  // namespace

WorkTree::WorkTree() = default;

WorkTree::~WorkTree() { put_back(); }

bool WorkTree::put_back() {
  if (guard_ == 0) return true;
  const bool is_back = try_to_put_back(checkouts_);
  kill(guard_, SIGKILL);
  waitpid(std::exchange(guard_, 0), nullptr, 0);
  return is_back;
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
  Commit commit{id, lines[3], lines[2]};
  // At the edge of a shallow clone, only the commit's own text has them.
  for (const std::string& line : split(git({"cat-file", "commit", id}), '\n')) {
    if (line.empty()) break;
    if (line.starts_with("parent ")) commit.parents.push_back(line.substr(line.find(' ') + 1));
  }
  commit.is_edge_of_clone = lines[1].empty() && !commit.parents.empty();
  if (!commit.is_edge_of_clone) commit.parents = split(lines[1], ' ');  // They may be grafts.
  return commit;
}

bool WorkTree::has(const std::string& id) const {
  return !git({"rev-list", "--ignore-missing", "--max-count=1", id, "--"}).empty();
}

bool WorkTree::is_shallow() const {
  return git({"rev-parse", "--is-shallow-repository"}) == "true";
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
  if (guard_ == 0) {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("make a pipe");
    const Fd guards_end(ends[0]);
    lifeline_ = Fd(ends[1]);
    const pid_t child = fork();
    if (child < 0) fail_errno("start a process");
    if (child == 0) guard(checkouts_, guards_end.get());
    guard_ = child;
  }
  checkouts_.check_out(commit.id);
}

}  // namespace tickrec::rerun
