#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <vector>

#include "format/records.hpp"
#include "os/task.hpp"
#include "sdk/shared_memory/messages.hpp"

namespace tickrec::shared_memory {

struct Rescue;

// A room, as its uplink sees it. SharedFeed is the real one; a simulation fakes it.
// No call waits for the room. What is not confirmed or answered is offered to the next uplink too.
class RoomFeed {
 public:
  virtual ~RoomFeed() = default;

  virtual const SessionStart& start() const = 0;
  // What the game read as it made its world. It is gone once a base is confirmed.
  virtual BytesView set_up_readings() const { return {}; }
  // Once this says exited or crashed, no more steps or presses will come.
  virtual RoomState state() = 0;
  virtual RoomStats stats() const = 0;
  // As of the newest checkpoint. A world may have grown since start().
  virtual uint64_t world_bytes() const { return start().world_bytes; }
  // The game's own time on the tick thread for a step, lately. 0 if that is not known.
  virtual uint32_t step_cpu_us() const { return 0; }

  // ---- The log ----

  // The records not read before, in order, each once it is final. A missing number is a gap. After
  // a crash, the last may be a step that never finished. It may leave some for the next call.
  virtual std::vector<StepRecord> read_steps() = 0;
  // Whether that would give more now.
  virtual bool has_more_steps() const { return false; }
  // Whether the room will lose nothing if those are left unread for now.
  virtual bool can_steps_wait() const { return false; }
  // Says that they are left on purpose, so that a room which waits does not give this uplink up.
  virtual void keep_steps_waiting() {}
  // The newest step whose record the room dropped, once all that came before has been read.
  virtual std::optional<Step> last_dropped_step() const { return std::nullopt; }
  // The step that is running now, for the mark of a hang. It will be read again if it ends.
  virtual std::optional<StepRecord> unfinished_step() = 0;
  // The records up to `step` are safe elsewhere, and their space can be used again.
  virtual void confirm(Step step) = 0;
  // Null unless the room can keep a rescue log.
  virtual Rescue* rescue() { return nullptr; }
  // Where the confirmed records end, for Rescue::spooled_until.
  virtual uint64_t confirmed_place() const { return 0; }

  // ---- Marks ----

  // The unanswered presses not read before.
  virtual std::vector<Press> read_presses() = 0;
  // Ends a press. Until then, the tester sees it as pending. Unknown marks are ignored.
  virtual void answer(const MarkId& mark, const Answer& answer) = 0;
  // How often its container has used up its CPU quota, since this uplink started.
  virtual uint64_t quota_stalls() const { return 0; }
  // As tickrec_room_saving_percent() is to give it.
  virtual void show_saving(uint8_t /*percent*/) {}

  // False once the room's process is gone, so that nobody would hear of a refusal.
  virtual bool hears_answers() const { return true; }

  // ---- Checkpoints ----

  // The steps of the checkpoints in memory, oldest first: one every 0.5 to 2 s of the last 40.
  // Each shows exactly that step, whose hash was logged. The session's first, and the first after
  // its newest gap, are offered to each uplink until one calls confirm_base() or want_checkpoint().
  virtual std::vector<Step> checkpoints() const = 0;
  // Roughly how many new bytes pack() would give for one of checkpoints(), with another as the
  // earlier. Nothing if that is not known.
  virtual std::optional<uint64_t> changed_bytes(Step /*from*/, Step /*to*/) const {
    return std::nullopt;
  }
  // The base of `step` is safe in the spool. While the log waits for one, later checkpoints are
  // made only on request.
  virtual void confirm_base(Step step) = 0;
  // Asks for a checkpoint as soon as the room has idle time, such as after a gap.
  virtual void want_checkpoint() = 0;

  // Is given each chunk of a world in turn, with its part of the world's hash.
  using TakeChunk = std::function<void(BytesView bytes, uint64_t hash)>;
  // On any thread. Returns false, perhaps after some chunks, if that world has left memory.
  virtual bool read_first_world(const TakeChunk& /*take*/) { return false; }

  // Where pack() finds objects and leaves them. It holds only a few at a time, since fresh memory
  // for a whole checkpoint would cost more than hashing it.
  struct ObjectStore {
    // Gives an object's content, on any thread, until pack() ends.
    using Read = std::function<Bytes()>;
    // For one of `earlier`'s objects. It is called only before pack() first suspends.
    std::function<Read(const ObjectId&)> find;
    // Takes a new object, even of a piece that then fails. Equal chunks give the same one again.
    std::function<void(const format::Object&)> keep;
  };
  // Turns one of checkpoints() into a piece of `kind`, compressing in the background. The piece may
  // name objects of `earlier`, usually the base before it, and those given to `store`; only the
  // others come with it. Throws kUnavailable if the checkpoint has left memory, or if it needs the
  // base before it and `earlier` is not that. The next checkpoint then needs none.
  virtual os::Task<format::Packed> pack(format::Piece::Kind kind, Step step,
                                        std::optional<format::Piece> earlier,
                                        ObjectStore store) = 0;
  // A press waits for the base that is being packed, so the rest of that is no background work.
  virtual void hurry_base() = 0;
  // A press needs the processor, so shortcuts and a base that is not hurried rest for this long.
  virtual void pause_base(std::chrono::nanoseconds /*time*/) {}
  // The first base may never be needed, so it rests until this is undone or it is hurried. A room
  // that cannot step without it does not wait.
  virtual void put_off_base(bool /*is_put_off*/) {}

  // ---- Clients ----

  // Where clients upload to; empty until set. It outlives the uplink, so that a new one can listen
  // where the tickets already point.
  virtual std::string intake_address() const = 0;
  virtual void set_intake_address(std::string_view address) = 0;
  // The key in the ticket that the room gave to `client`, if it gave one.
  virtual std::optional<ClientKey> client_key(uint32_t client) const = 0;
  virtual bool has_given_tickets() const { return false; }
};

}  // namespace tickrec::shared_memory
