#pragma once

#include <ctime>
#include <string>

#include "wire/view.hpp"

namespace ashfall {

// Draws a view as a player's screen shows it, and returns it as a PNG file. The dashboard has the
// step, the score and the time by the player's own `clock`.
std::string render_png(const View& view, std::time_t clock);

}  // namespace ashfall
