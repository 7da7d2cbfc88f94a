// Gives GDScript the calls of tickrec/server.h, as the singleton `Tickrec`. See docs/godot.md.
#include "register_types.h"

#include <tickrec/server.h>

#include "core/class_db.h"
#include "core/engine.h"
#include "core/io/marshalls.h"

class Tickrec : public Object {
  GDCLASS(Tickrec, Object);

 public:
  void end_step() { tickrec_end_step(); }

  void mark(uint32_t player, const String& tester, const String& note) {
    tickrec_mark(player, tester.utf8().get_data(), note.utf8().get_data());
  }

  // [player, text], or [] if none is waiting.
  Array next_answer() {
    uint32_t player = 0;
    const char* text = tickrec_next_answer(&player);
    return text ? pair(player, String::utf8(text)) : Array();
  }

  void put_input(uint32_t player, const Variant& input) {
    int size = 0;
    ERR_FAIL_COND_MSG(encode_variant(input, nullptr, size) != OK || size > TICKREC_INPUT_BYTES,
                      "An input is too large for tickrec.");
    Vector<uint8_t> bytes;
    bytes.resize(size);
    memset(bytes.ptrw(), 0, size);  // Some kinds leave their padding unwritten.
    encode_variant(input, bytes.ptrw(), size);
    tickrec_put_input(player, bytes.ptr(), size);
  }

  // [player, input], or [] if none is waiting.
  Array take_input() {
    uint8_t bytes[TICKREC_INPUT_BYTES] __attribute__((uninitialized));
    uint32_t player = 0;
    while (const size_t size = tickrec_take_input(&player, bytes, sizeof bytes)) {
      Variant input;
      if (decode_variant(input, bytes, static_cast<int>(size)) == OK) return pair(player, input);
    }
    return {};
  }

 protected:
  static void _bind_methods() {
    ClassDB::bind_method(D_METHOD("end_step"), &Tickrec::end_step);
    ClassDB::bind_method(D_METHOD("mark", "player", "tester", "note"), &Tickrec::mark);
    ClassDB::bind_method(D_METHOD("next_answer"), &Tickrec::next_answer);
    ClassDB::bind_method(D_METHOD("put_input", "player", "input"), &Tickrec::put_input);
    ClassDB::bind_method(D_METHOD("take_input"), &Tickrec::take_input);
  }

 private:
  static Array pair(uint32_t player, const Variant& value) {
    Array both;
    both.push_back(player);
    both.push_back(value);
    return both;
  }
};

static Tickrec* singleton = nullptr;

void register_tickrec_types() {
  ClassDB::register_virtual_class<Tickrec>();
  singleton = memnew(Tickrec);
  Engine::get_singleton()->add_singleton(Engine::Singleton("Tickrec", singleton));
}

void unregister_tickrec_types() { memdelete(singleton); }
