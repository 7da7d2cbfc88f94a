#pragma once

#include <string>
#include <vector>

namespace tickrec::cli {

// The path of the game's library that `path` stands for. That of a server's program is linked
// first, if it is out of date. Any other path is given back.
std::string library_of(const std::string& path, const std::vector<std::string>& modules = {});
// The reverse, as a whole path.
std::string program_of(const std::string& library);

}  // namespace tickrec::cli
