#pragma once

#include <map>
#include <vector>

#include "game/marks/instructions.hpp"

namespace tickrec::marks {

// The stores whose value depends on what rdtsc, rdtscp, rdrand or rdseed gave, by index, each with
// the address of that instruction. It follows a value through arithmetic and local variables, as
// far as the next call, return or meeting of two paths, and misses any store beyond.
// `is_entry` is from find_entries().
std::map<size_t, uint64_t> find_unrepeatable_stores(const Code& code,
                                                    const std::vector<bool>& is_entry);

}  // namespace tickrec::marks
