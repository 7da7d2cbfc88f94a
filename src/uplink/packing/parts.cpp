#include "uplink/packing/parts.hpp"

namespace tickrec::uplink {

Bytes PartList::encode() const {
  Bytes encoded;
  ByteWriter out(encoded);
  out.sized(own_folder.native());
  out.sized(machine_folder.native());
  for (const Part& part : parts) {
    out.raw(part.id.view());
    out.varint(part.bytes);
    out.sized(part.name);
    out.varint(part.raw_bytes);
  }
  return encoded;
}

PartList PartList::decode(BytesView encoded) {
  ByteReader in(encoded);
  PartList list{in.sized(), in.sized()};
  while (!in.done()) {
    list.parts.push_back(
        {ObjectId(in.raw(ObjectId::kSize)), in.varint(), std::string(in.sized()), in.varint()});
  }
  return list;
}

Bytes PackedSetUp::encode() const {
  Bytes encoded;
  ByteWriter out(encoded);
  out.sized(readings);
  out.sized(parts.on_disk.encode());
  for (const Bytes& object : parts.in_memory) out.sized(object);
  return encoded;
}

PackedSetUp PackedSetUp::decode(BytesView encoded) {
  ByteReader in(encoded);
  PackedSetUp packed{Bytes(in.sized()), {PartList::decode(in.sized())}};
  while (!in.done()) packed.parts.in_memory.emplace_back(in.sized());
  return packed;
}

}  // namespace tickrec::uplink
