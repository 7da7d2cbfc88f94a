#pragma once

#include <array>

#include "base/shared_bytes.hpp"
#include "format/contents.hpp"

namespace tickrec::rerun {

// What a room read as it made its world. Plays copy its readings freely, so gigabytes of files are
// not among them. Their runs are then in one memory file, which all plays and players share, and
// the readings keep the one of kind kContents in their place.
class SetUp {
 public:
  // Takes a session's `set_up_readings`. Throws as format::load_readings() does.
  SetUp(BytesView stored, const format::ContentOf& content_of);

  const Bytes& readings() const { return readings_; }
  // All of them, packed, in the order that format::load_readings() would give.
  std::array<BytesView, 3> whole() const;
  // The runs that are not among some readings, which are a copy of those of a SetUp that is still
  // alive. Empty if there are none.
  static SharedBytes large_runs_of(BytesView readings);

 private:
  Bytes readings_;
  SharedBytes large_runs_;
  size_t place_of_runs_ = 0;  // In `readings_`.
};

}  // namespace tickrec::rerun
