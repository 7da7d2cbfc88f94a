#include "rerun/bisect/git.hpp"

#include <sys/mman.h>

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

}  // namespace

std::string git(const std::string& folder, std::vector<std::string> arguments) {
  const Fd output(memfd_create("git-output", MFD_CLOEXEC), "make a memory file");
  const Fd errors(memfd_create("git-errors", MFD_CLOEXEC), "make a memory file");
  const std::string command = arguments.at(0);
  arguments.insert(arguments.begin(), {"git", "-C", folder});
  Process process({.arguments = arguments,
                   .fds = {{STDOUT_FILENO, output.get()}, {STDERR_FILENO, errors.get()}},
                   .own_session = true});
  if (!process.wait().succeeded())
    fail(Cause::kInvalid, "git {} says: {}", command, printable(text_in(errors)));
  return text_in(output);
}

std::vector<std::string> split(const std::string& text, char separator) {
  std::vector<std::string> parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, separator);) parts.push_back(part);
  return parts;
}

}  // namespace tickrec::rerun
