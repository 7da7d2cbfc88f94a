#pragma once

#include <list>

#include "os/address.hpp"
#include "os/real_host.hpp"
#include "os/scope.hpp"
#include "protocol/settings.hpp"
#include "sdk/client/secure_stream.hpp"
#include "sdk/shared_memory/room_feed.hpp"
#include "uplink/client_uploads/upload_receiver.hpp"

namespace tickrec::client_uploads {

// Where a room's clients upload. It shares the uplink's thread, so it reads no faster than fixed
// rates, for each client and for all together. What a client sends beyond them backs up at that
// client, which drops screenshots and says so.
class Listener {
 public:
  static constexpr double kClientBytesPerSecond = 512e3;
  static constexpr double kClientBurstBytes = 2e6;

  // Listens at settings.listen, or else on loopback, and tells the room where. The uplink after a
  // crash listens on the same port, which the clients' tickets name.
  Listener(os::RealHost& real, shared_memory::RoomFeed& room, uplink::ClientSink& sink,
           const protocol::Settings& settings);

  // For when the room has ended: returns once its clients have hung up or `patience` has passed,
  // with everything that they sent offered to the sink.
  os::Task<> drain(os::Duration patience);

 private:
  struct Connection {
    Connection(Fd socket, client::SecureStream::FindKey find_key)
        : stream(std::move(socket), std::move(find_key)) {}
    // Its reader wakes, and removes it.
    void hang_up();

    client::SecureStream stream;
    Bytes unread;
    os::Timer handshake_deadline;
    bool welcomed = false;
    bool hung_up = false;
  };
  using Place = std::list<Connection>::iterator;

  os::Task<> accept();
  os::Task<> accept_once_free(os::HostAndPort where);
  void make_room();
  os::Task<> serve(Place connection);
  os::Task<> read(Connection& connection);
  void welcome(Connection& connection);
  void send_receipt(uint32_t client, const client::Receipt& receipt);

  os::RealHost& real_;
  shared_memory::RoomFeed& room_;
  Fd socket_;
  UploadReceiver upload_receiver_;
  std::list<Connection> connections_;  // Oldest first.
  std::map<uint32_t, os::Allowance> client_bytes_;
  os::Allowance all_bytes_{16e6, 1e6};
  os::Allowance handshakes_{200, 100};
  os::Signal closed_;
  os::Scope scope_;
};

}  // namespace tickrec::client_uploads
