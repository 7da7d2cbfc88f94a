#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "wire/view.hpp"

namespace ashfall {

// What a tester would write after pressing F8.
struct Complaint {
  std::string_view tag;
  std::string_view note;
};

constexpr Complaint kNoDamage{"combat", "enemies stopped taking damage"};
constexpr Complaint kNoWarning{"limpets", "my car blew up with no limpet warning"};

// Watches one player's views for things that the rules say cannot happen. It knows nothing that
// the screen does not show.
class Tester {
 public:
  std::optional<Complaint> watch(const View& view);

 private:
  // A run of hits on one enemy that left its health bar where it was.
  struct Streak {
    uint8_t health_percent;
    uint32_t first_step;
    uint32_t last_step;
  };

  bool shots_do_nothing(const View& view);
  bool blew_up_unwarned(const View& view);

  std::map<uint16_t, Streak> streaks_;
  uint32_t unwarned_at_ = 0;  // The last step at which the car drove with a clear dashboard.
};

}  // namespace ashfall
