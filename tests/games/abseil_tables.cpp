// What Abseil's tables need beyond their headers. Debian's archive of it is not
// position-independent.
#include <absl/container/internal/raw_hash_set.h>

#include <algorithm>

namespace absl {
ABSL_NAMESPACE_BEGIN
namespace container_internal {

constexpr ctrl_t kNone = ctrl_t::kEmpty;
alignas(16) const ctrl_t kEmptyGroup[16] = {ctrl_t::kSentinel,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone,
                                            kNone};

bool ShouldInsertBackwards(size_t /*hash*/, const ctrl_t* /*controls*/) { return false; }

void ConvertDeletedToEmptyAndFullToDeleted(ctrl_t* controls, size_t slots) {
  std::transform(controls, controls + slots, controls,
                 [](ctrl_t state) { return IsFull(state) ? ctrl_t::kDeleted : kNone; });
  std::copy_n(controls, NumClonedBytes(), controls + slots + 1);
}

template FindInfo find_first_non_full(const ctrl_t*, size_t, size_t);

}  // namespace container_internal
ABSL_NAMESPACE_END
}  // namespace absl
