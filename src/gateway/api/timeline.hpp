#pragma once

#include <vector>

#include "format/records.hpp"
#include "format/report.pb.h"
#include "gateway/api/json.hpp"

namespace tickrec::api {

// What there is of some steps of a session: what can be re-run, and its checkpoints, gaps, unhashed
// steps, screenshots and drops. `pieces` and `reports` may repeat, and reach outside `steps`.
Json timeline(StepRange steps, const std::vector<format::Piece>& pieces,
              const std::vector<format::Report>& reports);

// The screenshot that best shows a mark: its own tester's, and the nearest to its step. Or null.
const format::Piece* thumbnail_of(const format::MarkInfo& mark,
                                  const std::vector<format::Piece>& pieces);

// A screenshot's piece lists its label, and then its image.
bool has_image(const format::Piece& piece);

}  // namespace tickrec::api
