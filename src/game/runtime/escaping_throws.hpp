#pragma once

// Put this just before the call of the game's code, in a function that catches all that it throws.
// An exception that gets so far then leaves its stack in the exchange. The unwinder asks each
// function's personality routine for a handler before it pops any frame, so this replaces that
// function's routine. An exception that the game catches itself costs nothing more.
#define TICKREC_NOTE_ESCAPING_THROWS() \
  asm volatile(".cfi_personality 0x1b, tickrec_note_escaping_throw")
