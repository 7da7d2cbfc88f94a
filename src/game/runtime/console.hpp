// The standard streams belong to the process, which the server shares. Nothing of them may make a
// re-run differ from its room.
#pragma once

#include <cstdio>
#include <optional>

namespace tickrec::ingame {

// Whether it is a stand-in for stdout or stderr.
bool is_console(const FILE* stream);
// Whether it is one for any standard stream, or for a file of the game's.
bool is_stand_in(const FILE* stream);
// Those of stdin, stdout and stderr come first.
std::optional<int> number_of_stand_in(const FILE* stream);
FILE* stand_in_numbered(int number);

// Once std::cout and its kin are constructed.
void remember_first_console_formats();
void remember_first_console_pointers();
// Call these aside: the first two, in this order, before each call that plays, and the last after.
void take_console_pointers_from_world();
void carry_console_formats();
void put_console_pointers_in_world();
// After each such call too, so that a patch which changes only a format is noticed.
void log_changed_console_formats();
// Likewise, for what the game has assigned to stdin, stdout and stderr.
void take_standard_files_from_world();
void put_standard_files_in_world();
// If an OutsideWorld scope points one at another, that holds only in scopes.
void note_standard_files_before_scope();
void note_standard_files_after_scope();
// Jobs' scopes overlap, so a whole loop counts as one, which is given the step's own streams.
void note_standard_files_before_jobs();
// For carried_state.hpp.
void note_console_before_scope();
void note_console_after_scope();

}  // namespace tickrec::ingame
