#pragma once

#include <string>
#include <vector>

namespace tickrec::cli {

// Whether `tickrec-cc --server` linked that file.
bool is_server_program(const std::string& path);

// The path of the game's library that `path` stands for. That of a server's program is linked
// first, if it is out of date. Any other path is given back.
std::string library_of(const std::string& path, const std::vector<std::string>& modules = {});

}  // namespace tickrec::cli
