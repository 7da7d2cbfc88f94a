// Rule 48: a patch is a build and the files that it reads. What changed files leave in the world as
// they are read is no verdict by itself, since an interpreter's heap differs after any edit. From
// such a step on, only a message, a crash or a check's result gives one, and nothing gives a pass.
#pragma once

#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// The trial as it is to be played: with a build, with its files placed, and from before the first
// step that uses one. It is the same trial if it has no files, or they are placed already. Throws
// as place_files() does.
Trial with_files_placed(Recording& recording, Trial trial);

// Why the patch cannot take over the recorded world of that step, if its files are a reason.
std::optional<Obstacle> obstacle_of_files(const Trial& trial, Step step);

// For the first step in which values differ, or may, if the patch has used changed files in it.
void give_up_values(Step step, const std::vector<std::string>& files, types::Differences found,
                    Report& report);

// Completes the report on a placed trial.
void account_for_files(const Trial& trial, Report& report);

}  // namespace tickrec::rerun
