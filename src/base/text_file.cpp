#include "base/text_file.hpp"

#include "base/files.hpp"

namespace tickrec {

std::string as_plain_text(std::string_view saved) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (saved.starts_with(kByteOrderMark)) saved.remove_prefix(kByteOrderMark.size());
  std::string plain;
  for (char previous = 0; const char letter : saved) {
    if (letter != '\n' || previous != '\r') plain += letter == '\r' ? '\n' : letter;
    previous = letter;
  }
  return plain;
}

std::string read_text_file(const std::filesystem::path& path) {
  return as_plain_text(read_file(path));
}

}  // namespace tickrec
