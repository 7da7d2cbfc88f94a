#include "cli/server_library.hpp"

#include <elf.h>
#include <fcntl.h>

#include "base/process.hpp"
#include "base/text.hpp"

namespace tickrec::cli {
namespace {

// Whether `tickrec-cc --server` linked it. A program need not be position-independent, as an
// elf::File must, and is not read whole.
bool is_server_program(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  Elf64_Ehdr header{};
  Elf64_Shdr names{};
  std::string texts(1 << 16, '\0');
  const auto read_at = [&](void* to, size_t size, uint64_t offset) {
    return pread(file.get(), to, size, static_cast<off_t>(offset)) > 0;
  };
  return read_at(&header, sizeof header, 0) &&
         read_at(&names, sizeof names, header.e_shoff + header.e_shstrndx * sizeof names) &&
         read_at(texts.data(), std::min(texts.size(), names.sh_size), names.sh_offset) &&
         texts.find(".tickrec.link") != std::string::npos;
}

}  // namespace

std::string library_of(const std::string& path, const std::vector<std::string>& modules) {
  if (!is_server_program(path)) return path;
  const std::string program = std::filesystem::canonical(path);
  ProcessOptions link{.arguments = {own_program().replace_filename("tickrec-link"), program},
                      .fds = {{STDOUT_FILENO, STDERR_FILENO}}};
  for (const std::string& module : modules)
    link.arguments.push_back(std::filesystem::absolute(module));
  if (!Process(link).wait().succeeded())
    fail(Cause::kInvalid, "{} could not be linked for recording", printable(path));
  return program + ".so";
}

std::string program_of(const std::string& library) {
  return std::filesystem::weakly_canonical(library).replace_extension();
}

}  // namespace tickrec::cli
