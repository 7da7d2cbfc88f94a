#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/drops.hpp"
#include "rerun/client_views/matcher.hpp"
#include "rerun/process/player.hpp"
#include "rerun/source/recording.hpp"

// Fetches what a recording has from its clients. A piece that cannot be fetched is left out, which
// makes some outcomes unknown but none wrong.
namespace tickrec::client_views {

struct Screenshot {
  uint32_t client = 0;
  Step step;
  ObjectId image;  // The SHA-256 of the very bytes that the client offered.
};

// The screenshots of `steps`, by step and then client.
std::vector<Screenshot> screenshots_in(rerun::Recording& recording, StepRange steps);
// What the room's reports say was dropped from `steps`, of any kind.
std::vector<format::Drop> drops_in(rerun::Recording& recording, StepRange steps);

// Every client's side of one step.
struct Moment {
  Step step;
  std::vector<ClientView> views;
  // For each client that has one, its screenshot of this step or else its latest shortly before.
  std::map<uint32_t, Screenshot> screenshots;
  std::vector<format::Drop> drops;  // Near the step.
  std::string messages_unknown;     // Why the step's messages could not be made again, if so.
};

// Re-runs the step, to learn which messages it sent.
Moment moment_at(rerun::Recording& recording, Step step, const rerun::PlayerOptions& player);

}  // namespace tickrec::client_views
