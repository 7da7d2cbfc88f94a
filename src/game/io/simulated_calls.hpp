// How each call is simulated: the columns `simulate` and `model` of call_table.cpp.
#pragma once

#include "game/io/simulated_io.hpp"

namespace tickrec::game::simulated {

using Simulate = std::optional<int64_t>(SimulatedIo& io, const IoCall& call);
using Model = void(SimulatedIo& io, const IoCall& call, int64_t result);

Simulate open, make_file, make_new_file, status, access, read, list, make_name, make_link, remove,
    rename, change_mode, lock, set_variable;

Model model_open, model_close, model_duplicate, model_status, model_access, model_read, model_list,
    model_fact, model_write, model_make_folder, model_make_link, model_remove, model_rename,
    model_change_mode, model_change_folder, model_lock;

}  // namespace tickrec::game::simulated
