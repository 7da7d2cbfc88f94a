#pragma once

#include "state/types/path.hpp"
#include "state/types/program.hpp"

namespace tickrec::types {

// Throws kInvalid, with the fields that there are, unless some value of type `start` could have
// this path. Types alone decide, so that a typing mistake is an error at every step. The root has
// the globals for fields too.
void check_fields(const Program& program, const Type& start, bool is_root,
                  const std::vector<PathPart>& parts, std::string_view path);

}  // namespace tickrec::types
