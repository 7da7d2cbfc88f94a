#pragma once

#include "protocol/bulk/bulk.pb.h"
#include "recorder/directory/directory.hpp"
#include "recorder/store/store.hpp"

// A recorder's say in where split points are striped (format/stripes.hpp).
namespace tickrec::recorder {

protocol::OfferStripe::Reply answer_offer(const Store& store, Directory& directory);

// Readers connect to the stripes that a hold names, so a room's word for those is not enough.
// Throws kRefused unless this recorder knows each of them.
void require_known_stripes(const format::Hold& hold, const Roster& roster);

}  // namespace tickrec::recorder
