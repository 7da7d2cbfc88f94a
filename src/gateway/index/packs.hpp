#pragma once

#include "gateway/index/mark.hpp"

namespace tickrec::gateway {

// Gives each hold that a note covers its place in that cold store, and a copy on each recorder that
// can serve it from there. Call it whenever the mark or its recorders have changed, before
// assess(). It reads only holds, copies and their recorders, and may be called any number of times.
void link_packs(Mark& mark, unsigned copies);

// Gives a tombstone to each note whose holds have all been withdrawn (rule 11).
void end_useless_notes(Mark& mark);

// Brings Copy::has_bad_packs up to date, from what recorders say of this mark's id.
void note_bad_packs(Mark& mark);

// The marks that one of these names as having bad packs, and the other does not.
std::vector<MarkId> marks_with_other_packs(const protocol::Usage& one,
                                           const protocol::Usage& other);
// Whether some store counts for more or less.
bool have_other_cold_stores(const protocol::Usage& one, const protocol::Usage& other);

}  // namespace tickrec::gateway
