// The input is a table of runs, and also the bytes of their files.
#include "format/contents.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  const Bytes part = format::compress({reinterpret_cast<const char*>(data), size});
  const Bytes list_of_one = '\1' + format::object_id(part).bytes();
  const format::Object lists(format::compress('\1' + list_of_one + list_of_one + list_of_one));
  const auto content_of = [&](const ObjectId& id) -> BytesView {
    return id == lists.id() ? lists.content() : part;
  };
  try {
    format::read_contents({.number = 2 * size, .answer = lists.id().view()}, content_of,
                          [](BytesView) {});
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
