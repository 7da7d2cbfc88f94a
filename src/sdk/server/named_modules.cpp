#include "sdk/server/named_modules.hpp"

#include <fstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "game/elf/file.hpp"

namespace tickrec::server {
namespace {

// What tickrec-cc noted of its link, which neither strip nor an install changes.
std::optional<Bytes> origin_of(const std::filesystem::path& path) {
  try {
    const elf::File file(read_file(path));
    Bytes origin;
    for (const char* name : {".tickrec.link", ".tickrec.digests"}) {
      if (const elf::Section* const note = file.section(name)) origin += note->data;
    }
    return origin;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

// The list is as `sha256sum -z` prints it, and starts with the program.
NamedModules::NamedModules(const std::string& library) {
  constexpr size_t kPathAt = 66;
  std::ifstream list(library + ".inputs");
  std::string line;
  std::getline(list, line, '\0');
  while (std::getline(list, line, '\0') && line.size() > kPathAt)
    modules_.push_back({line.substr(kPathAt), origin_of(line.substr(kPathAt))});
}

bool NamedModules::is_copy(const char* path, uint64_t number) const {
  if (number >= modules_.size() || !modules_[number].first_origin) return true;
  const Module& module = modules_[number];
  if (std::error_code gone; equivalent(module.path, path, gone)) return true;
  const std::optional<Bytes> origin = origin_of(path);
  return origin && (origin == module.first_origin || origin == origin_of(module.path));
}

}  // namespace tickrec::server
