#pragma once

#include "state/types/type_reader.hpp"

namespace tickrec::types {

// The type of the runtime's table of thread_local variables: for the step and each lane of its
// jobs, a pointer to a struct that has every such variable as a field. New types are kept in
// `types`.
const Type& read_thread_local_sets(const elf::File& library, const elf::Symbol& table,
                                   const DebugIndex& index, TypeReader& reader,
                                   std::deque<Type>& types);

}  // namespace tickrec::types
