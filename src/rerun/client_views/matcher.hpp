#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/step_record.hpp"
#include "format/frames.hpp"

// Sets what clients recorded beside what their room did. It joins the two by sequence numbers, step
// numbers and digests, and no clock comes into it.
namespace tickrec::client_views {

// A network's delays are times, so these are more steps in a faster room.
struct Patience {
  explicit Patience(uint64_t steps_per_second)
      : lost_after_steps(3 * steps_per_second),
        late_after_steps(std::max<uint64_t>(steps_per_second / 10, 3)) {}

  // Something is called lost only if the record goes on for this long without it.
  uint64_t lost_after_steps;
  // An input is late if a newer one passed it, or it took this much longer than that client's
  // median.
  uint64_t late_after_steps;
};

enum class Fate : uint8_t {
  kArrived,
  kLate,
  kLost,
  kUnknown,  // Part of the record that would tell is missing.
};

struct Input {
  uint32_t sequence = 0;
  std::optional<Step> sent_seeing;  // The step on the client's screen as it left, if recorded.
  std::optional<Step> applied_at;
  Fate fate = Fate::kUnknown;

  bool operator==(const Input&) const = default;
};

// What the game sent in the step, as a re-run made it again.
struct SentMessage {
  uint32_t client = 0;  // 0 for every client.
  BytesView data;
};

struct Message {
  size_t bytes = 0;
  std::optional<Step> received_seeing;  // The step shown by the frame in which it arrived.
  Fate fate = Fate::kUnknown;

  bool operator==(const Message&) const = default;
};

// One client's side of one step.
struct ClientView {
  uint32_t client = 0;
  size_t frames = 0;                // How many showed the step.
  std::optional<StepRange> jumped;  // If none did: its screen went straight from first to last.
  std::vector<Input> sent;          // While it saw the step.
  std::vector<Input> applied;       // In the step, in the order applied.
  std::vector<Message> messages;    // That the step sent to it.
  size_t foreign_messages = 0;  // It received these as the step's, but the step never sent them.
};

class Matcher {
 public:
  explicit Matcher(uint32_t steps_per_second) : patience_(steps_per_second) {}

  // Both take things in any order, and more than once. They throw kDamaged.
  void add(const format::FrameBatch& batch);
  void add(const StepRecord& record);
  // Gives the client a view of every step.
  void include(uint32_t client) { clients_[client].is_included = true; }

  // A view for each client that took part in the step, by client id. Without `messages`, nothing is
  // said about messages.
  std::vector<ClientView> views(Step step,
                                std::optional<std::span<const SentMessage>> messages) const;

 private:
  using Frames = std::map<uint64_t, format::Frame>;  // One client's, by number.

  struct Client {
    Frames frames;
    std::map<Step, std::vector<format::SentInput>> applied;
    std::set<Step> joins;
    bool is_included = false;
  };

  // From `step` until long enough after `reached`.
  bool logged_after(Step step, Step reached) const;
  // A frame has all that was sent since the one before, however long ago that was drawn.
  bool logged_since_frame_before(const Frames& frames, uint64_t number) const;
  void match_inputs(const Client& client, Step step, ClientView& view) const;

  Patience patience_;
  std::map<uint32_t, Client> clients_;
  std::set<Step> logged_;
};

}  // namespace tickrec::client_views
