#pragma once

#include <span>
#include <string>
#include <vector>

#include "format/object.hpp"

// A pack: some objects in one encrypted file (docs/formats/cold-store.md). Its key follows from
// their ids, in order, which are never written to the store.
namespace tickrec::cold {

// Whether a pack ends with this object, when it then has `pack_bytes`. That mostly depends on the
// object alone, so lists that share a run of objects share packs.
bool ends_pack(const format::Object& object, uint64_t pack_bytes);

// What all packs of these objects have as the first part of their names. It gives no id away.
std::string group_of(std::span<const ObjectId> ids);

// Equal input gives equal bytes.
Bytes seal(std::string_view name, std::span<const format::Object> objects);
// One object for each id. Throws kDamaged.
std::vector<format::Object> unseal(std::string_view name, std::span<const ObjectId> ids,
                                   BytesView sealed);

}  // namespace tickrec::cold
