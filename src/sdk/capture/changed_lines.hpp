#pragma once

#include <vector>

#include "base/bytes.hpp"
#include "sdk/capture/capture_feed.hpp"

// What has changed in a block's pages, as it is kept in memory. For each page there is its number
// in the block (1 byte), the size of all this (2), and a bit for each 64-byte line that changed
// (8). Each of those lines then has a bit for each word that changed (1), and their old values XOR
// their new. XOR needs no order and no direction, so lists can simply be joined.
namespace tickrec::capture {

constexpr size_t kPageLines = kPageBytes / kLineBytes;
// The room that one page needs, with some that may be scribbled on.
constexpr size_t kMostLineBytesOfPage = 11 + kPageLines + kPageBytes + kLineBytes;

// Makes `quarters` of `copy` equal to those of `live`, and adds what that changed at `out`. Returns
// the new end. Each byte of `live` is read once, so the result holds even if it is being written.
using UpdatePage = char*(size_t page, Quarters quarters, const char* live, char* copy, char* out);
UpdatePage update_page;
// Each way to do so that this processor has, the fastest first.
std::vector<UpdatePage*> ways_to_update_a_page();

// XORs the changes of `pages` into their block.
using ApplyLines = void(BytesView lines, PageSet pages, std::span<char> block);
ApplyLines apply_changed_lines;
std::vector<ApplyLines*> ways_to_apply_lines();

}  // namespace tickrec::capture
