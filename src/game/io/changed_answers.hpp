#pragma once

#include <cstdint>

#include "base/readings.hpp"

namespace tickrec::game {

// A question's version cannot see every way in which a step may change its answer: a folder that is
// now empty, or a namesake in another folder. So a live room asks the machine again once the step
// has made, moved or removed anything. If the answer is then another, all of that question's
// answers go by FileChanges::history(), and are logged in this form.
struct ChangedAnswer {
  Reading reading;
  uint64_t history = 0;
};

// The answer of the result borrows from `buffer`.
inline Reading pack_changed(const ChangedAnswer& changed, Bytes& buffer) {
  ByteWriter out(buffer);
  out.fixed(changed.reading.kind);
  out.fixed(changed.history);
  out.raw(changed.reading.answer);
  Reading packed = changed.reading;
  packed.kind = ReadingKind::kChanged;
  packed.answer = buffer;
  return packed;
}

// Throws kDamaged.
inline ChangedAnswer unpack_changed(const Reading& packed) {
  ByteReader in(packed.answer);
  ChangedAnswer changed{packed};
  changed.reading.kind = in.fixed<ReadingKind>();
  changed.history = in.fixed<uint64_t>();
  changed.reading.answer = in.rest();
  return changed;
}

}  // namespace tickrec::game
