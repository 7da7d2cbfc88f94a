// A project's list of all that it has renamed, oldest first. docs/rebase.md
#pragma once

#include <filesystem>
#include <vector>

#include "state/types/program.hpp"

namespace tickrec::rerun {

// Each line is like "Enemy::hp=health", and a comment starts with '#'. Throws kInvalid, naming the
// line.
std::vector<types::Rename> read_rename_file(const std::filesystem::path& path);

// Those of `listed` that were made after the first build and before the second, as with_new_names()
// takes them. Throws kInvalid if the later build has something under none of its listed names.
std::vector<std::string> renames_between(const std::vector<types::Rename>& listed,
                                         const types::Program& recorded,
                                         const types::Program& later);

// The lines that the recorded build is neither before nor after, as if they were misspelt.
std::vector<std::string> renames_of_nothing(const std::vector<types::Rename>& listed,
                                            const types::Program& recorded);

}  // namespace tickrec::rerun
