#pragma once

#include <set>
#include <vector>

#include "os/scope.hpp"
#include "os/turnstile.hpp"
#include "protocol/bulk/bulk.pb.h"
#include "protocol/fetcher.hpp"
#include "recorder/directory/directory.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Fetches a session's objects from its other recorders, so that its room need not send them again
// (rule 44). It is only a help: the room goes on sending until all is here.
// The roster or the directory must know a lender. A room's word for that would let it aim this
// recorder's connections, and its token, anywhere.
class Borrower {
 public:
  Borrower(os::Host& host, Store& store, Directory& directory);

  // Returns at once. It does nothing if it is already at work on this session, or on many others.
  void borrow(const SessionId& session, const std::vector<ObjectId>& missing);
  // Throws kUnavailable if it is at work on many others, and kDiskFull.
  os::Task<> take_loans(protocol::Borrow request);

 private:
  os::Task<> run(SessionId session, std::vector<protocol::Wanted> wanted);
  os::Task<> fetch_from_any(SessionId session, std::vector<protocol::Wanted> wanted);
  os::Task<> fetch_loans(protocol::Borrow request);
  // The first few of `wanted`, which it takes out. Returns whether any came.
  os::Task<bool> fetch_some(protocol::Fetcher& fetcher, std::vector<protocol::Wanted>& wanted,
                            ObjectTable::Arrival arrival);

  os::Host& host_;
  Store& store_;
  Directory& directory_;
  std::set<SessionId> busy_with_;
  os::Turnstile loans_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
