#pragma once

#include "state/types/value.hpp"

// When two parts of a world are one object, however each was reached.
namespace tickrec::rerun {

// What a pointer leads to, which of an array of structs is the first. Any other value is itself.
types::Value object_of(const types::Value& value);

// The same for an object and for its first base classes, and another for its first member.
uint64_t identity_of(const types::Value& object);

// For two of one identity. They may be two members of a union, which start alike.
bool are_read_alike(const types::Value& one, const types::Value& other);

// Also true if one is any base class of the other.
bool are_one_object(const types::Value& one, const types::Value& other);

}  // namespace tickrec::rerun
