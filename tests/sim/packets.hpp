#pragma once

#include <map>
#include <memory>
#include <queue>
#include <unordered_map>

#include "os/address.hpp"
#include "sim/scheduler.hpp"

namespace tickrec::sim {

// What TCP and TLS cost machines on which each packet is dear. All that a machine sends and
// receives waits in one bounded queue, whichever of its processes that is for. What does not fit is
// dropped, and sent again ever later. journal/fleet-simulation.md compares the counts with real
// ones.
class Packets {
 public:
  // What one kind of call has cost a machine, as caller or server. A handshake, a keep-alive or a
  // repeat counts with the last call that was made on its connection.
  struct Tally {
    uint64_t packets = 0;
    uint64_t calls_made = 0;
    uint64_t calls_taken = 0;
    uint64_t first_contacts = 0;
  };
  struct Machine {
    std::string name;
    os::Duration per_packet{};  // 0 means that it has no limit.
    os::Time busy_until;
    unsigned connections = 0;
    uint64_t dropped = 0;
    std::vector<Tally> tallies;  // By the places of kinds().
  };

  // One connection. It is closed when the caller lets go of it.
  class Path {
   public:
    Path(Machine& caller, Machine& server, os::Address address, os::Time made);
    Path(const Path&) = delete;
    ~Path() { close(); }

    void close();
    bool is_closed() const { return state_ == State::kClosed; }
    // A caller whose call has timed out then makes a new one.
    bool is_stuck(os::Time now) const;

   private:
    friend class Packets;
    enum class State : uint8_t { kNew, kOpening, kOpen, kClosed };

    Machine& caller_;
    Machine& server_;
    const os::Address address_;
    const os::Time made_;
    State state_ = State::kNew;
    size_t kind_ = 0;
    unsigned being_resent_ = 0;
    os::Time last_call_;
    os::Time last_packet_;
    std::vector<std::function<void()>> awaiting_handshake_;
  };

  struct Ground {
    // Whether nothing gets from the one machine to the other.
    std::function<bool(const std::string& from, const std::string& to)> is_cut;
    std::function<bool(const os::Address&)> is_listening;
  };
  Packets(Scheduler& scheduler, Ground ground);

  // It has no limit until one is set.
  Machine& machine(const std::string& name);
  const std::vector<std::string>& kinds() const { return kinds_; }
  void clear_tallies();

  std::shared_ptr<Path> connect(const std::string& from, const os::Address& to);
  // `arrive` is never called if the path is closed first.
  void send_request(const std::shared_ptr<Path>& path, std::string_view kind, size_t bytes,
                    std::function<void()> arrive);
  void send_reply(const std::shared_ptr<Path>& path, std::string_view kind, size_t bytes,
                  std::function<void()> arrive);

 private:
  struct Flight;
  struct Probe {
    os::Time due;
    uint64_t number;
    std::weak_ptr<Path> path;
    bool operator<(const Probe& other) const {
      return std::pair(due, number) > std::pair(other.due, other.number);
    }
  };

  size_t place_of(std::string_view kind);
  static Tally& tally(Machine& machine, size_t kind);
  void shake_hands(const std::shared_ptr<Path>& path, size_t step);
  void launch(std::shared_ptr<Flight> flight);
  void resend(std::shared_ptr<Flight> flight);
  // When they will have left the queue, unless it is full.
  std::optional<os::Time> enqueue(Machine& machine, size_t kind, unsigned packets);
  void probe_later(const std::shared_ptr<Path>& path);
  void probe_idle_paths();

  Scheduler& scheduler_;
  const Ground ground_;
  std::unordered_map<std::string, Machine> machines_;
  std::vector<std::string> kinds_;
  std::map<std::string, size_t, std::less<>> places_;
  std::priority_queue<Probe> probes_;
  uint64_t probes_planned_ = 0;
  os::Timer next_probes_;
  std::unordered_map<Flight*, std::shared_ptr<Flight>> flights_;
};

}  // namespace tickrec::sim
