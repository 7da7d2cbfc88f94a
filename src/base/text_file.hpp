#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace tickrec {

// A user's text, the same however an editor saved it: with no byte order mark, and with line feeds
// for its line ends.
std::string as_plain_text(std::string_view saved);
// Throws as read_file() does.
std::string read_text_file(const std::filesystem::path& path);

}  // namespace tickrec
