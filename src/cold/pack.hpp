#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/object.hpp"

// A pack: some objects in one encrypted file (docs/formats/cold-store.md). Its key follows from
// their ids, in order, which are never written to the store.
namespace tickrec::cold {

// Cuts a run of objects into packs. Whether one ends a pack mostly depends on that object alone, so
// runs that have a stretch in common share packs.
class PackCutter {
 public:
  explicit PackCutter(size_t objects_in_run) : left_(objects_in_run) {}
  // The pack that ends with this object, if one does.
  std::optional<std::vector<format::Object>> add(format::Object object);

 private:
  size_t left_;
  std::vector<format::Object> objects_;
  uint64_t bytes_ = 0;
};

// What all packs of these objects have as the first part of their names. It gives no id away.
std::string group_of(std::span<const ObjectId> ids);
std::string group_of(std::span<const format::Object> objects);

// Equal input gives equal bytes.
Bytes seal(std::string_view name, std::span<const format::Object> objects);
// One object for each id. Throws kDamaged.
std::vector<format::Object> unseal(std::string_view name, std::span<const ObjectId> ids,
                                   BytesView sealed);

}  // namespace tickrec::cold
