#pragma once

#include <set>
#include <vector>

#include "os/scope.hpp"
#include "protocol/fetcher.hpp"
#include "recorder/directory/directory.hpp"
#include "recorder/store.hpp"

namespace tickrec::recorder {

// Fetches a session's objects from its other recorders, so that a room behind a slow link need not
// send a whole base to this one. It is only a help: the room goes on sending until all is here.
// The directory says who the others are. A room's word for that would let it aim this recorder's
// connections, and its token, anywhere.
class Borrower {
 public:
  Borrower(os::Host& host, Store& store, os::Address self, Directory& directory)
      : host_(host),
        store_(store),
        self_(std::move(self)),
        directory_(directory),
        tasks_(host.loop) {}

  // Returns at once. It does nothing if it is already at work on this session, or on many others.
  void borrow(const SessionId& session, const std::vector<ObjectId>& missing);

 private:
  os::Task<> run(SessionId session, std::vector<protocol::Wanted> wanted);
  os::Task<> fetch(SessionId session, std::vector<protocol::Wanted> wanted);
  os::Task<std::vector<os::Address>> lenders_of(SessionId session);

  os::Host& host_;
  Store& store_;
  os::Address self_;
  Directory& directory_;
  std::set<SessionId> busy_with_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
