#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "base/files.hpp"
#include "gateway/api/routes.hpp"

namespace tickrec::api {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPagePolicy =
    "default-src 'self'; img-src 'self' blob: data:; object-src 'none'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'";

const char* type_of(const fs::path& file) {
  static const std::map<fs::path, const char*> kTypes{{".html", "text/html; charset=utf-8"},
                                                      {".js", "text/javascript; charset=utf-8"},
                                                      {".css", "text/css; charset=utf-8"},
                                                      {".svg", "image/svg+xml"},
                                                      {".png", "image/png"}};
  const auto type = kTypes.find(file.extension());
  return type != kTypes.end() ? type->second : "application/octet-stream";
}

bool is_plain_name(const std::string& name) {
  return !name.starts_with('.') && std::ranges::all_of(name, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '-' || letter == '_';
  });
}

// A path with no extension, such as /marks/3fa9c2, is one of the page's own views.
os::Task<http::Response> get_file(fs::path folder, http::Request request) {
  fs::path file = folder;
  for (const std::string& name : request.path) {
    if (!is_plain_name(name) || request.path.front() == "api") {
      fail(Cause::kNotFound, "there is no such path");
    }
    file /= name;
  }
  if (request.path.empty() || !file.has_extension()) file = folder / "index.html";
  if (std::error_code missing; !fs::is_regular_file(file, missing)) {
    fail(Cause::kNotFound, "the web page has no such file");
  }
  http::Response response{200, type_of(file), read_file(file)};
  if (file.extension() == ".html") {
    // Relative, since a proxy may serve the page below any path.
    std::string root = "\"./";
    for (size_t level = 0; level < request.depth; ++level) root += "../";
    boost::replace_all(response.body, "\"./", root);
  }
  response.headers["Content-Security-Policy"] = kPagePolicy;
  co_return response;
}

}  // namespace

void add_page_routes(http::Site& site, fs::path folder) {
  site.add({"GET", "/**", std::nullopt, std::bind_front(get_file, std::move(folder))});
}

}  // namespace tickrec::api
