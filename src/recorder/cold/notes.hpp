#pragma once

#include <list>
#include <unordered_map>

#include "cold/note.hpp"
#include "protocol/object_sender.hpp"

namespace tickrec::recorder {

struct OpenNote {
  ObjectId root;  // Of its piece.
  MarkId mark;
  cold::Note note;
};
using SharedNote = std::shared_ptr<const OpenNote>;

// The notes that were opened lately. A fetch names only objects, and is matched to their packs
// here, so whoever lists a hold that is in packs opens its note first.
class Notes {
 public:
  struct Place {
    SharedNote in;
    int pack;
  };

  explicit Notes(protocol::ObjectSource on_disk) : on_disk_(std::move(on_disk)) {}

  // `piece` is of kind PACKS. Throws kDamaged if this recorder's copy of it is.
  os::Task<SharedNote> open(format::Piece piece);
  // The same, but it does not stay open, and so pushes out none that a re-run is using.
  os::Task<SharedNote> peek(format::Piece piece);
  void close(const MarkId& mark);
  // A few, each in another pack.
  std::vector<Place> places_of(const ObjectId& id) const;

 private:
  SharedNote find(const ObjectId& root);
  void close(std::list<SharedNote>::iterator open);

  const protocol::ObjectSource on_disk_;
  std::list<SharedNote> open_;  // The latest to be used is first.
  std::unordered_multimap<ObjectId, Place> places_;
};

}  // namespace tickrec::recorder
