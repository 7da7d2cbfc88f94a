#include "rerun/debug/gdb_server.hpp"

#include <sys/socket.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>

#include "rerun/debug/gdb_monitor.hpp"
#include "rerun/debug/gdb_packets.hpp"
#include "rerun/debug/gdb_target.hpp"

namespace tickrec::rerun {
namespace {

using Arrival = ReversibleRun::Arrival;

constexpr uint64_t kMostWatchedBytes = 64 << 10;
// How long Ctrl-C waits for the step to end.
constexpr auto kStepPatience = std::chrono::seconds(1);

// Reads in a thread of its own, so that Ctrl-C and gdb's end are noticed while the game runs.
class Connection {
 public:
  Connection(ReversibleRun& run, Fd socket)
      : run_(run), socket_(std::move(socket)), reader_([this] { read_packets(); }) {}
  ~Connection() {
    change([&] { is_closed_ = true, packet_.reset(); });
    shutdown(socket_.get(), SHUT_RDWR);
  }

  // Nothing once gdb has gone. Each packet needs a reply().
  std::optional<Bytes> receive() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return packet_ || is_closed_; });
    return packet_;
  }
  void reply(BytesView content) {
    change([&] { packet_.reset(); });
    send_bytes(frame_packet(content));
  }
  // For gdb's console. Only before the reply to a run or to `monitor`.
  void print(BytesView text) const {
    constexpr size_t kPartBytes = 1000;
    for (size_t at = 0; at < text.size(); at += kPartBytes)
      send_bytes(frame_packet("O" + to_hex(text.substr(at, kPartBytes))));
  }
  void send_bytes(BytesView bytes) const {
    while (!bytes.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
      if (count <= 0) return;  // The reader finds that gdb has gone.
      bytes.remove_prefix(count);
    }
  }

 private:
  void change(const std::function<void()>& edit) {
    const std::scoped_lock lock(mutex_);
    edit();
    changed_.notify_all();
  }

  void read_packets() {
    PacketSplitter splitter;
    std::array<char, 4096> buffer;
    try {
      for (ssize_t count = 0;
           (count = TEMP_FAILURE_RETRY(read(socket_.get(), buffer.data(), buffer.size()))) > 0;) {
        for (const char byte : BytesView(buffer.data(), count)) {
          if (std::optional<Bytes> packet = splitter.take(byte)) take(std::move(*packet));
        }
      }
    } catch (const Error& error) {
      fmt::print(stderr, "tickrec: {}\n", error.what());
    }
    interrupt();
    change([&] { is_closed_ = true; });
  }

  void take(Bytes packet) {
    if (packet == kInterruptRequest) return interrupt();
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !packet_; });
    if (is_closed_) return;
    packet_ = std::move(packet);
    changed_.notify_all();
  }

  void interrupt() {
    std::unique_lock lock(mutex_);
    run_.set_interrupted(true);
    if (!changed_.wait_for(lock, kStepPatience, [&] { return !packet_; })) run_.interrupt_at_once();
  }

  ReversibleRun& run_;
  const Fd socket_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Bytes> packet_;  // Until it is answered.
  bool is_closed_ = false;
  std::jthread reader_;
};

class Server {
 public:
  Server(ReversibleRun& run, Fd socket) : run_(run), connection_(run, std::move(socket)) {}

  void serve() {
    while (const std::optional<Bytes> packet = connection_.receive()) {
      if (acknowledges_) connection_.send_bytes("+");
      if (packet->starts_with("vKill") || packet->starts_with('D') || packet == "k")
        return connection_.reply("OK");
      try {
        connection_.reply(answer(PacketReader(*packet)));
      } catch (const Error&) {
        connection_.reply(kFailed);
      }
    }
  }

 private:
  static constexpr const char* kFailed = "E01";

  // Empty for a packet that is not supported.
  Bytes answer(PacketReader packet) {
    if (packet.skip("q")) return answer_query(packet);
    if (packet.skip("QStartNoAckMode")) return acknowledges_ = false, "OK";
    if (packet.skip("?")) return "T05thread:1;";
    if (packet.skip("H") || packet.skip("T")) return "OK";
    if (packet.skip("g")) return registers_for_gdb(run_.process().registers());
    if (packet.skip("P")) return write_register(packet);
    if (packet.skip("m")) return read_memory(packet);
    if (packet.skip("M")) return write_memory(packet);
    if (packet.skip("Z")) return change_traps(packet, true);
    if (packet.skip("z")) return change_traps(packet, false);
    // A fault is delivered whatever gdb asks, as it was in the live room.
    if (packet.skip("c") || packet.skip("C")) return resume(false, false);
    if (packet.skip("s") || packet.skip("S")) return resume(false, true);
    if (packet.skip("bc")) return resume(true, false);
    if (packet.skip("bs")) return resume(true, true);
    return {};
  }

