#include "http/client/transfer.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/text.hpp"

namespace tickrec::http {
namespace {

bool is_token(std::string_view text) {
  const auto fits = [](unsigned char letter) { return std::isalnum(letter) != 0 || letter == '-'; };
  return !text.empty() && std::ranges::all_of(text, fits);
}

bool has_control(std::string_view text) {
  return std::ranges::any_of(text, [](unsigned char letter) { return std::iscntrl(letter) != 0; });
}

// libcurl's own would stay open in every program that this process starts.
curl_socket_t open_socket(void* /*unused*/, curlsocktype /*purpose*/, curl_sockaddr* address) {
  return ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
}

}  // namespace

template <typename Value>
void Transfer::set(CURLoption option, Value value) {
  if (const CURLcode code = curl_.easy_setopt(handle(), option, value); code != CURLE_OK) {
    fail(Cause::kSystem, "libcurl refuses option {} ({}); this needs version 7.87 or later",
         static_cast<int>(option), curl_.easy_strerror(code));
  }
}

Transfer::Transfer(const Call& call, const std::string& authorities)
    : call_(call),
      headers_(nullptr, curl_.slist_free_all),
      handle_(curl_.easy_init(), curl_.easy_cleanup) {
  if (!handle_) fail(Cause::kSystem, "libcurl could not begin a call");
  if (!is_token(call.method) || has_control(call.url) || call.url.find("://") == std::string::npos)
    fail(Cause::kInvalid, "the URL or the method is malformed");
  set(CURLOPT_URL, call.url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_PATH_AS_IS, 1L);
  set(CURLOPT_CUSTOMREQUEST, call.method.c_str());
  if (call.method == "HEAD") set(CURLOPT_NOBODY, 1L);
  if (!call.body.empty() || call.method == "POST" || call.method == "PUT") {
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(call.body.size()));
    set(CURLOPT_POSTFIELDS, call.body.data());
  }
  for (const auto& [name, value] : call.headers) add_header(name, value);
  // An empty header that comes after the caller's own takes only libcurl's default away.
  add_header("Expect", "");
  add_header("Content-Type", "");
  set(CURLOPT_HTTPHEADER, headers_.get());
  set(CURLOPT_USERAGENT, "tickrec");
  const std::string& trusted = call.authorities.empty() ? authorities : call.authorities;
  if (!trusted.empty()) set(CURLOPT_CAINFO, trusted.c_str());
  if (call.is_direct) set(CURLOPT_PROXY, "");

  const long timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(call.timeout).count();
  set(CURLOPT_TIMEOUT_MS, std::max(1L, timeout_ms));  // 0 would mean never.
  set(CURLOPT_CONNECTTIMEOUT, static_cast<long>(call.stall.count()));
  set(CURLOPT_LOW_SPEED_TIME, static_cast<long>(call.stall.count()));
  set(CURLOPT_LOW_SPEED_LIMIT, 1L);
  set(CURLOPT_NOSIGNAL, 1L);
  // Otherwise giving up one call waits for its name look-up, and holds up all the others.
  set(CURLOPT_QUICK_EXIT, 1L);
  set(CURLOPT_OPENSOCKETFUNCTION, &open_socket);
  set(CURLOPT_WRITEFUNCTION, &Transfer::receive);
  set(CURLOPT_WRITEDATA, this);
  set(CURLOPT_ERRORBUFFER, failure_.data());
}

void Transfer::add_header(const std::string& name, const std::string& value) {
  if (!is_token(name) || has_control(value))
    fail(Cause::kInvalid, "the header '{}' is malformed", printable(name));
  const std::string line = value.empty() ? name + ":" : name + ": " + value;
  curl_slist* const longer = curl_.slist_append(headers_.get(), line.c_str());
  if (longer == nullptr) fail(Cause::kSystem, "libcurl has no memory for a header");
  if (!headers_) headers_.reset(longer);
}

// Taking less than it is given ends the transfer.
size_t Transfer::receive(char* bytes, size_t size, size_t count, void* self) {
  auto& transfer = *static_cast<Transfer*>(self);
  Reply& reply = transfer.reply_;
  const size_t taken = std::min(size * count, transfer.call_.reply_bytes - reply.body.size());
  reply.body.append(bytes, taken);
  reply.is_cut = taken < size * count;
  return taken;
}

Reply Transfer::finish(CURLcode code) {
  if (code == CURLE_URL_MALFORMAT || code == CURLE_UNSUPPORTED_PROTOCOL)
    fail(Cause::kInvalid, "the URL is malformed, or what answers there does not speak HTTP");
  if (code != CURLE_OK && !reply_.is_cut) {
    fail(Cause::kUnavailable, "{}",
         printable(failure_[0] != '\0' ? failure_.data() : curl_.easy_strerror(code)));
  }
  long status = 0;
  curl_.easy_getinfo(handle(), CURLINFO_RESPONSE_CODE, &status);
  reply_.status = static_cast<int>(status);
  constexpr int kLastRequest = -1;
  for (curl_header* header = nullptr;
       (header = curl_.easy_nextheader(handle(), CURLH_HEADER, kLastRequest, header)) != nullptr;)
    reply_.headers[boost::to_lower_copy(std::string(header->name))] = header->value;
  return std::move(reply_);
}

}  // namespace tickrec::http
