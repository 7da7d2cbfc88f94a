#pragma once

#include <vector>

#include "format/compression.hpp"
#include "format/object.hpp"

namespace tickrec::format {

// Makes an object of each part of a build or of a file: one zstd frame.
class Packer {
 public:
  virtual ~Packer() = default;

  // Gives the part a number. It may be packed later, on another thread.
  virtual size_t add(BytesView part) = 0;
  // The same for a part that is in no file of the machine, and so could not be packed again.
  virtual size_t add_sourceless(BytesView part) { return add(part); }
  // Waits for that.
  virtual ObjectId id_of(size_t number) = 0;
};

// Appends each to `objects` at once.
class MemoryPacker final : public Packer {
 public:
  explicit MemoryPacker(std::vector<Object>& objects) : objects_(objects) {}

  size_t add(BytesView part) override {
    objects_.emplace_back(compress(part));
    return objects_.size() - 1;
  }
  ObjectId id_of(size_t number) override { return objects_.at(number).id(); }

 private:
  std::vector<Object>& objects_;
};

}  // namespace tickrec::format