  Bytes answer_query(PacketReader packet) {
    if (packet.skip("Supported")) {
      return fmt::format(
          "PacketSize={:x};QStartNoAckMode+;swbreak+;ReverseContinue+;ReverseStep+;"
          "qXfer:libraries-svr4:read+",
          kMostPacketBytes);
    }
    if (packet.skip("Xfer:libraries-svr4:read::")) {
      const std::string list = libraries_for_gdb(run_.process(), run_.pid());
      const uint64_t offset = std::min(packet.number(), list.size());
      const std::string part = list.substr(offset, packet.number());
      return (offset + part.size() == list.size() ? "l" : "m") + part;
    }
    if (packet.skip("Rcmd,")) {
      connection_.print(to_line(answer_monitor(run_, from_hex(packet.rest()))) + "\n");
      return "OK";
    }
    if (packet.skip("Attached")) return "0";
    if (packet.skip("fThreadInfo")) return "m1";
    if (packet.skip("sThreadInfo")) return "l";
    return packet.rest() == "C" ? "QC1" : "";
  }

  Bytes write_register(PacketReader packet) {
    Registers registers = run_.process().registers();
    const uint64_t number = packet.number();
    set_register(registers, number, from_hex(packet.rest()));
    run_.set_registers(registers);
    return "OK";
  }

  Bytes read_memory(PacketReader packet) const {
    const uint64_t address = packet.number();
    const Bytes bytes = run_.process().read(address, std::min(packet.number(), kMostPacketBytes));
    return bytes.empty() ? kFailed : to_hex(bytes);
  }

  Bytes write_memory(PacketReader packet) {
    const uint64_t address = packet.number();
    const uint64_t size = packet.number();
    const Bytes bytes = from_hex(packet.rest());
    return bytes.size() == size && run_.write(address, bytes) ? "OK" : kFailed;
  }

  Bytes change_traps(PacketReader packet, bool adds) {
    enum Type : uint8_t { kSoftware, kHardware, kWrite, kRead, kAccess };
    const uint64_t type = packet.number();
    const uint64_t address = packet.number();
    const uint64_t size = packet.number();
    if (type == kRead || type > kAccess) return {};  // gdb makes do with kAccess.
    if (size > kMostWatchedBytes || (adds && run_.process().read(address, 1).empty()))
      return kFailed;
    std::multiset<Trap> traps = traps_;
    for (const Trap& trap : type < kWrite    ? std::vector{Trap{Trap::Kind::kBreakpoint, address}}
                            : type == kWrite ? std::vector{Trap{Trap::Kind::kChange, address, size}}
                                             : watches_over(Trap::Kind::kAccess, address, size)) {
      adds ? void(traps.insert(trap)) : void(traps.extract(trap));
    }
    const size_t registers =
        std::ranges::count(Traps(traps.begin(), traps.end()), Trap::Kind::kAccess, &Trap::kind);
    if (registers > (has_debug_registers() ? ReversibleRun::kMostAccessWatches : 0)) return kFailed;
    traps_ = std::move(traps);
    return "OK";
  }

  Bytes resume(bool backwards, bool one_instruction) {
    Traps traps(traps_.begin(), traps_.end());
    // gdb takes a breakpoint out to pass it, and leaves it in to `jump` to it.
    if (const Trap here{Trap::Kind::kBreakpoint, run_.process().pc()};
        !backwards && !one_instruction && traps.contains(here))
      return stop_reply({Arrival::Kind::kTrap, {here}});
    if (one_instruction) traps.insert({Trap::Kind::kInstruction});
    try {
      if (!run_.is_interrupted())
        return stop_reply(backwards ? run_.backwards(traps) : run_.forwards(traps));
    } catch (const Error& error) {
      connection_.print(fmt::format("tickrec: {}\n", error.what()));
    }
    return stop_reply({Arrival::Kind::kInterrupted});
  }

  Bytes stop_reply(const Arrival& arrival) {
    switch (arrival.kind) {
      case Arrival::Kind::kInterrupted:
        run_.set_interrupted(false);
        return "T02thread:1;";
      case Arrival::Kind::kStart:
        connection_.print(fmt::format("This is the start of step {}.\n", run_.step()));
        return "T05thread:1;replaylog:begin;";
      case Arrival::Kind::kEnd:
        connection_.print(run_.failure().empty()
                              ? fmt::format("Step {} was the last.\n", run_.step())
                              : fmt::format("The re-run ends here: {}.\n", run_.failure()));
        return "T05thread:1;replaylog:end;";
      case Arrival::Kind::kTrap:
        break;
    }
    if (arrival.hit.contains({Trap::Kind::kFault})) {
      constexpr int kGdbsBusError = 10;  // Its other faults have Linux's numbers.
      const int signal = run_.process().fault();
      return fmt::format("T{:02x}thread:1;", signal == SIGBUS ? kGdbsBusError : signal);
    }
    if (const auto watch = std::ranges::find_if(arrival.hit, &Trap::is_watch);
        watch != arrival.hit.end()) {
      return fmt::format("T05thread:1;{}watch:{:x};", watch->kind == Trap::Kind::kAccess ? "a" : "",
                         watch->address);
    }
    return arrival.hit.contains({Trap::Kind::kInstruction}) ? "T05thread:1;"
                                                            : "T05thread:1;swbreak:;";
  }

  ReversibleRun& run_;
  Connection connection_;
  bool acknowledges_ = true;
  std::multiset<Trap> traps_;
};

}  // namespace

void serve_gdb(ReversibleRun& run, Fd socket) {
  run.set_interrupted(false);  // By the last one to leave.
  Server(run, std::move(socket)).serve();
}

}  // namespace tickrec::rerun
