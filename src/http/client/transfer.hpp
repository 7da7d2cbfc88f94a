#pragma once

#include <array>
#include <memory>

#include "http/client/client.hpp"
#include "http/client/libcurl.hpp"

namespace tickrec::http {

// One call, as libcurl's easy handle.
class Transfer {
 public:
  // `call` must outlive it. `authorities` is for a call that names none, and may be empty.
  // Throws kInvalid or kSystem.
  Transfer(const Call& call, const std::string& authorities);
  Transfer(const Transfer&) = delete;

  CURL* handle() const { return handle_.get(); }
  // Once libcurl has finished with it. Throws as Client::send does.
  Reply finish(CURLcode code);

 private:
  template <typename Value>
  void set(CURLoption option, Value value);
  void add_header(const std::string& name, const std::string& value);
  static size_t receive(char* bytes, size_t size, size_t count, void* self);

  const Libcurl& curl_ = Libcurl::get();
  const Call& call_;
  Reply reply_;
  std::array<char, CURL_ERROR_SIZE> failure_{};
  std::unique_ptr<curl_slist, decltype(Libcurl::slist_free_all)> headers_;
  std::unique_ptr<CURL, decltype(Libcurl::easy_cleanup)> handle_;
};

}  // namespace tickrec::http
