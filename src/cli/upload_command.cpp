#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/target.hpp"
#include "format/object.hpp"
#include "rerun/source/uploads.hpp"

namespace tickrec::cli {
namespace {

struct Upload {
  std::string build;

  void declare(Arguments& arguments) {
    arguments.required("BUILD", build, "A patched library, or a server's program");
  }

  Exit run(Context& context) const {
    const SharedBytes library = read_build(build);
    Context::progress("Uploading " + printable(build));
    const rerun::Uploads::Sent sent =
        rerun::Uploads(context.real(), context.gateways()).send(library);
    Context::progress("");
    const std::string id = format::object_id(sent.list).hex();
    if (context.json()) {
      Context::print({{"build", id}, {"bytes", library.size()}, {"sent_bytes", sent.new_bytes}});
    } else {
      fmt::print(stderr, "Sent {} for a build of {}. Give this id to --build:\n",
                 format_size(sent.new_bytes), format_size(library.size()));
      fmt::print("{}\n", id);
    }
    return Exit::kOk;
  }
};

const Registered<Upload> kUpload(Topic::kReruns, "upload",
                                 "Keep a patched build on a gateway, for anyone to try by its id",
                                 "tickrec upload build/game.so");

}  // namespace
}  // namespace tickrec::cli
