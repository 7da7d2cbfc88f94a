#pragma once

#include "ledger/client.hpp"
#include "os/scope.hpp"
#include "recorder/directory/delegates.hpp"
#include "recorder/member/joiner.pb.h"

namespace tickrec::recorder {

// Takes a recorder's Join to the ledger. In a large fleet it goes through a delegate, which sends
// all that it is given in one change a second. So the leader's work grows with the delegates, and
// not with the fleet (rule 37).
class Joiner {
 public:
  // All of these must outlive it.
  Joiner(os::Host& host, const protocol::RecorderInfo& self, ledger::Client& client,
         Delegates& delegates);

  // The entry by which it has been judged. A refusal shows only in the recorder's row. Throws as
  // Client::change().
  os::Task<uint64_t> submit(ledger::Join join);
  os::Task<PassJoin::Reply> answer(PassJoin request);

 private:
  struct Batch {
    ledger::Change change;
    std::optional<PassJoin::Reply> reply;
  };

  os::Task<> keep_sending();
  os::Task<uint64_t> send(ledger::Change batch);
  os::Task<uint64_t> send_alone(ledger::Join join);

  os::Host& host_;
  const protocol::RecorderInfo& self_;
  ledger::Client& client_;
  Delegates& delegates_;
  std::shared_ptr<Batch> gathering_;
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
