#pragma once

#include <set>
#include <vector>

#include "os/scope.hpp"
#include "protocol/fetcher.hpp"
#include "recorder/directory/directory.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Fetches a session's objects from its other recorders, so that a room behind a slow link need not
// send a whole base to this one. It is only a help: the room goes on sending until all is here.
// The directory says who the others are. A room's word for that would let it aim this recorder's
// connections, and its token, anywhere.
class Borrower {
 public:
  Borrower(os::Host& host, Store& store, Directory& directory)
      : host_(host), store_(store), directory_(directory), tasks_(host.loop) {}

  // Returns at once. It does nothing if it is already at work on this session, or on many others.
  void borrow(const SessionId& session, const std::vector<ObjectId>& missing);

 private:
  os::Task<> run(SessionId session, std::vector<protocol::Wanted> wanted);
  os::Task<> fetch(SessionId session, std::vector<protocol::Wanted> wanted);

  os::Host& host_;
  Store& store_;
  Directory& directory_;
  std::set<SessionId> busy_with_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
