// Serves the game's page on loopback, and gives each player who opens it a relay to the server.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <filesystem>
#include <fstream>

#include "browser/relay.hpp"
#include "wire/console.hpp"
#include "wire/view.hpp"

namespace ashfall {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using asio::ip::udp;
using Request = http::request<http::empty_body>;
using Response = http::response<http::string_body>;

constexpr auto kRequestTime = std::chrono::seconds(10);
constexpr int kMaxConnections = 4 * kSeats;

// Otherwise any web site that the player visits could join the room, or press F8.
bool is_from_our_page(const Request& request) {
  const std::string host(request[http::field::host]);
  const bool local = host.starts_with("127.0.0.1:") || host.starts_with("localhost:");
  return local && request[http::field::origin] == "http://" + host;
}

// The build tree keeps programs in bin/ and the page in share/ashfall/.
Response file_for(const Request& request) {
  static const std::map<std::string, std::pair<const char*, const char*>> kFiles{
      {"/", {"index.html", "text/html; charset=utf-8"}},
      {"/main.js", {"main.js", "text/javascript"}},
      {"/style.css", {"style.css", "text/css"}},
      {"/icon.svg", {"icon.svg", "image/svg+xml"}}};
  const auto found = kFiles.find(std::string(request.target()));
  if (found == kFiles.end()) return {http::status::not_found, request.version()};
  const auto [name, type] = found->second;
  const auto programs = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  std::ifstream file(programs.parent_path() / "share/ashfall" / name);
  Response response(http::status::ok, request.version());
  response.set(http::field::content_type, type);
  response.set("Content-Security-Policy", "default-src 'self'; img-src 'self' blob:");
  response.body().assign(std::istreambuf_iterator<char>(file), {});
  return response;
}

awaitable<void> serve(tcp::socket socket, udp::endpoint server) {
  socket.set_option(tcp::no_delay(true));
  beast::tcp_stream stream(std::move(socket));
  stream.expires_after(kRequestTime);
  beast::flat_buffer buffer;
  Request request;
  co_await http::async_read(stream, buffer, request, use_awaitable);
  if (beast::websocket::is_upgrade(request) && is_from_our_page(request)) {
    stream.expires_never();
    WebSocket page(std::move(stream));
    page.set_option(beast::websocket::stream_base::timeout::suggested(beast::role_type::server));
    co_await page.async_accept(request, use_awaitable);
    co_await relay(std::move(page), server);
    co_return;
  }
  Response response = file_for(request);
  response.keep_alive(false);
  response.prepare_payload();
  co_await http::async_write(stream, response, use_awaitable);
}

awaitable<void> accept_all(tcp::acceptor acceptor, udp::endpoint server) {
  const auto open = std::make_shared<int>(0);
  for (;;) {
    tcp::socket socket = co_await acceptor.async_accept(use_awaitable);
    if (*open == kMaxConnections) continue;
    ++*open;
    asio::co_spawn(acceptor.get_executor(), serve(std::move(socket), server),
                   [open](const std::exception_ptr& /*how it ended*/) { --*open; });
  }
}

}  // namespace
}  // namespace ashfall

int main(int argc, char** argv) try {
  using namespace ashfall;
  std::string host = "127.0.0.1";
  uint16_t port = 7777;
  uint16_t page_port = 0;
  Console console;

  CLI::App app("Play Ashfall Rally in a browser on this machine.");
  app.footer("Example:\n  ashfall-browser --port 7777 --page-port 8080");
  app.option_defaults()->always_capture_default();
  app.add_option("--host", host, "The server's IPv4 address");
  app.add_option("--port", port, "The server's UDP port");
  app.add_option("--page-port", page_port, "The page's port; 0 picks a free one");
  app.add_flag("--json", console.json, "Print the page's address as a JSON line");
  CLI11_PARSE(app, argc, argv);

  asio::io_context loop;
  const udp::endpoint server(asio::ip::make_address_v4(host), port);
  tcp::acceptor acceptor(loop, {asio::ip::address_v4::loopback(), page_port});
  const std::string address = fmt::format("http://127.0.0.1:{}/", acceptor.local_endpoint().port());
  console.report({{"event", "started"}, {"address", address}}, "Play at " + address);
  asio::co_spawn(loop, accept_all(std::move(acceptor), server), [](const std::exception_ptr& end) {
    if (end) std::rethrow_exception(end);
  });
  loop.run();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "ashfall-browser: {}\n", error.what());
  return 2;
}
