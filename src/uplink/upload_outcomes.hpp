#pragma once

#include <map>
#include <optional>
#include <string>

#include "uplink/client_sink.hpp"
#include "uplink/spool.hpp"

namespace tickrec::uplink {

// What became of the latest uploads. A crash can take their receipts, and when they come again the
// next uplink must not store one that was counted as dropped, or count one twice. Nor may it forget
// a screenshot that was announced, and never comes again.
class UploadOutcomes {
 public:
  static constexpr uint64_t kRemembered = 8192;

  explicit UploadOutcomes(Spool& spool);

  // The cause of the upload's drop, which is empty if it was stored.
  std::optional<std::string> find(const UploadId& upload) const;
  void note(const UploadId& upload, std::string_view drop_cause);

  void announce(const UploadId& upload, Step step);
  // Those that were announced and have no fate yet.
  std::map<UploadId, Step> undecided() const;

 private:
  void insert(uint64_t place, const UploadId& upload, std::string_view drop_cause);

  Spool& spool_;
  std::map<UploadId, std::string> causes_;
  std::map<uint64_t, UploadId> by_place_;  // In order of their ends.
};

}  // namespace tickrec::uplink
