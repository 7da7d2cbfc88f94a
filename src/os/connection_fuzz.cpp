#include "os/connection.hpp"

#include <boost/asio/io_context.hpp>

#include "base/fd.hpp"
#include "base/files.hpp"

// The input arrives in writes whose size is its first byte. The frames that come out must be those
// that went in.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  if (size == 0 || data[0] <= 0) return 0;
  const BytesView stream(data + 1, size - 1);
  int ends[2];
  TICKREC_ASSERT(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
  const Fd sender(ends[0]);

  boost::asio::io_context io;
  uint64_t bytes_sent = 0;
  Bytes seen;
  const auto on_frame = [&](uint32_t id, const Bytes& payload) {
    ByteWriter(seen).fixed(static_cast<uint32_t>(payload.size()));
    ByteWriter(seen).fixed(id);
    seen += payload;
  };
  const auto connection = std::make_shared<os::Connection>(
      os::Socket(io, boost::asio::ip::tcp::v4(), ends[1]), bytes_sent,
      os::Connection::Callbacks{on_frame, [](const Error&) {}});
  connection->limit_frames(1000);
  connection->start(nullptr);
  for (size_t at = 0; at < stream.size() && !connection->closed(); at += data[0]) {
    write_all(sender.get(), stream.substr(at, data[0]));
    io.poll();
  }
  TICKREC_ASSERT(stream.starts_with(seen));
  connection->close();
  io.poll();
  return 0;
}
