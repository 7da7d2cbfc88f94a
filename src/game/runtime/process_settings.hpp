// The working folder and the variables that a game has set. A re-run needs neither, as it has every
// answer. But a room that takes the world over asks its own machine, so the world lists them.
#pragma once

namespace tickrec::ingame {

// After the game has done so. `subject` is as for Fact::kVariable, and no value removes it.
void note_working_folder(const char* path);
void note_variable(const char* subject, const char* value, bool replaces);

// As a world is resumed.
void restore_process_settings();

}  // namespace tickrec::ingame
