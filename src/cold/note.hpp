#pragma once

#include <span>
#include <unordered_set>

#include "cold/note.pb.h"
#include "cold/pack_store.hpp"
#include "format/records.hpp"

namespace tickrec::cold {

// The note as a piece of kind PACKS, whose steps span those of its holds' pieces.
format::Packed pack_note(const Note& note);
// From the contents of that piece's objects. Throws kDamaged.
Note unpack_note(std::span<const Bytes> contents);

// Once, every object of its holds that is not `seen`. No pack spans two runs, and each build and
// base is a run of its own, since other marks have the same. What a re-run reads comes first.
std::vector<std::vector<ObjectId>> runs_of(const Note& note,
                                           std::unordered_set<ObjectId> seen = {});

// Equal for all notes of the same holds. A note's hold has an id that begins with its tag.
Claimant claimant_of(const Note& note);

std::vector<ObjectId> ids_of(const PackEntry& pack);

}  // namespace tickrec::cold
