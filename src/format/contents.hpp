#pragma once

#include <map>

#include "base/readings.hpp"
#include "format/cutter.hpp"
#include "format/packer.hpp"

// The runs of files that a step or a set-up read, with their bytes apart from their paths. A file
// then gives the same objects wherever it lies. See docs/formats/readings.md.
namespace tickrec::format {

// What it gives need last only until the next call.
using ContentOf = std::function<BytesView(const ObjectId&)>;

// It holds a few parts at a time, however much it is given.
class ContentsWriter {
 public:
  explicit ContentsWriter(Packer& packer);

  void add(const Reading& run);
  // Appends the one reading, of kind kContents, that stands for them all.
  void finish(Bytes& out) &&;

 private:
  struct Lane {
    Lane(Packer& packer, size_t (Packer::*add)(BytesView));
    Lane(const Lane&) = delete;

    std::vector<size_t> parts;
    Cutter cutter;
  };

  void end_stretch();
  void list_runs(bool are_large);

  Packer& packer_;
  Lane table_, small_, large_;
  uint64_t bytes_ = 0;  // Of the readings, packed.

  // A stretch is some runs of one file, each of which continues the last. It is held back until it
  // is known to be large.
  Bytes path_;
  uint64_t version_ = 0;
  uint64_t end_ = 0;
  bool is_large_ = false;
  Bytes held_bytes_;
  std::vector<std::pair<uint64_t, int32_t>> held_runs_;  // Each one's size and errno.
};

// Both take what finish() appended, and throw kDamaged.
std::vector<ObjectId> parts_of_contents(const Reading& contents, const ContentOf& content_of);
// `append` is given the packed readings, a little at a time.
using AppendBytes = std::function<void(BytesView)>;
void read_contents(const Reading& contents, const ContentOf& content_of, const AppendBytes& append);

// Some bytes of a file. The path is as the game gave it.
struct Extent {
  Bytes path;
  uint64_t offset = 0;
  uint64_t bytes = 0;
};
using ExtentsOfParts = std::map<ObjectId, std::vector<Extent>>;
// Where each part that has files' bytes was read from. `raw_bytes_of` gives such a part's size
// before compression, and `content_of` is asked only for the others. Throws kDamaged.
ExtentsOfParts extents_of_contents(const Reading& contents, const ContentOf& content_of,
                                   const std::function<uint64_t(const ObjectId&)>& raw_bytes_of);

}  // namespace tickrec::format
