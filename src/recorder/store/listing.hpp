#pragma once

#include <optional>

#include "protocol/inventory.pb.h"
#include "recorder/store/store.hpp"

// What a store says that it has. A session's pieces are those of its history and of its holds.
namespace tickrec::recorder {

protocol::ListPieces::Reply list_pieces(const Store& store, const SessionId& id, StepRange steps);
// No listing has it.
std::optional<format::Piece> recipe_of(const Store& store, const SessionId& id);
// Whether `steps` would start from a first base of which there is only the recipe.
bool rests_on_recipe(const Store& store, const SessionId& id, StepRange steps);
// Such first steps are not described as kept.
bool rests_on_untried_recipe(const Store& store, const SessionId& id);
// The copies should have been through Store::verify.
protocol::ListHolds::Reply list_holds(const Store& store, const MarkId& mark, os::Time now);
// For ListHolds::arriving_splits_will_do.
void add_arriving_splits(const Store& store, const MarkId& mark, protocol::ListHolds::Reply& reply);
protocol::ListHolds::Reply compressed(const protocol::ListHolds::Reply& reply);

protocol::HoldEntry describe(const Copy& copy, os::Time now);
// Nothing, if nothing of the session is here. It leaves out the report.
std::optional<protocol::SessionEntry> describe(const Store& store, const SessionId& id);
// Several, if they end at one step and arrived together. Only their contents tell them apart.
std::vector<ObjectId> newest_reports(const Store& store, const SessionId& id);
void keep_newer_report(Bytes& kept, Bytes other);
// Empty if there is none, or it cannot be read.
os::Task<format::Report> read_report(Store& store, SessionId id);
// With the counters that the store keeps.
protocol::Usage describe_usage(const Store& store);

}  // namespace tickrec::recorder
