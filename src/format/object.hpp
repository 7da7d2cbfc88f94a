#pragma once

#include <memory>

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace tickrec::format {

ObjectId object_id(BytesView content);

// Immutable bytes and their name. Copies share the bytes.
class Object {
 public:
  explicit Object(Bytes content)
      : id_(object_id(content)), content_(std::make_shared<const Bytes>(std::move(content))) {}

  const ObjectId& id() const { return id_; }
  const Bytes& content() const { return *content_; }
  size_t size() const { return content_->size(); }

 private:
  ObjectId id_;
  std::shared_ptr<const Bytes> content_;
};

}  // namespace tickrec::format
