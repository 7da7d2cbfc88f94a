#include "format/object.hpp"

namespace tickrec::format {

std::vector<Object> Object::name_each(std::vector<Bytes> contents) {
  const std::vector<ObjectId> ids = object_ids(contents);
  std::vector<Object> objects;
  objects.reserve(ids.size());
  for (size_t i = 0; i < ids.size(); ++i) objects.push_back({ids[i], std::move(contents[i])});
  return objects;
}

}  // namespace tickrec::format
