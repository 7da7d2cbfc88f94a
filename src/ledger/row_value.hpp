#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "protocol/ledger.pb.h"

// Between rows as they are sent and as they are used. No value stands for an erased row.
namespace tickrec::ledger {

inline std::optional<BytesView> value_of(const protocol::LedgerRow& row) {
  return row.has_value() ? std::optional<BytesView>(row.value()) : std::nullopt;
}

inline protocol::LedgerRow to_row(BytesView key, std::optional<BytesView> value) {
  protocol::LedgerRow row;
  row.set_key(Bytes(key));
  if (value) row.set_value(Bytes(*value));
  return row;
}

}  // namespace tickrec::ledger
