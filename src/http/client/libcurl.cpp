#include "http/client/libcurl.hpp"

#include <dlfcn.h>

#include "base/error.hpp"

namespace tickrec::http {
namespace {

void* require_loaded(void* found) {
  if (found != nullptr) return found;
  fail(Cause::kSystem, "this needs libcurl 7.87 or later; install the package libcurl4 ({})",
       ::dlerror());
}

// It is never unloaded, since a name look-up may outlive its client.
Libcurl load() {
  void* const library = require_loaded(::dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL));
  Libcurl curl{};
#define TICKREC_FIND(name) \
  curl.name =              \
      reinterpret_cast<decltype(curl.name)>(require_loaded(::dlsym(library, "curl_" #name)));
  TICKREC_CURL_FUNCTIONS(TICKREC_FIND)
#undef TICKREC_FIND
  if (const CURLcode code = curl.global_init(CURL_GLOBAL_DEFAULT); code != CURLE_OK)
    fail(Cause::kSystem, "libcurl could not start: {}", curl.easy_strerror(code));
  return curl;
}

}  // namespace

const Libcurl& Libcurl::get() {
  static const Libcurl curl = load();
  return curl;
}

}  // namespace tickrec::http
