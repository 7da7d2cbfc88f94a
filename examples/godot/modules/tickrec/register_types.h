// Godot calls these two by the module's name.
#pragma once

void register_tickrec_types();
void unregister_tickrec_types();
