#pragma once

#include <functional>
#include <set>
#include <vector>

#include "format/records.hpp"
#include "os/host.hpp"

namespace tickrec::protocol {

// An object to fetch. `bytes` is an estimate, by which requests are sized.
struct Wanted {
  enum class Where : uint8_t {
    kAnywhere,
    // `holder` need not be one of the fetcher's, and no other is asked. It is not waited out.
    kOnlyThere,
    kOnItsWayThere,  // The same, but with patience it is asked again.
  };

  ObjectId id;
  uint64_t bytes = 256 << 10;
  os::Address holder;  // If only one is likely to have it, which is then asked first.
  Where where = Where::kAnywhere;
  bool is_optional = false;  // Once a holder lacks it, a silent one is not waited out for it.
};
// Appends the piece's objects.
void want(std::vector<Wanted>& wanted, const format::Piece& piece);

// A round trip that is longer than this leaves the site. Less may be a busy machine.
constexpr os::Duration kFar = std::chrono::milliseconds(30);
// Opens the further connections that a fetch from afar uses. They outlast the task.
os::Task<> connect_for_fetching(os::Host& host, os::Address holder);
// To the nearest of those with which there is a connection, or else 0.
os::Duration round_trip_to(const os::Host& host, const std::vector<os::Address>& holders);

// How long the fetches of a mark of this age give way to others. Someone waits for a new mark,
// which would otherwise get one share in a hundred of its holders while a batch of old ones is
// re-run.
os::Duration deference_of_mark(std::chrono::milliseconds age);

// The one way to read objects from recorders. All holders work at once and each is given more as it
// answers, so a fast one does most. What a slow or dead holder was given is soon asked of another.
// A holder that one fetch heard nothing from is asked by later ones only if the others fall silent.
// Every object is checked against its id, and a bad copy counts as a missing one.
class Fetcher {
 public:
  using Take = std::function<void(format::Object)>;

  // A busy holder lets others' requests pass this one's for `deference`. Always give the `session`
  // whose objects are wanted, or a holder that has paged it out cannot find them.
  Fetcher(os::Host& host, std::vector<os::Address> holders, os::Duration deference = {},
          Bytes session = {})
      : host_(host),
        holders_(std::move(holders)),
        deference_(deference),
        session_(std::move(session)) {}

  // Gives each distinct object to `take` as it arrives, roughly in the order wanted. Returns those
  // that no holder gave, which does not mean that they do not exist. `patience` is for objects that
  // are still on their way to the holders: they are asked for again until it has passed, and each
  // one that arrives renews it. Throws kDenied, and whatever `take` throws.
  os::Task<std::vector<ObjectId>> fetch(std::vector<Wanted> wanted, Take take,
                                        os::Duration patience = {});

  // The same for a caller that can do without some. It gives up once nothing has come for
  // `longest_stall`, and returns how many holders may have an object that is missing (rule 15).
  os::Task<unsigned> fetch_in_reach(std::vector<Wanted> wanted, Take take,
                                    os::Duration longest_stall);

  // The content of each id, in order, and nothing for one that every holder says it lacks. Throws
  // kUnavailable if silence or a bad copy leaves that in doubt (rule 15).
  os::Task<std::vector<Bytes>> fetch_what_is_left(std::vector<ObjectId> ids);

  // One object for each id, in order. Throws kUnavailable if any cannot be had.
  os::Task<std::vector<format::Object>> fetch_all(std::vector<ObjectId> ids);

 private:
  os::Host& host_;
  std::vector<os::Address> holders_;
  os::Duration deference_;
  Bytes session_;
  std::set<os::Address> laggards_;
};

}  // namespace tickrec::protocol
