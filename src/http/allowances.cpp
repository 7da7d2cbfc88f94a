#include "http/allowances.hpp"

#include "os/connection.hpp"

namespace tickrec::http {

bool Allowances::admit(const Request& request, bool is_public) {
  if (!request.caller.token_id.empty()) return callers_.admit(request.caller.token_id);
  constexpr size_t kLongestAddress = 45;
  const std::string peer = (is_public ? "page " : "refused ") + request.peer;
  const std::string caller = peer + " " + request.header("x-real-ip").substr(0, kLongestAddress);
  if (os::is_loopback(boost::asio::ip::make_address(request.peer))) return callers_.admit(caller);
  // In this order, so that made-up callers cannot fill the memory.
  return proxies_.is_ready(peer) && callers_.admit(caller) && proxies_.admit(peer);
}

}  // namespace tickrec::http
