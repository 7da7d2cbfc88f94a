#pragma once

#include <vector>

#include "format/object.hpp"
#include "protocol/access.hpp"
#include "protocol/recorder.pb.h"
#include "protocol/remaking/remake.pb.h"

// All that can be wrong with a request that writes is found here, before anything changes.
namespace tickrec::recorder {

// These throw kInvalid or kDenied.
void check(const protocol::Caller& caller, const protocol::Store& request);
void check(const protocol::Caller& caller, const protocol::Keep& request);
void check(const protocol::Caller& caller, const protocol::Append& request);
void check(const protocol::Caller& caller, const protocol::Remake& request);

// Takes the contents out of a request, and works out their ids.
// The pieces in the list that a RANGE piece names. Throws kInvalid.
std::vector<format::Piece> checked_list(const format::Object& list);
// Throws kInvalid if a hold would be too large with every piece named.
void check_hold_size(uint64_t bytes);

std::vector<format::Object> take_objects(google::protobuf::RepeatedPtrField<Bytes>& contents);

template <typename IdType>
std::vector<IdType> to_ids(const google::protobuf::RepeatedPtrField<Bytes>& raw) {
  return {raw.begin(), raw.end()};
}

}  // namespace tickrec::recorder
