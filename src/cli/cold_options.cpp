#include "cli/cold_options.hpp"

#include <sys/stat.h>

#include "base/log.hpp"
#include "cold/open_bucket.hpp"

namespace tickrec::cli {
namespace {

namespace fs = std::filesystem;

// Rule 51. Several machines' names on one disk are the operator's word, so that is only a warning.
void check_apart(const fs::path& folder, const fs::path& data) {
  std::error_code ignored;
  const fs::path way =
      fs::weakly_canonical(folder, ignored).lexically_relative(fs::weakly_canonical(data, ignored));
  if (!way.empty() && *way.begin() != "..")
    fail(Cause::kInvalid, "it is inside the recorder's own folder, so it would be no further copy");
  struct stat of_folder{};
  struct stat of_data{};
  if (::stat(folder.c_str(), &of_folder) == 0 &&
      (::stat(data.c_str(), &of_data) == 0 ||
       ::stat(fs::absolute(data).parent_path().c_str(), &of_data) == 0) &&
      of_folder.st_dev == of_data.st_dev) {
    log::warning("a cold store is on this recorder's own disk, and would be lost with it", "store",
                 folder.native(), "remedy", "put it on storage that no recorder uses");
  }
}

}  // namespace

recorder::ColdOptions cold_options(const protocol::Settings& settings, os::RealHost& real,
                                   http::Client& client) {
  recorder::ColdOptions options{.after = settings.cold_after};
  for (const auto& [key, store] : {std::pair("cold_store", settings.cold_store),
                                   {"second_cold_store", settings.second_cold_store}}) {
    if (store.place.empty()) continue;
    try {
      if (store.place.starts_with('/') && !settings.data.empty())
        check_apart(store.place, settings.data);
      auto bucket = cold::open_bucket(real, client, store.place, store.key);
      options.stores.push_back(
          {store.place, store.copies, [bucket](os::Host&) { return std::shared_ptr(bucket); }});
    } catch (const Error& error) {
      fail(Cause::kInvalid, "setting '{}': {}", key, error.what());
    }
  }
  if (options.stores.empty() && settings.cold_after.count() > 0)
    fail(Cause::kInvalid, "setting 'cold_after' needs a 'cold_store'");
  return options;
}

}  // namespace tickrec::cli
