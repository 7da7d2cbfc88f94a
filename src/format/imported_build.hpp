#pragma once

namespace tickrec::format {

// `tickrec rerun --take-over` sets it for the server's uplink: see SessionInfo.imported_build.
constexpr const char* kImportedBuildVariable = "TICKREC_RESUME_IMPORTED";

}  // namespace tickrec::format
