#pragma once

#include <map>
#include <memory>
#include <set>

#include "sim/packets.hpp"

namespace tickrec::sim {

// The network between machines. An address is "MACHINE:PORT".
class Wires {
 public:
  struct Connection {
    bool greeted = false;  // The server has paid for its handshake.
    bool closed = false;
    unsigned at_server = 0;  // Requests that have reached its machine, and are not yet answered.
    std::weak_ptr<Packets::Path> path;  // If packets are counted.
  };
  // What calls cost the processor of a server's machine.
  struct Costs {
    os::Duration handshake;
    os::Duration request;  // Even one that is dropped unread.
    os::Duration answer;
    os::Duration byte;  // Of a request that is answered.
  };

  // Between two sites. Each way, messages stand in one queue.
  struct FarLink {
    os::Duration delay = std::chrono::milliseconds(40);  // One way.
    os::Duration time_per_byte = std::chrono::nanoseconds(8);
  };
  // A call, as its sender and its receiver see it.
  struct Request {
    std::string from;  // A machine.
    os::Address to;
    std::string token;
    Bytes payload;
    std::shared_ptr<Connection> connection = std::make_shared<Connection>();
    os::Time sent;
  };
  using Respond = std::function<void(os::Outcome<Bytes>)>;
  using Receiver = std::function<void(const Request&, Respond)>;

  explicit Wires(Scheduler& scheduler) : scheduler_(scheduler) {}

  // From now on, calls travel as packets, and of the faults only cuts and isolation apply. Call it
  // before any process starts.
  Packets& count_packets();
  Packets* packets() { return packets_.get(); }

  // `respond` may be called once, twice or never. With nobody at the address, it gets an error.
  void send(Request request, Respond respond);

  // Silently drops what `from` sends to `to`; the other way stays open.
  void cut(const std::string& from, const std::string& to) { cuts_.emplace(from, to); }
  // Silently drops everything to and from a machine.
  void isolate(const std::string& machine) { isolated_.insert(machine); }
  void rejoin(const std::string& machine) { isolated_.erase(machine); }
  void heal() {
    cuts_.clear();
    isolated_.clear();
  }

  os::Time now() const { return scheduler_.now(); }

  std::map<std::string, Costs> costs;  // By machine. Calls cost the others nothing.
  double loss = 0;                     // The chance that a message never arrives,
  double repeats = 0;                  // that a request arrives twice,
  double lateness = 0;                 // or that a message takes up to `longest_delay`.
  os::Duration usual_delay = std::chrono::milliseconds(1);
  os::Duration longest_delay = std::chrono::seconds(5);

  // By machine. The others are all in one site. It does not apply while packets are counted.
  std::map<std::string, std::string> sites;
  FarLink far_link;
  uint64_t bytes_between_sites = 0;
  // 0 unless there are sites.
  os::Duration round_trip(const std::string& from, const std::string& to) const;
  // What these machines send arrives only at that time, as over a link that breaks and mends.
  std::map<std::string, os::Time> stalled_until;
  // When the last message that is on its way from each machine will arrive, if that is late.
  std::map<std::string, os::Time> last_arrivals;

  // Sees each request as it is sent.
  std::function<void(const Request&)> on_request;
  // Sees each reply as its server sends it, for checkers and counters.
  std::function<void(const Request&, const Bytes& reply)> on_reply;
  // May alter each reply after that, as a faulty server would.
  std::function<void(const Request&, Bytes& reply)> meddle;
  std::map<os::Address, Receiver> receivers;

 private:
  std::string site_of(const std::string& machine) const;
  bool is_cut(const std::string& from, const std::string& to) const;
  void carry(const std::string& from, const std::string& to, size_t bytes,
             std::function<void()> arrive);
  void deliver(const std::shared_ptr<const Request>& request, const Respond& respond);

  Scheduler& scheduler_;
  std::set<std::pair<std::string, std::string>> cuts_;
  std::set<std::string> isolated_;
  std::map<uint64_t, os::Timer> in_flight_;
  uint64_t carried_ = 0;
  std::map<std::pair<std::string, std::string>, os::Time> far_link_free_at_;
  std::unique_ptr<Packets> packets_;
};

// A process's way to the wires. All that it hears arrives through `loop`, so it pauses with that.
// `spend` keeps the process busy for a time.
std::unique_ptr<os::Network> make_network(Wires& wires, os::Loop& loop, std::string machine,
                                          std::string token,
                                          std::function<void(os::Duration)> spend);

}  // namespace tickrec::sim
