#pragma once

#include <curl/curl.h>

namespace tickrec::http {

#define TICKREC_CURL_FUNCTIONS(each)                                                            \
  each(global_init) each(easy_init) each(easy_cleanup) each(easy_setopt) each(easy_getinfo)     \
      each(easy_strerror) each(easy_nextheader) each(slist_append) each(slist_free_all)         \
          each(multi_init) each(multi_cleanup) each(multi_add_handle) each(multi_remove_handle) \
              each(multi_perform) each(multi_poll) each(multi_info_read)

// Debian's libcurl needs about thirty other shared libraries, and linking it would slow the start
// of every command. journal/outgoing-http.md has the figures.
struct Libcurl {
  // Loads it at the first call. Throws kSystem.
  static const Libcurl& get();

#define TICKREC_DECLARE(name) decltype(&curl_##name) name;  // NOLINT(bugprone-macro-parentheses)
  TICKREC_CURL_FUNCTIONS(TICKREC_DECLARE)
#undef TICKREC_DECLARE
};

}  // namespace tickrec::http
