#pragma once

#include <optional>
#include <vector>

#include "recorder/disk/segment.hpp"

// Reads entries back from their segments, on other threads.
namespace tickrec::recorder {

enum class Source : uint8_t { kCache, kDevice };

// Each payload, or nothing where it is damaged or gone. Throws if the disk as a whole fails: that
// may pass, and is no reason to give an entry up.
os::Task<std::vector<std::optional<Bytes>>> read_entries(Folder& folder,
                                                         const std::vector<Place>& places,
                                                         Source source);

// Reads about a megabyte of entries from the device, live or dead, from `offset` on. Gives where
// the next one starts, or nothing if the first is damaged. Throws as above.
os::Task<std::optional<uint32_t>> check_entries(Folder& folder, const Segment& segment,
                                                uint32_t offset);

}  // namespace tickrec::recorder
