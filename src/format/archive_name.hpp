#pragma once

#include <filesystem>

#include "base/ids.hpp"

// A room's SDK uses this too, and is built without the formats.
namespace tickrec::format {

constexpr std::string_view kArchiveExtension = ".tickrec";

// Where a room records to, if it is given a folder.
inline std::filesystem::path recording_in(const std::filesystem::path& folder,
                                          const SessionId& session) {
  return folder / session.hex().append(kArchiveExtension);
}

}  // namespace tickrec::format
