#include "recorder/repair/leaving.hpp"

#include "os/scope.hpp"
#include "protocol/inventory.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::recorder {

Leaving::Leaving(os::Host& host, Holds& holds, std::vector<HoldId> ids)
    : host_(host), holds_(holds), ids_(std::move(ids)), nonce_(host.random()) {
  for (const HoldId& id : ids_) {
    Copy* copy = holds_.find(id);
    if (copy != nullptr && !copy->reserved()) holds_.set_leaving(*copy, nonce_);
  }
}

Leaving::~Leaving() {
  for (const HoldId& id : ids_) {
    if (Copy* copy = leaving_copy(id)) holds_.set_leaving(*copy, std::nullopt);
  }
}

os::Task<Leaving::Answers> Leaving::ask(std::vector<os::Address> keepers, os::Duration timeout) {
  protocol::ConfirmHolds question;
  for (const HoldId& id : ids_) question.add_holds(id.bytes());
  question.set_nonce(nonce_);
  os::Group<os::Address, protocol::ConfirmHolds::Reply> calls(host_.loop);
  for (const os::Address& keeper : keepers)
    calls.add(keeper, protocol::call(host_, keeper, question, timeout));

  Answers answers;
  while (auto answer = co_await calls.next()) {
    if (!answer->outcome) continue;
    const protocol::ConfirmHolds::Reply& reply = *answer->outcome;
    if (!reply.confirmed() || reply.nonce() != nonce_) continue;
    answers.confirmed_by.push_back(reply.recorder());
    answers.is_live_somewhere = answers.is_live_somewhere || reply.outside_bin();
  }
  co_return answers;
}

void Leaving::drop() {
  for (const HoldId& id : ids_) {
    if (Copy* copy = leaving_copy(id)) holds_.drop(*copy);
  }
}

Copy* Leaving::leaving_copy(const HoldId& id) {
  Copy* copy = holds_.find(id);
  return copy != nullptr && copy->leaving_nonce == nonce_ ? copy : nullptr;
}

}  // namespace tickrec::recorder
