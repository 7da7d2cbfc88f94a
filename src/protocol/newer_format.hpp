#pragma once

#include <string_view>

namespace tickrec::protocol {

// Whether a failure says only that the program was too old for a log, a checkpoint or a build. It
// goes by the text, because that is all that a worker of the first release leaves on a mark.
inline bool tells_of_newer_format(std::string_view error) {
  return error.find(", and this tickrec reads ") != error.npos ||
         error.find("if it is newer, upgrade tickrec") != error.npos;
}

}  // namespace tickrec::protocol
