#pragma once

#include <memory>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "format/sha256.hpp"

namespace tickrec::format {

// Immutable bytes and their name. Copies share the bytes.
class Object {
 public:
  explicit Object(Bytes content)
      : id_(object_id(content)), content_(std::make_shared<const Bytes>(std::move(content))) {}
  // An object of each, in order. It is quicker than making them one by one.
  static std::vector<Object> name_each(std::vector<Bytes> contents);

  const ObjectId& id() const { return id_; }
  const Bytes& content() const { return *content_; }
  size_t size() const { return content_->size(); }

 private:
  Object(const ObjectId& id, Bytes content)
      : id_(id), content_(std::make_shared<const Bytes>(std::move(content))) {}

  ObjectId id_;
  std::shared_ptr<const Bytes> content_;
};

}  // namespace tickrec::format
