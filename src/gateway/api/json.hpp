#pragma once

#include <string_view>

#include "base/json.hpp"
#include "protocol/crash_stack.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/mark_maker.hpp"
#include "protocol/mark_names.hpp"

// The gateway's answers as JSON. Commands and the HTTP API print the same, and docs/api.md has it.
namespace tickrec::api {

Json to_json(const format::Steps& steps);
Json to_json(const protocol::Stack& stack);
Json to_json(const protocol::MarkSummary& mark);
Json to_json(const protocol::DescribeMark::Reply& reply);
Json to_json(const protocol::SessionSummary& session);
Json to_json(const protocol::SearchSessions::Reply& reply);
Json to_json(const protocol::ReleaseMarks::Reply& reply, bool dry_run);
Json to_json(const protocol::ReleaseMatching::Reply& reply);
Json to_json(const protocol::RestoreMarks::Reply& reply);
Json to_json(const protocol::GetStatus::Reply& status);
Json to_json(const protocol::Drain::Reply& reply);
Json to_json(const protocol::RevokeToken::Reply& reply, const std::string& token_id);
Json to_json(const protocol::Marked& marked);
// As text, since a tree of 50,000 marks takes seconds to build and to free.
std::string as_line(const protocol::SearchMarks::Reply& reply);
// The same list with its largest groups, in place of its marks.
Json groups_json(const protocol::SearchMarks::Reply& reply, size_t most_groups);

std::string_view name_of(protocol::MarkSummary::State state);
using protocol::name_of;
std::string_view name_of(format::Hold::Purpose purpose);
std::string_view name_of(format::Piece::Kind kind);

// "saved" until a worker has re-run the mark, then "verified", "diverged" or "failed".
std::string proof_of(const protocol::MarkSummary& mark);
// Both as its edits leave them.
std::vector<std::string> tags_of(const protocol::MarkSummary& mark);
protocol::Stack stack_of(const protocol::MarkSummary& mark);
// The steps between those that are kept, other than the ones that are only out of reach.
std::vector<format::Steps> gaps_of(const protocol::SessionSummary& session);
// Whether nobody streams it, though its end is not stored: its machine was lost or is cut off.
bool has_stopped_with_no_end(const protocol::SessionSummary& session);
std::optional<uint64_t> last_stored_step(const protocol::SessionSummary& session);

}  // namespace tickrec::api
