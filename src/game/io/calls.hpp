// How each call is recorded and replayed: the columns `ask` and `note` of call_table.cpp.
#pragma once

#include "game/io/io_source.hpp"

namespace tickrec::game::calls {

using Ask = int64_t(IoSource& io, const IoCall& call);
using Note = void(IoSource& io, const IoCall& call);

// descriptor_calls.cpp
Ask open, make_file, close, duplicate, follow, inherit, status, write, copy, resize, sync, lock;
Note note_open;
// Under which the answers about a path, or about that open file of it, are filed.
uint64_t version_of(const IoState& state, const char* path, const ingame::FileHandle* file);

// read_calls.cpp
Ask read, read_shared, read_device, list, place_after, where_is;
// Of a folder's listing: a type and a name.
BytesView entry_at(BytesView entries, uint64_t offset);
// The offset, in a listing, of the first entry after that name.
int64_t place_in(BytesView entries, std::string_view name);

// path_calls.cpp
Ask access, make_folder, remove, rename, make_link, change_mode, change_folder, constructors_change;
Note note_change, note_rename, note_link;
// Notes each part of the path that is a link. It comes before any question about that path.
void look_for_link(IoSource& io, const char* path);
// Logs which names are taken beside a path that the game is about to make: see folder_names.hpp.
void log_names_beside(IoSource& io, const char* path);

// process_calls.cpp
Ask clock, fact, set_mask, set_variable, restore_setting, log_state, recall_state, begin_results,
    report_results, repeat, slice, sleep, recall_draw, keep_draw, constructors_input;
Note note_variable;
bool is_fact_of_a_file(uint64_t fact);
bool is_handled_by_game(int signal);
void end_repeat(IoState& state);

}  // namespace tickrec::game::calls
