#pragma once

namespace tickrec::ingame {

// The world must not depend on it.
bool is_live_room();

// For an engine that owns its memory, as a step or its set-up ends. If the live room looked at the
// steady clock there, the world gets that time, so that no later room's clock is behind it.
void keep_engines_time();

}  // namespace tickrec::ingame
