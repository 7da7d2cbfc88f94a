#pragma once

#include "uplink/spool.hpp"

namespace tickrec::uplink {

// A spool's entries in a file on a disk, with a digest of them all. It is never synced. A kill
// leaves it as it was after some change, and the digest tells if a power cut has not.
class SpoolCopy {
 public:
  // `file` is empty. `slots` is as for the spool itself.
  SpoolCopy(std::shared_ptr<os::File> file, uint32_t slots);

  // With no `value`, it erases. Throws as the file does, and is then of no more use.
  void change(BytesView key, std::optional<BytesView> value);

  using Take = std::function<void(BytesView key, BytesView value)>;
  // Gives `take` every entry, unless the copy is torn or empty. Returns whether it did.
  static bool read(std::shared_ptr<os::File> file, uint32_t slots, const Take& take);

 private:
  Spool spool_;
  std::map<Bytes, uint64_t, std::less<>> hashes_;
  uint64_t digest_ = 0;  // Their sum.
};

}  // namespace tickrec::uplink
