#pragma once

#include "gateway/index/index.hpp"

// The index's entries, as callers see them.
namespace tickrec::gateway {

protocol::MarkSummary summarize(const Mark& mark);
protocol::DescribeMark::Reply describe(const Mark& mark);
protocol::SessionSummary summarize(const KnownSession& session);
// All but the repair progress and the workers.
protocol::GetStatus::Reply summarize(const Index& index, os::Time now);

}  // namespace tickrec::gateway
