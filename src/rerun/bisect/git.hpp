#pragma once

#include <string>
#include <vector>

namespace tickrec::rerun {

// What git prints, without its last line ends. Throws kInvalid if it fails. Ctrl-C does not reach
// it, so it leaves no half of a checkout.
std::string git(const std::string& folder, std::vector<std::string> arguments);

std::vector<std::string> split(const std::string& text, char separator);

}  // namespace tickrec::rerun
