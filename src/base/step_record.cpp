#include "base/step_record.hpp"

#include <xxhash.h>

#include <array>

namespace tickrec {

void append_action(Bytes& packed, const Action& action) {
  ByteWriter out(packed);
  out.varint(action.kind);
  out.varint(action.client);
  out.varint(action.sequence);
  out.sized(action.data);
}

std::vector<Action> unpack_actions(BytesView packed) {
  std::vector<Action> actions;
  for (ByteReader in(packed); !in.done();) {
    actions.push_back({.kind = static_cast<uint16_t>(in.varint()),
                       .client = static_cast<uint32_t>(in.varint()),
                       .sequence = static_cast<uint32_t>(in.varint()),
                       .data = in.sized()});
  }
  return actions;
}

Chain first_chain(uint64_t seed, BytesView config) {
  return Chain{XXH3_64bits_withSeed(config.data(), config.size(), seed)};
}

Chain next_chain(Chain before, Step step, BytesView packed_actions) {
  const std::array<uint64_t, 3> link{static_cast<uint64_t>(before), step.number(),
                                     XXH3_64bits(packed_actions.data(), packed_actions.size())};
  return Chain{XXH3_64bits(link.data(), sizeof link)};
}

}  // namespace tickrec
