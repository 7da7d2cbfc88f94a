#pragma once

#include "cold/bucket.hpp"
#include "cold/note.pb.h"
#include "format/object.hpp"
#include "os/host.hpp"

namespace tickrec::cold {

// Some holds of a mark, for which packs are kept.
struct Claimant {
  static constexpr size_t kTagBytes = 8;

  MarkId mark;
  Bytes tag;  // Tells them from any other set of its holds.
};

// One cluster's packs in a bucket. Any number of machines may use it at once, with no lease, and
// may stop or pause at any point.
//
// Marks share packs. A pack stays while any mark claims it, by this order of steps:
//  - To use a pack, claim it, then see that it is not closed, and then read it.
//  - To delete one, close it, then see that nobody claims it, delete it, and only then reopen it.
// Of two that cross, one therefore sees the other. A deleted pack's name is never used again.
//
// Each call throws what the bucket throws.
class PackStore {
 public:
  using Objects = std::vector<format::Object>;

  PackStore(os::Host& host, Bucket& bucket, std::string folder)
      : host_(host), bucket_(bucket), folder_(std::move(folder)) {}

  // What tells the bucket from all others. The first call ever gives it one.
  static os::Task<Bytes> identify(os::Host& host, Bucket& bucket);

  // A pack of exactly these objects, which `by` claims, and which has been read back. Two that
  // add the same new pack at once each write one.
  os::Task<PackEntry> add(Claimant by, Objects objects);
  // Throws kDamaged, if it is missing too.
  os::Task<Objects> read(PackEntry pack);
  os::Task<bool> has(const PackEntry& pack) { return bucket_.has(path("packs", pack.name())); }
  // Writes a pack again, and reads it back.
  os::Task<> mend(Claimant by, PackEntry pack, Objects objects);

  // Gives up the mark's claims that have one of `tags`, or all if there are none, and deletes the
  // packs that no other mark claims. If it is cut short, some_marks() still finds the mark.
  os::Task<> remove(MarkId mark, std::vector<Bytes> tags = {});
  // A run of those that have claims, in order, from a random place.
  os::Task<std::vector<MarkId>> some_marks(size_t limit);

 private:
  std::string path(std::string_view kind, std::string_view name) const;
  std::string folder_of(const MarkId& mark) const;
  os::Task<> claim(Claimant by, std::string name);
  os::Task<> write(PackEntry pack, Objects objects);
  os::Task<Objects> open(PackEntry pack, Bytes sealed);
  os::Task<bool> is_claimed(std::string name);
  os::Task<> give_up(MarkId mark, std::string entry);

  os::Host& host_;
  Bucket& bucket_;
  const std::string folder_;
};

}  // namespace tickrec::cold
