#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// Whether that type has such a field or enumerator.
bool has_name(const types::Program& program, const std::string& type, const std::string& name);
// Checks and comparisons then know the recorded fields by the names that they have in `later`.
// Throws kInvalid if either build lacks its name.
Snapshot with_new_names(Snapshot recorded, const std::vector<std::string>& renames,
                        const types::Program& later);

// The world of `recorded`, converted for the occasion's other build in a process of its own. Its
// program has had the `renames` already. Adds to `notes` what was done. Throws kRefused with a
// clause, or Unrecorded.
Snapshot convert_world(const Snapshot& recorded, const std::vector<std::string>& renames,
                       const Occasion& occasion, std::vector<std::string>& notes);

// A converted world has what the recorded build's set-up made. Gives a clause for the first few
// values that the other build would set up otherwise. `notes` are those of the conversion.
std::vector<std::string> other_set_up(const Snapshot& recorded, const Occasion& occasion,
                                      const std::vector<std::string>& notes);

}  // namespace tickrec::rerun
