#pragma once

#include "ledger/state.pb.h"

// What a receiver is sent. docs/formats/events.md describes it.
namespace tickrec::gateway {

// The same for every attempt, from any gateway. A mark is saved only once, so that event keeps its
// id even if a rebuilt ledger tells of it again.
std::string event_id(std::string_view hook, const ledger::EventRow& event);

// `page` is the web page's address, with no slash at its end.
std::string payload(const ledger::Deliveries::Item& item, protocol::Hook::Format format,
                    const std::string& page);

}  // namespace tickrec::gateway
