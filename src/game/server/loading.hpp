// What the dynamic loader would do with the files of linked_files.hpp. All are in the server's one
// library, so to load one only gives its globals their first values, and runs its constructors.
#pragma once

namespace tickrec::ingame {

// Runs the constructors of the libraries that are loaded with the program.
void set_up_libraries();
// For exit(): runs the destructor functions of all that is loaded.
void end_loaded_files();

// `flags` are dlopen()'s.
void open_linked_file(int number, int flags);
// Unloads whatever only that open has kept loaded.
void close_linked_file(int number);

// Call it as each step starts: a restored process has no slots, and a patch may have others.
void fill_slots();

}  // namespace tickrec::ingame
