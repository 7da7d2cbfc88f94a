#pragma once

#include <chrono>

#include "ledger/table.hpp"

// The ledger's state machine: what each change does to the table.
namespace tickrec::ledger {

// How long, in ledger time, a repeat of a request gets the first answer.
constexpr std::chrono::milliseconds kAnswerMemory = std::chrono::hours(1);

// Takes a serialised Change, and gives a serialised Answer. Any bytes will do: what is malformed is
// refused.
Bytes judge(Table& table, const Context& context, BytesView change);

// Purges marks whose time in the bin is over, and forgets old answers. Each call does a bounded
// part of that.
void on_tick(Table& table, const Context& context);

}  // namespace tickrec::ledger
