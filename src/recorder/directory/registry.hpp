#pragma once

#include <map>
#include <vector>

#include "os/signal.hpp"
#include "protocol/findings.hpp"
#include "recorder/directory/roster.hpp"

namespace tickrec::recorder {

// Each id has this many registrars, evenly spread round the ring. The routes to them share no hop,
// so a look-up asks all at once and need not wait for a slow one.
constexpr unsigned kRegistrars = 3;
// An id, or the lowest or highest that a prefix allows.
Key registrar_key(BytesView id, unsigned registrar);

// The ids that a subject allows, as the bytes of marks' and sessions' ids sort.
struct IdRange {
  // Throws kInvalid.
  explicit IdRange(const protocol::Subject& subject);

  Bytes lowest;
  Bytes highest;
  bool marks;
  bool sessions;
};

// Who has the marks and sessions for which this recorder is a registrar. It is only in memory, and
// only makes look-ups quick: nothing is concluded from what it lacks.
class Registry {
 public:
  // Holders repeat their news, since registrars restart and the ring changes.
  static constexpr os::Duration kRepeatPeriod = std::chrono::minutes(10);

  explicit Registry(os::Loop& loop) : loop_(loop), changed_(loop) {}

  void hear(const protocol::Announce::News& news);
  protocol::Findings find(const IdRange& range) const;
  // Drops what has not been repeated.
  void expire();

  os::Signal& changed() { return changed_; }
  size_t size() const { return holders_.size(); }

 private:
  struct Holder {
    os::Address address;
    os::Time heard;
  };

  os::Loop& loop_;
  std::map<Bytes, std::vector<Holder>, std::less<>> holders_;
  os::Signal changed_;
};

}  // namespace tickrec::recorder
