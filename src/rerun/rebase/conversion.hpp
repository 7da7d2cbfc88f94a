#pragma once

#include "rerun/trial/patch_method.hpp"
#include "state/hand_over/field_lessons.hpp"

namespace tickrec::rerun {

// Whether that type has such a field or enumerator.
bool has_name(const types::Program& program, const std::string& type, const std::string& name);
// Checks and comparisons then know the recorded fields by the names that they have in `later`.
// Throws kInvalid if either build lacks its name.
Snapshot with_new_names(Snapshot recorded, const std::vector<std::string>& renames,
                        const types::Program& later);

// What new rooms of both builds show of their fields, when they are given the window's inputs.
void learn_from_new_rooms(const Snapshot& recorded, const Occasion& occasion,
                          types::FieldLessons& lessons);

// The world of `recorded`, converted for the occasion's other build in a process of its own. Its
// program has had the `renames` already. Adds to `notes` what was done. Throws kRefused with a
// clause, or Unrecorded. If no `lessons` are given, it learns those that it needs. `own` is the
// other build's own world of that step, if it has been played.
Snapshot convert_world(const Snapshot& recorded, const std::vector<std::string>& renames,
                       const Occasion& occasion, std::vector<std::string>& notes,
                       types::FieldLessons* lessons = nullptr, const Snapshot* own = nullptr);
// A copy with the build's tuned first values. Nothing if it would be the same.
std::optional<Snapshot> with_tuned_values(const Snapshot& converted, types::FieldLessons& lessons,
                                          std::vector<std::string>& notes);

// A converted world has what the recorded build's set-up made. Gives a clause for the first few
// values that the other build would set up otherwise. `notes` are those of the conversion, and
// `converted` is its world, if that may have tuned values.
std::vector<std::string> other_set_up(const Snapshot& recorded, const Occasion& occasion,
                                      const std::vector<std::string>& notes,
                                      const Snapshot* converted = nullptr);

}  // namespace tickrec::rerun
