#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/websocket/stream.hpp>

namespace ashfall {

using WebSocket = boost::beast::websocket::stream<boost::beast::tcp_stream>;

// A browser can neither send UDP nor link the client SDK, so this does both for one player. It
// passes packets each way, and records them with the screenshots that the page takes. It ends
// when the page has gone and its uploads are settled.
boost::asio::awaitable<void> relay(WebSocket page, boost::asio::ip::udp::endpoint server);

}  // namespace ashfall
